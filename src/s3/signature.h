// AWS Signature Version 4 for the S3 service.
#pragma once

#include <string>
#include <string_view>

#include "base/time.h"
#include "http/message.h"
#include "http/syntax.h"
#include "s3/s3_error.h"

namespace tidepool {

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;

  bool operator==(const S3Credentials&) const = default;
};

struct SigningContext {
  S3Credentials credentials;
  std::string host;  // The Host header that the request will carry.
  std::string region;
  WallTime time;
};

// Returns `headers` plus the fields that sign them. The payload is not signed.
HttpHeaders SignRequest(std::string_view method, const HttpTarget& target, HttpHeaders headers,
                        const SigningContext& context);

// Checks the signature in the Authorization header or in a presigned query, for any region.
// `target` is the parsed `request.target`. The body is not compared with its signed hash.
S3Status VerifySignature(const HttpRequest& request, const HttpTarget& target,
                         const S3Credentials& credentials, WallTime now);

}  // namespace tidepool
