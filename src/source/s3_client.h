#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "http/http_client.h"
#include "http/syntax.h"
#include "s3/s3_error.h"
#include "source/credentials.h"

namespace tidepool {

struct S3Operation {
  std::string method;
  HttpTarget target;
  HttpHeaders headers;
  std::vector<Buffer> body;
  HttpSendOptions send_options;
  std::function<void(const S3Error&)> on_error;  // Optional. Receives the store's final error.
};

// Makes a malformed response retryable. To callers, kMalformedData means a damaged object.
std::unexpected<Error> ConvertTransportError(Error error);

// Sends requests to one S3 store. It signs them, and repeats one with new credentials if the store
// refuses the cached ones. Once the store has refused a signature's time, it signs with the store's
// clock. Not thread-safe.
class S3Client {
 public:
  S3Client(Runtime& runtime, HttpClientOptions options, std::string region,
           std::unique_ptr<CredentialsCache> credentials);

  // Both succeed only if the status is 2xx.
  Task<Result<HttpResponseStream>> OpenStream(S3Operation operation);
  Task<Result<HttpResponse>> Send(S3Operation operation);

  [[nodiscard]] TimePoint last_receive_time() const { return client_.last_receive_time(); }
  [[nodiscard]] Duration idle_timeout() const { return client_.options().idle_timeout; }

 private:
  [[nodiscard]] WallTime GetSigningTime() const;
  // Fails with a retryable error if `response` does not show what the store itself answered.
  Task<Result<S3Error>> ReadError(HttpResponseStream& response, WallTime signing_time);
  Task<Result<HttpResponseStream>> SendSigned(const S3Operation& operation,
                                              const S3Credentials& credentials,
                                              WallTime signing_time);
  // The response to HEAD has no body that names the error. Repeats `operation` as a GET of one
  // byte, and returns its error.
  Task<Result<S3Error>> FetchHeadError(S3Operation operation, S3Credentials credentials);

  Runtime& runtime_;
  std::string region_;
  std::unique_ptr<CredentialsCache> credentials_;
  HttpClient client_;
  std::optional<WallTime> store_clock_origin_;  // The store's time at the monotonic clock's epoch.
};

}  // namespace tidepool
