pkg_check_modules(FUSE3 REQUIRED IMPORTED_TARGET GLOBAL fuse3>=3.17)
tidepool_add_module(mount DEPENDS tidepool_client PkgConfig::FUSE3)
