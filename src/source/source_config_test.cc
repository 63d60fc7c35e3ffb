#include "source/source_config.h"

#include <gtest/gtest.h>

#include "base/config.h"
#include "source/s3_endpoint.h"
#include "source/source_store.h"

namespace tidepool {
namespace {

Result<SourceConfig> ParseText(std::string_view text) {
  return ParseConfig(ConfigTable::ParseText(text), ParseSourceConfig);
}

TEST(SourceConfigTest, RejectsInvalidTables) {
  for (const char* text : {"url = 'bucket'", "url = 's3://'", "url = 's3://b'\ndirectory = '/d'",
                           "endpoints = ['host']", "import_roots = ['relative']",
                           "s3.endpoint = 'host:9000'", "s3.access_key_id = 'id'"}) {
    EXPECT_FALSE(ParseText(text)) << text;
  }
}

TEST(SourceConfigTest, TheLocationOmitsCredentials) {
  const std::string location = SerializeSourceLocation(
      {.url = "s3://bucket/prefix",
       .import_roots = {"/data"},
       .s3 = {.endpoint = "http://minio:9000", .secret_access_key = "writer-secret"}});
  EXPECT_FALSE(location.contains("writer-secret"));
  const SourceConfig local{
      .s3 = {.endpoint = "http://other", .secret_access_key = "reader-secret"}};
  const SourceConfig applied = ApplySourceLocation(local, location).value();
  EXPECT_EQ(applied.url, "s3://bucket/prefix");
  EXPECT_EQ(applied.import_roots.size(), 1);
  EXPECT_EQ(applied.s3.endpoint, "http://minio:9000");
  EXPECT_EQ(applied.s3.secret_access_key, "reader-secret");
}

TEST(SourceConfigTest, ALocalMountPathOverridesTheLocation) {
  const std::string location = SerializeSourceLocation({.directory = "/shared"});
  EXPECT_EQ(ApplySourceLocation({.directory = "/mnt"}, location).value().directory, "/mnt");
  EXPECT_FALSE(ApplySourceLocation({}, "{"));
}

TEST(StoreUrlTest, IgnoresATrailingSlash) {
  for (const std::string suffix : {"", "/"}) {
    EXPECT_EQ(ParseStoreUrl("s3://bucket/a/b" + suffix).value().prefix, "a/b/");
    EXPECT_EQ(ParseStoreUrl("s3://bucket" + suffix).value().store, "s3://bucket");
    EXPECT_EQ(ParseStoreUrl("/data/./x" + suffix).value().store, "file:///data/x");
  }
}

TEST(S3EndpointTest, UsesVirtualHostsOnlyOnAws) {
  const S3Endpoint aws = ResolveS3Endpoint({.region = "eu-west-1"}, "bucket").value();
  EXPECT_EQ(aws.address, "bucket.s3.eu-west-1.amazonaws.com:443");
  EXPECT_EQ(aws.bucket_path, "");
  const S3Endpoint custom = ResolveS3Endpoint({.endpoint = "http://[::1]/"}, "bucket").value();
  EXPECT_EQ(custom.address, "[::1]:80");
  EXPECT_EQ(custom.bucket_path, "/bucket");
}

}  // namespace
}  // namespace tidepool
