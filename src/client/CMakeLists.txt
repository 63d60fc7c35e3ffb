tidepool_add_module(client
  DEPENDS tidepool_control tidepool_read tidepool_cache tidepool_source tidepool_stalls
  TEST_DEPENDS tidepool_sim)
