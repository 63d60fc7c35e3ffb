tidepool_add_module(read
  DEPENDS tidepool_cache tidepool_rpc tidepool_source
  TEST_DEPENDS tidepool_sim)
