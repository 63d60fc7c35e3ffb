pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
find_package(prometheus-cpp CONFIG REQUIRED GLOBAL)

tidepool_add_module(base
  DEPENDS PkgConfig::isal PkgConfig::xxhash OpenSSL::Crypto spdlog::spdlog prometheus-cpp::core
          Threads::Threads)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set_source_files_properties(xxh3_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)
endif()
