pkg_check_modules(liburing REQUIRED IMPORTED_TARGET GLOBAL liburing)

tidepool_add_module(io DEPENDS tidepool_base OpenSSL::SSL PkgConfig::liburing)
