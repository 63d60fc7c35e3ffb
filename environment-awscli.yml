# A client for the gateway tests. It pins other AWS libraries, so it has an environment of its own.
name: tidepool-awscli
channels: [conda-forge, nodefaults]
dependencies:
  - awscli=2.*
