# The shared library and all install rules. The components are:
#   programs      bin/tidepool
#   library       libtidepool, its headers and its CMake package
#   deployment    the files of deploy/ (only on request)
#   python        the extension module (only on request)
#   benchmarks    bin/tidepool_bench (only on request)
#   dependencies  etcd and the shared libraries that the installed files need (only on request)
include(CMakePackageConfigHelpers)

# Every object of the modules that implement include/tidepool is linked, whether referenced or not.
add_library(tidepool_shared SHARED
  $<TARGET_OBJECTS:tidepool_base> $<TARGET_OBJECTS:tidepool_format> $<TARGET_OBJECTS:tidepool_client>
  $<TARGET_OBJECTS:tidepool_snapshot>)
set_target_properties(tidepool_shared PROPERTIES
  OUTPUT_NAME tidepool
  EXPORT_NAME tidepool
  VERSION ${PROJECT_VERSION}
  SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
target_compile_features(tidepool_shared PUBLIC cxx_std_23)
target_link_libraries(tidepool_shared PRIVATE tidepool_snapshot)
target_link_options(tidepool_shared
  PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exported_symbols.map)
# A linker with a sysroot, such as conda's, does not find the dependencies through the RUNPATH.
target_link_options(tidepool_shared INTERFACE LINKER:--allow-shlib-undefined)
set_target_properties(tidepool tidepool_shared tidepool_bench
  PROPERTIES INSTALL_RPATH_USE_LINK_PATH ON)

install(TARGETS tidepool DESTINATION bin COMPONENT programs)

install(TARGETS tidepool_shared EXPORT TidepoolConfig
  LIBRARY DESTINATION lib COMPONENT library
  INCLUDES DESTINATION include)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ DESTINATION include COMPONENT library)
install(EXPORT TidepoolConfig NAMESPACE Tidepool:: DESTINATION lib/cmake/Tidepool COMPONENT library)
write_basic_package_version_file(TidepoolConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/TidepoolConfigVersion.cmake
  DESTINATION lib/cmake/Tidepool COMPONENT library)

if(TIDEPOOL_BUILD_PYTHON)
  set_target_properties(tidepool_python PROPERTIES INSTALL_RPATH_USE_LINK_PATH ON)
  install(TARGETS tidepool_python DESTINATION . COMPONENT python EXCLUDE_FROM_ALL)
endif()

install(DIRECTORY ${PROJECT_SOURCE_DIR}/deploy DESTINATION . USE_SOURCE_PERMISSIONS
  COMPONENT deployment EXCLUDE_FROM_ALL)
install(TARGETS tidepool_bench DESTINATION bin COMPONENT benchmarks EXCLUDE_FROM_ALL)

find_package(Python 3.12 REQUIRED COMPONENTS Interpreter)
install(CODE "
  execute_process(
    COMMAND \"${Python_EXECUTABLE}\" \"${CMAKE_CURRENT_SOURCE_DIR}/bundle_dependencies.py\"
            --nm \"${CMAKE_NM}\" \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}\"
    COMMAND_ERROR_IS_FATAL ANY)"
  COMPONENT dependencies EXCLUDE_FROM_ALL)
