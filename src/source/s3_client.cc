#include "source/s3_client.h"

#include <utility>

#include "s3/s3_error.h"
#include "s3/signature.h"

namespace tidepool {
namespace {

// S3 accepts a difference of 15 minutes.
constexpr Duration kMaxClockSkew = 4min;

// Returns the time of `response` if it is far from `signing_time`.
std::optional<WallTime> FindSkewedTime(const HttpResponseStream& response, WallTime signing_time) {
  const auto time = ParseHttpDate(response.headers().Get("date"));
  constexpr auto kMaxTime = std::chrono::floor<std::chrono::seconds>(WallTime::max());
  if (!time || *time < std::chrono::sys_seconds() || *time >= kMaxTime) return std::nullopt;
  if (std::chrono::abs(*time - signing_time) <= kMaxClockSkew) return std::nullopt;
  return *time;
}

// Status 400 can be a throttle or an expired token, 403 a wrong clock, and 404 a proxy's own.
bool IsAmbiguousHeadError(const HttpResponseStream& response, WallTime signing_time) {
  return response.status() == 400 ||
         (response.status() == 403 && FindSkewedTime(response, signing_time)) ||
         (response.status() == 404 && !response.headers().Find("x-amz-request-id"));
}

bool MayRejectCredentials(const S3Error& error) {
  return error.status == 403 || (error.status == 400 && error.code.contains("Token"));
}

}  // namespace

std::unexpected<Error> ConvertTransportError(Error error) {
  if (error.code == ErrorCode::kMalformedData) error.code = ErrorCode::kUnavailable;
  return std::unexpected(std::move(error));
}

S3Client::S3Client(Runtime& runtime, HttpClientOptions options, std::string region,
                   std::unique_ptr<CredentialsCache> credentials)
    : runtime_(runtime),
      region_(std::move(region)),
      credentials_(std::move(credentials)),
      client_(runtime, std::move(options)) {}

Task<Result<HttpResponse>> S3Client::Send(S3Operation operation) {
  auto stream = co_await OpenStream(std::move(operation));
  if (!stream) co_return std::unexpected(stream.error());
  auto body = co_await stream->ReadWholeBody();
  if (!body) co_return ConvertTransportError(body.error());
  // A store can fail after it has sent status 200. The AWS SDKs treat that as status 500.
  if (body->contains("<Error>")) {
    const S3Error error = S3Error::ParseResponse(500, *body);
    if (!error.code.empty()) co_return std::unexpected(error.ToError());
  }
  co_return HttpResponse{stream->status(), stream->headers(), std::move(*body)};
}

Task<Result<HttpResponseStream>> S3Client::OpenStream(S3Operation operation) {
  for (bool may_replace_credentials = true;;) {
    const auto credentials = co_await credentials_->GetCredentials();
    if (!credentials) co_return std::unexpected(credentials.error());
    const WallTime signing_time = GetSigningTime();
    auto response = co_await SendSigned(operation, *credentials, signing_time);
    if (!response) co_return ConvertTransportError(response.error());
    if (response->status() < 300) co_return response;
    // RFC 9110 10.1.1: a server that does not support `Expect` answers with status 417.
    if (response->status() == 417 && std::exchange(operation.send_options.expects_continue, false))
      continue;
    auto get_error = operation.method == "HEAD" && IsAmbiguousHeadError(*response, signing_time)
                         ? FetchHeadError(operation, *credentials)
                         : ReadError(*response, signing_time);
    const Result<S3Error> cause = co_await get_error;
    if (!cause) co_return std::unexpected(cause.error());
    const S3Error& error = *cause;
    if (std::exchange(may_replace_credentials, false) && MayRejectCredentials(error)) {
      const Result<bool> is_replaced = co_await credentials_->ReplaceCredentials(*credentials);
      if (!is_replaced) co_return AddContext(is_replaced.error(), error.ToError().message);
      if (*is_replaced) continue;
    }
    if (operation.on_error) operation.on_error(error);
    co_return std::unexpected(error.ToError());
  }
}

WallTime S3Client::GetSigningTime() const {
  const Clock& clock = runtime_.clock();
  return store_clock_origin_ ? *store_clock_origin_ + clock.Now().time_since_epoch()
                             : clock.GetWallTime();
}

Task<Result<S3Error>> S3Client::ReadError(HttpResponseStream& response, WallTime signing_time) {
  const auto body = co_await response.ReadWholeBody();
  S3Error error = S3Error::ParseResponse(response.status(), body.value_or(""));
  if (!body && !error.ToError().IsRetryable()) {
    co_return MakeError(ErrorCode::kUnavailable, "HTTP status {} without its body: {}",
                        error.status, body.error().message);
  }
  // A reverse proxy answers so while it has no route to a restarting store.
  if (error.status == 404 && error.code.empty() && !response.headers().Find("x-amz-request-id")) {
    co_return MakeError(ErrorCode::kUnavailable, "HTTP status 404 from {} is not an S3 response",
                        client_.options().host);
  }
  if (error.code == "RequestTimeTooSkewed") {
    store_clock_origin_ = FindSkewedTime(response, signing_time).transform([&](WallTime time) {
      return time - runtime_.clock().Now().time_since_epoch();
    });
  }
  co_return error;
}

Task<Result<HttpResponseStream>> S3Client::SendSigned(const S3Operation& operation,
                                                      const S3Credentials& credentials,
                                                      WallTime signing_time) {
  const SigningContext context{credentials, client_.options().host, region_, signing_time};
  return client_.OpenStream(
      {operation.method, FormatHttpTarget(operation.target),
       SignRequest(operation.method, operation.target, operation.headers, context), operation.body},
      operation.send_options);
}

Task<Result<S3Error>> S3Client::FetchHeadError(S3Operation operation, S3Credentials credentials) {
  operation.method = "GET";
  operation.headers.Add("range", "bytes=0-0");
  const WallTime signing_time = GetSigningTime();
  auto response = co_await SendSigned(operation, credentials, signing_time);
  if (!response) co_return ConvertTransportError(response.error());
  // Status 416 means that the object is empty.
  if (response->status() >= 300 && response->status() != 416)
    co_return co_await ReadError(*response, signing_time);
  co_return MakeError(ErrorCode::kUnavailable, "a HEAD request failed, but a later GET did not");
}

}  // namespace tidepool
