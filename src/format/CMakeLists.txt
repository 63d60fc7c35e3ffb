pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)

tidepool_add_module(format DEPENDS tidepool_base tidepool_io PkgConfig::zstd nlohmann_json::nlohmann_json
                    TEST_DEPENDS tidepool_sim)
