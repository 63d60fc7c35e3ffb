tidepool_add_module(read
  DEPENDS tidepool_cache tidepool_rpc tidepool_source
  TEST_DEPENDS tidepool_read_testing)

if(TIDEPOOL_BUILD_TESTS)
  add_library(tidepool_read_testing STATIC
    testing/epochs.cc testing/read_cluster.cc testing/workloads.cc)
  target_link_libraries(tidepool_read_testing
    PUBLIC tidepool_read tidepool_sim tidepool_source_server)
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES
    ${CMAKE_CURRENT_SOURCE_DIR}/test_properties.cmake)
endif()
