tidepool_add_module(cli
  DEPENDS tidepool_client tidepool_node tidepool_meta tidepool_mount tidepool_source_server tidepool_gateway
          nlohmann_json::nlohmann_json OpenSSL::Crypto)
# CLI11 is compiled once, in command.cc, instead of in every file that declares a command.
target_compile_definitions(tidepool_cli PUBLIC CLI11_COMPILE)

add_executable(tidepool main.cc)
target_link_libraries(tidepool PRIVATE tidepool_cli)
target_compile_definitions(tidepool PRIVATE TIDEPOOL_VERSION="${PROJECT_VERSION}")
