#include "source/credentials.h"

#include <gtest/gtest.h>

#include "sim/simulator.h"

namespace tidepool {
namespace {

class CredentialsCacheTest : public ::testing::Test {
 protected:
  Result<ExpiringCredentials> LoadCredentials() {
    ++load_count_;
    if (key_id_.empty()) return MakeError(error_code_, "the provider failed");
    return ExpiringCredentials{{key_id_}, process_.clock().GetWallTime() + lifetime_};
  }

  Result<std::string> GetKeyId() {
    return simulator_.Run(cache_.GetCredentials()).transform([](const S3Credentials& credentials) {
      return credentials.access_key_id;
    });
  }

  Simulator simulator_;
  SimProcess& process_ = simulator_.AddMachine("host").AddProcess();
  std::string key_id_ = "first";
  ErrorCode error_code_ = ErrorCode::kPermissionDenied;
  Duration lifetime_ = 1h;
  int load_count_ = 0;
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

TEST_F(CredentialsCacheTest, TheStoreDecidesWhetherNewCredentialsHaveExpired) {
  lifetime_ = -24h;  // As on a host whose clock is ahead.
  EXPECT_EQ(GetKeyId(), "first");
  EXPECT_EQ(GetErrorCode(simulator_.Run(cache_.ReplaceCredentials({"first"}))),
            ErrorCode::kUnavailable);
}

TEST_F(CredentialsCacheTest, ReportsMissingCredentials) {
  key_id_.clear();
  EXPECT_EQ(GetKeyId().error().code, ErrorCode::kPermissionDenied);
}

TEST_F(CredentialsCacheTest, ReplacesRejectedCredentials) {
  EXPECT_EQ(GetKeyId(), "first");
  EXPECT_EQ(simulator_.Run(cache_.ReplaceCredentials({"first"})), false);
  key_id_.clear();
  error_code_ = ErrorCode::kOverloaded;
  EXPECT_EQ(GetErrorCode(simulator_.Run(cache_.ReplaceCredentials({"first"}))), error_code_);
  key_id_ = "second";
  EXPECT_EQ(simulator_.Run(cache_.ReplaceCredentials({"first"})), true);
}

TEST_F(CredentialsCacheTest, BacksOffFromAThrottledEndpoint) {
  key_id_.clear();
  error_code_ = ErrorCode::kOverloaded;
  for (int count = 0; count < 1000; ++count) {
    ASSERT_TRUE(GetKeyId().error().IsRetryable());
    simulator_.RunFor(100ms);
  }
  EXPECT_LE(load_count_, 30);
  key_id_ = "first";
  simulator_.RunFor(8s);
  EXPECT_EQ(GetKeyId(), "first");
}

TEST_F(CredentialsCacheTest, StopsWaitingForAnInstanceMetadataServiceThatNeverAnswered) {
  key_id_.clear();
  error_code_ = ErrorCode::kUnavailable;
  EXPECT_TRUE(GetKeyId().error().IsRetryable());
  simulator_.RunFor(31s);
  EXPECT_EQ(GetKeyId().error().code, ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace tidepool
