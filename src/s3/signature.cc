#include "s3/signature.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <format>
#include <map>
#include <ranges>
#include <utility>

#include "base/checksum.h"
#include "base/openssl_guard.h"

namespace tidepool {
namespace {

constexpr std::string_view kAlgorithm = "AWS4-HMAC-SHA256";
constexpr std::string_view kUnsignedPayload = "UNSIGNED-PAYLOAD";
// Both limits are those of Amazon S3.
constexpr std::chrono::seconds kMaxClockSkew = 15min;
constexpr uint64_t kMaxPresignedSeconds = 604800;

// The inputs to a signature besides the request and the secret key.
struct SignatureParameters {
  std::string credential;      // "ACCESS_KEY_ID/DATE/REGION/s3/aws4_request".
  std::string timestamp;       // "20130524T000000Z".
  std::string signed_headers;  // Sorted names, separated by semicolons.
  std::string payload_hash;
};

struct PresentedSignature {
  SignatureParameters parameters;
  std::string signature;
  std::chrono::seconds lifetime = kMaxClockSkew;
};

// Maps each name to its values, joined by commas and with runs of spaces collapsed.
using CanonicalHeaders = std::map<std::string, std::string, std::less<>>;

CanonicalHeaders CanonicalizeHeaders(const HttpHeaders& headers) {
  CanonicalHeaders canonical;
  for (const auto& [name, value] : headers.fields()) {
    const auto [entry, is_new] = canonical.try_emplace(name);
    if (!is_new) entry->second += ',';
    std::ranges::unique_copy(value, std::back_inserter(entry->second),
                             [](char left, char right) { return left == ' ' && right == ' '; });
  }
  return canonical;
}

std::string ComputeHmac(std::string_view key, std::string_view text) {
  const OpenSslGuard guard;
  Sha256Digest digest;
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
       reinterpret_cast<const unsigned char*>(text.data()), text.size(),
       reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  return std::string(AsString(digest));
}

std::string ComputeSignature(std::string_view method, const HttpTarget& target,
                             CanonicalHeaders headers, const SignatureParameters& parameters,
                             const std::string& secret_access_key) {
  std::string header_lines;
  for (const std::string_view name : SplitList(parameters.signed_headers, ';')) {
    // Each value is used once, so repeating a name cannot multiply the text.
    header_lines += std::format("{}:{}\n", name, std::exchange(headers[std::string(name)], {}));
  }
  const std::string canonical_request = std::format(
      "{}\n{}\n{}\n{}\n{}\n{}", method, EncodeUrlPath(target.path), FormatHttpQuery(target),
      header_lines, parameters.signed_headers, parameters.payload_hash);
  const std::string scope = parameters.credential.substr(parameters.credential.find('/') + 1);
  const std::string string_to_sign =
      std::format("{}\n{}\n{}\n{}", kAlgorithm, parameters.timestamp, scope,
                  EncodeHex(ComputeSha256(AsBytes(canonical_request))));
  const std::string signing_key =
      std::ranges::fold_left(SplitList(scope, '/'), "AWS4" + secret_access_key, ComputeHmac);
  return EncodeHex(AsBytes(ComputeHmac(signing_key, string_to_sign)));
}

PresentedSignature ParseAuthorizationHeader(const HttpHeaders& headers) {
  std::map<std::string_view, std::string> fields;
  for (const auto field : SplitList(headers.Get("authorization").substr(kAlgorithm.size()), ',')) {
    const size_t index = field.find('=');
    fields.emplace(field.substr(0, index), field.substr(index + 1));
  }
  return {.parameters = {.credential = fields["Credential"],
                         .timestamp = std::string(headers.Get("x-amz-date")),
                         .signed_headers = fields["SignedHeaders"],
                         .payload_hash = std::string(headers.Get("x-amz-content-sha256"))},
          .signature = fields["Signature"]};
}

PresentedSignature ParsePresignedQuery(const HttpTarget& target) {
  const uint64_t seconds = ParseDecimal(target.GetParameter("X-Amz-Expires")).value_or(0);
  return {.parameters = {.credential = target.GetParameter("X-Amz-Credential"),
                         .timestamp = target.GetParameter("X-Amz-Date"),
                         .signed_headers = target.GetParameter("X-Amz-SignedHeaders"),
                         .payload_hash = std::string(kUnsignedPayload)},
          .signature = target.GetParameter("X-Amz-Signature"),
          .lifetime = std::chrono::seconds(std::min(seconds, kMaxPresignedSeconds))};
}

S3Status CheckParameters(const PresentedSignature& presented, std::string_view access_key_id,
                         WallTime now) {
  const SignatureParameters& parameters = presented.parameters;
  const auto scope = SplitList(parameters.credential, '/');
  const auto time = ParseUtcTime(parameters.timestamp, "%4Y%m%dT%H%M%SZ");
  if (!time || scope.size() != 5 || scope[1] != parameters.timestamp.substr(0, 8) ||
      scope[3] != "s3" || parameters.payload_hash.empty() ||
      !std::ranges::contains(SplitList(parameters.signed_headers, ';'), std::string_view("host"))) {
    return MakeS3Error(400, "AuthorizationHeaderMalformed",
                       "a signature needs an s3 credential scope, x-amz-date, x-amz-content-sha256 "
                       "and a signed host header");
  }
  if (scope[0] != access_key_id) {
    return MakeS3Error(403, "InvalidAccessKeyId", "unknown access key id {:?}", scope[0]);
  }
  const auto age = std::chrono::floor<std::chrono::seconds>(now) - *time;
  if (age < -kMaxClockSkew || age > presented.lifetime) {
    return MakeS3Error(403, "RequestTimeTooSkewed", "the signature is {} old and is valid for {}",
                       age, presented.lifetime);
  }
  return {};
}

}  // namespace

HttpHeaders SignRequest(std::string_view method, const HttpTarget& target, HttpHeaders headers,
                        const SigningContext& context) {
  const S3Credentials& credentials = context.credentials;
  const auto time = std::chrono::floor<std::chrono::seconds>(context.time);
  SignatureParameters parameters{
      .credential = std::format("{}/{:%Y%m%d}/{}/s3/aws4_request", credentials.access_key_id, time,
                                context.region),
      .timestamp = std::format("{:%Y%m%dT%H%M%SZ}", time),
      .payload_hash = std::string(kUnsignedPayload)};
  headers.Add("x-amz-date", parameters.timestamp);
  headers.Add("x-amz-content-sha256", parameters.payload_hash);
  if (!credentials.session_token.empty()) {
    headers.Add("x-amz-security-token", credentials.session_token);
  }
  CanonicalHeaders canonical = CanonicalizeHeaders(headers);
  canonical["host"] = context.host;
  parameters.signed_headers =
      canonical | std::views::keys | std::views::join_with(';') | std::ranges::to<std::string>();
  const std::string signature = ComputeSignature(method, target, std::move(canonical), parameters,
                                                 credentials.secret_access_key);
  headers.Add("authorization",
              std::format("{} Credential={}, SignedHeaders={}, Signature={}", kAlgorithm,
                          parameters.credential, parameters.signed_headers, signature));
  return headers;
}

S3Status VerifySignature(const HttpRequest& request, const HttpTarget& target,
                         const S3Credentials& credentials, WallTime now) {
  PresentedSignature presented;
  HttpTarget signed_target = target;
  if (request.headers.Get("authorization").starts_with(kAlgorithm)) {
    presented = ParseAuthorizationHeader(request.headers);
  } else if (target.GetParameter("X-Amz-Algorithm") == kAlgorithm) {
    presented = ParsePresignedQuery(target);
    signed_target.query.erase("X-Amz-Signature");
  } else {
    return MakeS3Error(403, "AccessDenied", "the request must be signed with {}", kAlgorithm);
  }
  if (auto status = CheckParameters(presented, credentials.access_key_id, now); !status) {
    return status;
  }
  const std::string expected =
      ComputeSignature(request.method, signed_target, CanonicalizeHeaders(request.headers),
                       presented.parameters, credentials.secret_access_key);
  if (presented.signature.size() != expected.size() ||
      CRYPTO_memcmp(presented.signature.data(), expected.data(), expected.size()) != 0) {
    return MakeS3Error(403, "SignatureDoesNotMatch",
                       "the signature does not match the request and the secret access key");
  }
  return {};
}

}  // namespace tidepool
