tidepool_add_module(http DEPENDS tidepool_io)
