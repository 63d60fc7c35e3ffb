cmake_minimum_required(VERSION 3.28)
project(Tidepool VERSION 0.1.0 LANGUAGES C CXX)

option(TIDEPOOL_BUILD_TESTS "Build the tests and microbenchmarks" OFF)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition)

include(cmake/dependencies.cmake)
include(cmake/module.cmake)
enable_testing()

# Each directory depends only on those before it.
foreach(directory
    src/base src/io src/sim src/format src/rpc src/http src/s3 src/source src/cache src/read src/control
    src/stalls src/client src/snapshot src/node src/meta src/source_server src/gateway src/mount src/cli
    python bench tests/api tests/simulation tests/fuzz tests/chaos packaging)
  if(EXISTS ${PROJECT_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()
