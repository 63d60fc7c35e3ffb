tidepool_add_module(meta
  DEPENDS tidepool_control tidepool_source tidepool_http nlohmann_json::nlohmann_json
  TEST_DEPENDS tidepool_sim tidepool_source_server)
