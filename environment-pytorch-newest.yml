# The newest supported PyTorch, for ./dev test-pytorch newest.
name: tidepool-pytorch-newest
channels: [conda-forge, nodefaults]
dependencies:
  - python=3.13.*
  - pytorch-cpu=2.14.*
  - numpy=2.*
  - fsspec>=2025
  - boto3>=1.36
  - lightning>=2.5
  - accelerate>=1.10
  - safetensors>=0.5
  - pytest>=8
  - pytest-xdist>=3
  - pytest-timeout>=2
  - hypothesis>=6
