# Generates every schema's header without compiling anything, which is all that the linter needs.
add_custom_target(tidepool_schemas)

# Defines the static library tidepool_NAME from the current directory. Each X.fbs generates
# "NAME/X_generated.h", and the *_test.cc files form the executable NAME_test.
function(tidepool_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "" "DEPENDS;TEST_DEPENDS")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS *_test.cc)
  file(GLOB schemas CONFIGURE_DEPENDS *.fbs)
  list(FILTER sources EXCLUDE REGEX "(_test|main|/testing/[a-z_]+)\\.cc$")

  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_directory})
  foreach(schema IN LISTS schemas)
    cmake_path(GET schema STEM stem)
    set(header ${generated_directory}/${name}/${stem}_generated.h)
    add_custom_command(
      OUTPUT ${header}
      COMMAND flatbuffers::flatc --cpp --cpp-std c++17 --scoped-enums --gen-object-api --keep-prefix
              -I ${PROJECT_SOURCE_DIR}/src -o ${generated_directory}/${name} ${schema}
      DEPENDS ${schemas})
    list(APPEND sources ${header})
    add_custom_target(tidepool_${name}_${stem}_schema DEPENDS ${header})
    add_dependencies(tidepool_schemas tidepool_${name}_${stem}_schema)
  endforeach()

  add_library(tidepool_${name} STATIC ${sources})
  target_include_directories(tidepool_${name}
    PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(tidepool_${name} SYSTEM PUBLIC ${generated_directory})
  target_link_libraries(tidepool_${name} PUBLIC ${module_DEPENDS})

  if(TIDEPOOL_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test
      PRIVATE tidepool_${name} ${module_TEST_DEPENDS} GTest::gmock GTest::gtest_main)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST)
  endif()
endfunction()
