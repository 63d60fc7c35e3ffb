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
    const SigningContext context{*credentials, client_.options().host, region_,
                                 runtime_.clock().GetWallTime()};
    auto response = co_await client_.OpenStream(
        {operation.method, FormatHttpTarget(operation.target),
         SignRequest(operation.method, operation.target, operation.headers, context),
         operation.body},
        operation.send_options);
    if (!response || response->status() < 300) co_return response;
    S3Error error = co_await ReadError(*response);
    // The response to HEAD has no body that names the error.
    if (error.status == 400 && error.code.empty() && !credentials->session_token.empty()) {
      error = {400, "ExpiredToken", "the session token has probably expired"};
    }
    if (is_first_attempt && MayRejectCredentials(error)) {
      const Result<bool> is_replaced = co_await credentials_->ReplaceCredentials(*credentials);
      if (!is_replaced) co_return AddContext(is_replaced.error(), error.ToError().message);
      if (*is_replaced) continue;
    }
    co_return std::unexpected(error.ToError());
  }
}

}  // namespace tidepool
