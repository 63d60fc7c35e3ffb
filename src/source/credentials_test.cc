#include "source/credentials.h"

#include <gtest/gtest.h>

#include "sim/simulator.h"

namespace tidepool {
namespace {

class CredentialsCacheTest : public ::testing::Test {
 protected:
  Result<ExpiringCredentials> LoadCredentials() {
    if (key_id_.empty()) return MakeError(ErrorCode::kPermissionDenied, "the provider failed");
    return ExpiringCredentials{{key_id_}, process_.clock().GetWallTime() + 1h};
  }

  Result<std::string> GetKeyId() {
    return simulator_.Run(cache_.GetCredentials()).transform([](const S3Credentials& credentials) {
      return credentials.access_key_id;
    });
  }

  Simulator simulator_;
  SimProcess& process_ = simulator_.AddMachine("host").AddProcess();
  std::string key_id_ = "first";
  CredentialsCache cache_{process_, [this] { return LoadCredentials(); }};
};

TEST_F(CredentialsCacheTest, ReloadsInTheBackgroundBeforeExpiry) {
  EXPECT_EQ(GetKeyId(), "first");
  key_id_ = "second";
  simulator_.RunFor(10min);
  EXPECT_EQ(GetKeyId(), "first");
  simulator_.RunFor(1s);
  EXPECT_EQ(GetKeyId(), "second");
}

TEST_F(CredentialsCacheTest, SurvivesAProviderOutage) {
  EXPECT_EQ(GetKeyId(), "first");
  key_id_.clear();
  simulator_.RunFor(50min);
  EXPECT_EQ(GetKeyId(), "first");
  simulator_.RunFor(20min);
  EXPECT_TRUE(GetKeyId().error().IsRetryable());
  key_id_ = "second";
  simulator_.RunFor(2s);
  EXPECT_EQ(GetKeyId(), "second");
}

TEST_F(CredentialsCacheTest, ReportsMissingCredentials) {
  key_id_.clear();
  EXPECT_EQ(GetKeyId().error().code, ErrorCode::kPermissionDenied);
}

TEST_F(CredentialsCacheTest, ReplacesRejectedCredentials) {
  EXPECT_EQ(GetKeyId(), "first");
  EXPECT_FALSE(simulator_.Run(cache_.ReplaceCredentials({"first"})));
  key_id_ = "second";
  EXPECT_TRUE(simulator_.Run(cache_.ReplaceCredentials({"first"})));
}

}  // namespace
}  // namespace tidepool
