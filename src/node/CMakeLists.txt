tidepool_add_module(node
  DEPENDS tidepool_cache tidepool_control tidepool_http tidepool_read tidepool_snapshot tidepool_source
  TEST_DEPENDS tidepool_sim)
