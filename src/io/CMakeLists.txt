tidepool_add_module(io DEPENDS tidepool_base OpenSSL::SSL)
