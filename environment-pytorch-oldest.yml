# The oldest supported PyTorch, for ./dev test-pytorch oldest.
name: tidepool-pytorch-oldest
channels: [conda-forge, nodefaults]
dependencies:
  - python=3.12.*
  - pytorch-cpu=2.10.*
  - numpy=2.*
  - fsspec>=2025
  - boto3>=1.36
  - lightning>=2.5
  - accelerate>=1.10
  - torchdata>=0.11
  - safetensors>=0.5
  - pyarrow>=20
  - webdataset>=1
  - pytest>=8
  - pytest-xdist>=3
  - pytest-timeout>=2
  - hypothesis>=6
