find_package(aws-c-auth CONFIG REQUIRED GLOBAL)

tidepool_add_module(source
  DEPENDS tidepool_format tidepool_rpc tidepool_s3 AWS::aws-c-auth
  TEST_DEPENDS tidepool_sim)
