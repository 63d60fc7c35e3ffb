# These need a running cluster, so tests/cluster/reading/test_cpp_api.py runs them rather than CTest.
if(TIDEPOOL_BUILD_TESTS)
  add_executable(api_test draft_test.cc fork_test.cc version_test.cc)
  target_link_libraries(api_test PRIVATE tidepool_client GTest::gmock GTest::gtest_main)

  add_executable(publish_and_read ${PROJECT_SOURCE_DIR}/examples/cpp/publish_and_read.cc)
  target_link_libraries(publish_and_read PRIVATE tidepool_client)
endif()
