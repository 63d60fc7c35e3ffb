#include "source/s3_client.h"

#include <utility>

#include "s3/s3_error.h"
#include "s3/signature.h"

namespace tidepool {
namespace {

Task<S3Error> ReadError(HttpResponseStream& response) {
  const auto body = co_await response.ReadWholeBody();
  co_return S3Error::ParseResponse(response.status(), body.value_or(""));
}

bool MayRejectCredentials(const S3Error& error) {
  return error.status == 403 || (error.status == 400 && error.code.contains("Token"));
}

}  // namespace

S3Client::S3Client(Runtime& runtime, HttpClientOptions options, std::string region,
                   std::unique_ptr<CredentialsCache> credentials)
    : runtime_(runtime),
      region_(std::move(region)),
      credentials_(std::move(credentials)),
      client_(runtime, std::move(options)) {}

Task<Result<HttpResponse>> S3Client::Send(S3Operation operation) {
  auto stream = co_await OpenStream(std::move(operation));
  if (!stream) co_return std::unexpected(stream.error());
  co_return (co_await stream->ReadWholeBody()).transform([&](std::string body) {
    return HttpResponse{stream->status(), stream->headers(), std::move(body)};
  });
}

Task<Result<HttpResponseStream>> S3Client::OpenStream(S3Operation operation) {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const auto credentials = co_await credentials_->GetCredentials();
    if (!credentials) co_return std::unexpected(credentials.error());
    auto response = co_await SendSigned(operation, *credentials);
    if (!response || response->status() < 300) co_return response;
    S3Error error = co_await ReadError(*response);
    if (operation.method == "HEAD" && error.status == 400) {
      Result<S3Error> cause = co_await FetchHeadError(operation, *credentials);
      if (!cause) co_return std::unexpected(cause.error());
      error = std::move(*cause);
    }
    if (is_first_attempt && MayRejectCredentials(error)) {
      const Result<bool> is_replaced = co_await credentials_->ReplaceCredentials(*credentials);
      if (!is_replaced) co_return AddContext(is_replaced.error(), error.ToError().message);
      if (*is_replaced) continue;
    }
    co_return std::unexpected(error.ToError());
  }
}

Task<Result<HttpResponseStream>> S3Client::SendSigned(const S3Operation& operation,
                                                      const S3Credentials& credentials) {
  const SigningContext context{credentials, client_.options().host, region_,
                               runtime_.clock().GetWallTime()};
  return client_.OpenStream(
      {operation.method, FormatHttpTarget(operation.target),
       SignRequest(operation.method, operation.target, operation.headers, context), operation.body},
      operation.send_options);
}

Task<Result<S3Error>> S3Client::FetchHeadError(S3Operation operation, S3Credentials credentials) {
  operation.method = "GET";
  operation.headers.Add("range", "bytes=0-0");
  auto response = co_await SendSigned(operation, credentials);
  if (!response) co_return std::unexpected(response.error());
  // Status 416 means that the object is empty.
  if (response->status() >= 300 && response->status() != 416)
    co_return co_await ReadError(*response);
  co_return MakeError(ErrorCode::kUnavailable, "HEAD had HTTP status 400, but a later GET did not");
}

}  // namespace tidepool
