#pragma once

#include <memory>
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
};

// Sends requests to one S3 store. It signs them, and repeats one with new
// credentials if the store refuses the cached ones. Not thread-safe.
class S3Client {
 public:
  S3Client(Runtime& runtime, HttpClientOptions options, std::string region,
           std::unique_ptr<CredentialsCache> credentials);

  // Both succeed only if the status is 2xx.
  Task<Result<HttpResponseStream>> OpenStream(S3Operation operation);
  Task<Result<HttpResponse>> Send(S3Operation operation);

  [[nodiscard]] TimePoint last_receive_time() const { return client_.last_receive_time(); }

 private:
  Task<Result<HttpResponseStream>> SendSigned(const S3Operation& operation,
                                              const S3Credentials& credentials);
  // Status 400 can be a throttle, an expired token or a permanent error, and the response to HEAD
  // has no body that says which. Repeats `operation` as a GET of one byte, and returns its error.
  Task<Result<S3Error>> FetchHeadError(S3Operation operation, S3Credentials credentials);

  Runtime& runtime_;
  std::string region_;
  std::unique_ptr<CredentialsCache> credentials_;
  HttpClient client_;
};

}  // namespace tidepool
