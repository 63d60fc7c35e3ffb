option(TIDEPOOL_BUILD_PYTHON "Build the Python extension module" ${TIDEPOOL_BUILD_TESTS})
if(NOT TIDEPOOL_BUILD_PYTHON)
  return()
endif()

find_package(Python 3.12 REQUIRED COMPONENTS Interpreter Development.Module Development.SABIModule)
execute_process(COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir
  OUTPUT_VARIABLE nanobind_ROOT OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
find_package(nanobind CONFIG REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS native/*.cc)
# NB_DOMAIN keeps nanobind's state apart from that of other extensions, which use another libstdc++.
nanobind_add_module(tidepool_python STABLE_ABI NOMINSIZE NOSTRIP NB_SUPPRESS_WARNINGS
  NB_DOMAIN tidepool ${sources})
set_target_properties(tidepool_python PROPERTIES OUTPUT_NAME _native)
target_link_libraries(tidepool_python PRIVATE tidepool_snapshot)
target_link_options(tidepool_python PRIVATE LINKER:--exclude-libs,ALL)

if(NOT SKBUILD)
  # Makes the source tree importable, with its entry points, without installing it.
  set_target_properties(tidepool_python PROPERTIES
    LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/tidepool)
  set(metadata_directory ${CMAKE_CURRENT_BINARY_DIR}/tidepool_checkout-0.dist-info)
  file(WRITE ${metadata_directory}/METADATA
    "Metadata-Version: 2.1\nName: tidepool-checkout\nVersion: 0\n")
  file(WRITE ${metadata_directory}/entry_points.txt
    "[fsspec.specs]\ntidepool = tidepool.fsspec:TidepoolFileSystem\n"
    "[lightning.pytorch.callbacks_factory]\n"
    "tidepool = tidepool.lightning._callback:create_callback\n"
    "[pytorch_lightning.callbacks_factory]\n"
    "tidepool = tidepool.lightning._callback:create_standalone_callback\n"
    "[lightning.fabric.callbacks_factory]\n"
    "tidepool = tidepool.lightning._strategies:guard_strategies\n"
    "[lightning_fabric.callbacks_factory]\n"
    "tidepool = tidepool.lightning._strategies:guard_strategies\n")
endif()
