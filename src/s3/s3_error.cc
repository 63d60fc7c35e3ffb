#include "s3/s3_error.h"

#include <algorithm>
#include <array>
#include <utility>

#include "http/syntax.h"
#include "s3/xml.h"

namespace tidepool {
namespace {

struct ErrorMapping {
  ErrorCode error_code;
  int status;
  std::string_view s3_code;
};

// Lookups by any column take the first matching row.
constexpr auto kErrorMappings = std::to_array<ErrorMapping>({
    {ErrorCode::kInvalidArgument, 400, "InvalidArgument"},
    {ErrorCode::kPermissionDenied, 403, "AccessDenied"},
    {ErrorCode::kNotFound, 404, "NoSuchKey"},
    {ErrorCode::kConflict, 412, "PreconditionFailed"},
    {ErrorCode::kAlreadyExists, 412, "PreconditionFailed"},
    {ErrorCode::kOutOfRange, 416, "InvalidRange"},
    {ErrorCode::kOverloaded, 503, "SlowDown"},
    {ErrorCode::kUnavailable, 503, "ServiceUnavailable"},
    {ErrorCode::kDeadlineExceeded, 503, "ServiceUnavailable"},
    {ErrorCode::kCancelled, 503, "ServiceUnavailable"},  // The server is stopping.
    {ErrorCode::kStorageFull, 507, "InsufficientStorage"},
    // The bucket quotas of MinIO and Ceph.
    {ErrorCode::kStorageFull, 400, "XMinioAdminBucketQuotaExceeded"},
    {ErrorCode::kStorageFull, 403, "QuotaExceeded"},
    // A missing bucket is a configuration error, and must not look like a missing object.
    {ErrorCode::kInvalidArgument, 404, "NoSuchBucket"},
    {ErrorCode::kInvalidArgument, 501, "NotImplemented"},
    {ErrorCode::kOverloaded, 429, "TooManyRequests"},
    {ErrorCode::kUnavailable, 400, "ExpiredToken"},
    {ErrorCode::kUnavailable, 400, "TokenRefreshRequired"},
    {ErrorCode::kPermissionDenied, 400, "InvalidToken"},
    {ErrorCode::kUnavailable, 408, "RequestTimeout"},
    {ErrorCode::kUnavailable, 408, "RequestTimeoutException"},
    {ErrorCode::kUnavailable, 409, "ConditionalRequestConflict"},
    // MinIO gives this to the requests in progress when it shuts down.
    {ErrorCode::kUnavailable, 499, "ClientDisconnected"},
    {ErrorCode::kUnavailable, 400, "IncompleteBody"},
    {ErrorCode::kUnavailable, 403, "RequestTimeTooSkewed"},
    // With SSE-KMS, S3 passes on the errors of the key service.
    {ErrorCode::kOverloaded, 400, "KMS.ThrottlingException"},
    {ErrorCode::kUnavailable, 400, "KMS.DependencyTimeoutException"},
    {ErrorCode::kUnavailable, 400, "KMS.KeyUnavailableException"},
    {ErrorCode::kUnavailable, 400, "KMS.KMSInternalException"},
});

// The codes that the standard retry mode of the AWS SDKs treats as throttling, with any status.
constexpr auto kThrottlingCodes = std::to_array<std::string_view>(
    {"BandwidthLimitExceeded", "EC2ThrottledException", "LimitExceededException",
     "PriorRequestNotComplete", "ProvisionedThroughputExceededException", "RequestLimitExceeded",
     "RequestThrottled", "RequestThrottledException", "SlowDown", "ThrottledException",
     "Throttling", "ThrottlingException", "TooManyRequestsException",
     "TransactionInProgressException"});

// How AWS and MinIO reject a body that differs from its declared checksum.
constexpr auto kChecksumErrorCodes =
    std::to_array<std::string_view>({"BadDigest", "XAmzContentChecksumMismatch"});

}  // namespace

S3Error::S3Error(int status, std::string code, std::string message)
    : status(status), code(std::move(code)), message(std::move(message)) {}

S3Error::S3Error(const Error& error) : S3Error(500, "InternalError", error.message) {
  const auto* mapping = std::ranges::find(kErrorMappings, error.code, &ErrorMapping::error_code);
  if (mapping == kErrorMappings.end()) return;
  status = mapping->status;
  code = mapping->s3_code;
}

S3Error S3Error::ParseResponse(int status, std::string_view body) {
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size());
  const pugi::xml_node root = document.child("Error");
  return {status, root.child_value("Code"), root.child_value("Message")};
}

HttpResponse S3Error::ToResponse() const {
  pugi::xml_document document;
  const pugi::xml_node root = document.append_child("Error");
  AppendTextElement(root, "Code", code);
  const auto append_escaped_text = [&](const char* name, const std::string& text) {
    AppendTextElement(root, name, IsXmlText(text) ? text : EncodeUrlPath(text));
  };
  append_escaped_text("Message", message);
  for (const auto& [name, text] : details) append_escaped_text(name, text);
  return MakeXmlResponse(document, status);
}

Error S3Error::ToError() const {
  const auto* mapping = std::ranges::find(kErrorMappings, code, &ErrorMapping::s3_code);
  if (mapping == kErrorMappings.end()) {
    mapping = std::ranges::find(kErrorMappings, status, &ErrorMapping::status);
  }
  Error error{status >= 500 ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument,
              std::format("HTTP status {}", status)};
  if (mapping != kErrorMappings.end()) error.code = mapping->error_code;
  if (std::ranges::contains(kChecksumErrorCodes, code)) error.code = ErrorCode::kChecksumMismatch;
  if (std::ranges::contains(kThrottlingCodes, code)) error.code = ErrorCode::kOverloaded;
  if (!code.empty()) {
    error.message += std::format(" ({}): {}", code, message);
  } else if (mapping != kErrorMappings.end()) {  // The response to HEAD has no body.
    error.message += std::format(" ({})", mapping->s3_code);
  }
  return error;
}

}  // namespace tidepool
