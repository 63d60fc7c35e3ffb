if(TIDEPOOL_BUILD_TESTS)
  add_library(clock_offset MODULE clock_offset.cc)
  target_link_libraries(clock_offset PRIVATE ${CMAKE_DL_LIBS})
  set_target_properties(clock_offset PROPERTIES
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endif()
