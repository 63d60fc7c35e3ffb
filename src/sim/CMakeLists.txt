tidepool_add_module(sim DEPENDS tidepool_io)
