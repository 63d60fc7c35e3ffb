# Packages required to build Tidepool and run the demo.
name: tidepool
channels: [conda-forge, nodefaults]
dependencies:
  - gxx_linux-64=15.*
  - sysroot_linux-64=2.28
  - cmake>=3.28
  - ninja>=1.11
  - ccache>=4.8
  - mold>=2
  - pkg-config>=0.29
  - libboost-headers=1.91.*
  - openssl=3.6.*
  - aws-crt-cpp=0.40.* # The version that pyarrow needs, so adding the test packages keeps it.
  - libcurl>=8
  - flatbuffers>=24
  - xxhash=0.8.*
  - isa-l=2.*
  - zstd=1.*
  - liburing=2.*
  - libfuse3=3.17.* # The build of 3.18.2 never answers statx requests.
  - spdlog>=1.10
  - cli11=2.*
  - tomlplusplus=3.*
  - nlohmann_json=3.12.*
  - pugixml=1.*
  - prometheus-cpp=1.3.*
  - etcd=3.4.*
  - python=3.12.*
