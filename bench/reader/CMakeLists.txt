find_package(CURL REQUIRED)

tidepool_add_module(reader
  DEPENDS tidepool_snapshot CURL::libcurl nlohmann_json::nlohmann_json Threads::Threads)
target_include_directories(tidepool_reader PUBLIC ${PROJECT_SOURCE_DIR}/bench)

add_executable(tidepool_bench main.cc)
target_link_libraries(tidepool_bench PRIVATE tidepool_reader)
