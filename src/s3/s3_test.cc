#include <gtest/gtest.h>

#include "base/checksum.h"
#include "s3/checksum_header.h"
#include "s3/listing.h"
#include "s3/s3_error.h"
#include "s3/signature.h"

namespace tidepool {
namespace {

// Interoperability is tested against MinIO and real S3 clients in tests/.
class SignatureTest : public ::testing::Test {
 protected:
  // Returns the S3 error code, which is empty for a valid signature.
  std::string VerifyRequest(Duration age = 0s) {
    const S3Status status = VerifySignature(request_, target_, credentials_, time_ + age);
    return status ? "" : status.error().code;
  }

  void SetUp() override {
    request_.headers = SignRequest("GET", target_, {{"range", "bytes=0-9"}},
                                   {credentials_, "gateway", "eu-west-1", time_});
    request_.headers.Add("host", "gateway");
  }

  S3Credentials credentials_{"key-id", "secret"};
  WallTime time_{1'800'000'000s};
  HttpTarget target_{"/bucket/a key+", {{"prefix", "a/b"}}};
  HttpRequest request_;
};

TEST_F(SignatureTest, IsValidForFifteenMinutes) {
  EXPECT_EQ(VerifyRequest(14min), "");
  EXPECT_EQ(VerifyRequest(16min), "RequestTimeTooSkewed");
  EXPECT_EQ(VerifyRequest(-16min), "RequestTimeTooSkewed");
}

TEST_F(SignatureTest, CoversTheQuery) {
  target_.query["prefix"] = "a/c";
  EXPECT_EQ(VerifyRequest(), "SignatureDoesNotMatch");
}

TEST_F(SignatureTest, CoversRepeatedHeaders) {
  request_.headers.Add("range", "bytes=10-19");
  EXPECT_EQ(VerifyRequest(), "SignatureDoesNotMatch");
}

TEST_F(SignatureTest, RejectsOtherCredentials) {
  credentials_.secret_access_key = "other";
  EXPECT_EQ(VerifyRequest(), "SignatureDoesNotMatch");
  credentials_.access_key_id = "other";
  EXPECT_EQ(VerifyRequest(), "InvalidAccessKeyId");
}

TEST_F(SignatureTest, RejectsMissingAndMalformedAuthorization) {
  request_.headers = {};
  EXPECT_EQ(VerifyRequest(), "AccessDenied");
  request_.headers = {{"authorization", "AWS4-HMAC-SHA256 Credential,=,"}};
  EXPECT_EQ(VerifyRequest(), "AuthorizationHeaderMalformed");
}

TEST(S3ErrorTest, PreservesErrorCodes) {
  for (const ErrorCode code :
       {ErrorCode::kInvalidArgument, ErrorCode::kNotFound, ErrorCode::kOutOfRange,
        ErrorCode::kPermissionDenied, ErrorCode::kConflict, ErrorCode::kUnavailable,
        ErrorCode::kOverloaded, ErrorCode::kStorageFull}) {
    const HttpResponse response = S3Error(Error{code, "<a> & b"}).ToResponse();
    const S3Error parsed = S3Error::ParseResponse(response.status, response.body);
    EXPECT_EQ(parsed.message, "<a> & b");
    EXPECT_EQ(parsed.ToError().code, code);
  }
}

TEST(S3ErrorTest, ReportsAnInterruptedRequestAsUnavailable) {
  EXPECT_EQ(S3Error(Error{ErrorCode::kCancelled, "interrupted"}).ToResponse().status, 503);
}

TEST(S3ErrorTest, DistinguishesAMissingBucketFromAMissingKey) {
  EXPECT_EQ(S3Error(404, "NoSuchBucket", "").ToError().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(S3Error::ParseResponse(404, "").ToError().code, ErrorCode::kNotFound);
}

TEST(S3ErrorTest, RetriesProxyErrors) {
  EXPECT_TRUE(S3Error::ParseResponse(502, "<html>Bad Gateway").ToError().IsRetryable());
}

TEST(S3ListingTest, RoundTripsKeysAndTheContinuation) {
  const std::string key = "<a> &+%\x01\xff";
  HttpTarget target{"/bucket", {{"list-type", "2"}, {"encoding-type", "url"}}};
  const S3ListPage page{.objects = {{key, 7, "\"tag\""}}, .continuation = key};
  const auto parsed =
      ParseListResponse(MakeListResponse("bucket", target, {}, page).value().body).value();
  ASSERT_EQ(parsed.objects.size(), 1);
  EXPECT_EQ(parsed.objects[0].key, key);
  EXPECT_EQ(parsed.objects[0].etag, "\"tag\"");
  target.query["continuation-token"] = parsed.continuation.value();
  EXPECT_EQ(ParseListQuery(target).value().start_after, key);
}

TEST(S3ListingTest, RequiresUrlEncodingForKeysThatXmlCannotRepresent) {
  const auto make_response = [](const std::string& key) {
    return MakeListResponse("bucket", {"/bucket"}, {}, {.objects = {{key}}});
  };
  // A control character, invalid UTF-8, a truncated sequence, a surrogate and U+FFFE.
  for (const char* key : {"\x01", "\xff", "\xc3", "\xed\xa0\x80", "\xef\xbf\xbe"}) {
    EXPECT_EQ(make_response(key).error().code, ErrorCode::kInvalidArgument);
  }
  for (const char* key : {"a\r\n\tb", " ", "]]>&\x7f", "\xf0\x9f\x98\x80"}) {
    EXPECT_EQ(ParseListResponse(make_response(key).value().body).value().objects.at(0).key, key);
  }
}

TEST(S3ListingTest, RejectsAnIncompleteResponse) {
  EXPECT_FALSE(ParseListResponse("<ListBucketResult><Contents><Key>a"));
  EXPECT_FALSE(
      ParseListResponse("<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"));
}

TEST(ChecksumHeaderTest, EncodesTheCheckValueOfCrc64Nvme) {
  EXPECT_EQ(FormatChecksumHeader(ComputeChecksum(AsBytes("123456789"))), "rosUhgp5mIg=");
}

}  // namespace
}  // namespace tidepool
