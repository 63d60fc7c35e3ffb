add_subdirectory(reader)

# Each micro/NAME.cc becomes the executable NAME, linked with every module and Google Benchmark.
if(TIDEPOOL_BUILD_TESTS)
  find_package(benchmark CONFIG REQUIRED)
  file(GLOB micro_sources CONFIGURE_DEPENDS micro/*.cc)
  foreach(source IN LISTS micro_sources)
    cmake_path(GET source STEM name)
    add_executable(${name} ${source})
    foreach(module base io sim format rpc http source cache read read_testing control client snapshot node meta
                   source_server)
      target_link_libraries(${name} PRIVATE $<TARGET_NAME_IF_EXISTS:tidepool_${module}>)
    endforeach()
    target_link_libraries(${name} PRIVATE benchmark::benchmark)
  endforeach()
endif()
