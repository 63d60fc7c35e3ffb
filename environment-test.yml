# Packages added to the build environment for tests, linters, benchmarks and packaging.
name: tidepool
channels: [conda-forge, nodefaults]
dependencies:
  - gtest>=1.15
  - gmock>=1.15
  - benchmark>=1.8
  - clang-tools=22.*
  - clang-22=22.* # The builtin headers of clang-tidy.
  - clang-format=22.*
  - nanobind=2.*
  - scikit-build-core>=0.10
  - pip>=24
  - patchelf>=0.17
  - pytorch-cpu=2.13.*
  - numpy=2.*
  - fsspec>=2025
  - s3fs>=2025
  - boto3>=1.36
  - pyarrow>=20
  - pandas>=2
  - zarr>=3
  - datasets>=4
  - lightning>=2.5
  - accelerate>=1.10
  - torchdata>=0.11
  - webdataset>=1
  - safetensors>=0.5
  - pytest>=8
  - pytest-xdist>=3
  - pytest-timeout>=2
  - hypothesis>=6
  - ruff>=0.14
  - mypy>=1.15
  - minio-server>=2025
  - rclone>=1.70
  - shellcheck>=0.10
  - wrk=4.*
