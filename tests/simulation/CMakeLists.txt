if(NOT TIDEPOOL_BUILD_TESTS)
  return()
endif()

tidepool_add_module(simulation
  DEPENDS tidepool_client tidepool_node tidepool_meta tidepool_source_server tidepool_sim)
add_executable(tidepool-simulate main.cc)
target_link_libraries(tidepool-simulate PRIVATE tidepool_simulation)
