# Packages added to the build environment for the demo. environment-test.yml includes them.
name: tidepool
channels: [conda-forge, nodefaults]
dependencies:
  - nanobind=2.*
  - pytorch-cpu=2.13.*
  - numpy=2.*
