#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "http/http_client.h"
#include "http/syntax.h"
#include "source/credentials.h"
#include "source/urgency.h"

namespace tidepool {

struct S3Operation {
  std::string method;
  HttpTarget target;
  HttpHeaders headers;
  std::vector<Buffer> body;
  Urgency urgency;
  std::function<void()> on_response_head;
  bool needs_new_connection = false;
};

// Sends requests to one S3 store or `tidepool source`. It signs them, and repeats one with new
// credentials if the store refuses the cached ones. Not thread-safe.
class S3Client {
 public:
  // Without `credentials`, the server is a `tidepool source`.
  S3Client(Runtime& runtime, HttpClientOptions options, std::string region,
           std::unique_ptr<CredentialsCache> credentials);

  // Both succeed only if the status is 2xx.
  Task<Result<HttpResponseStream>> OpenStream(S3Operation operation);
  Task<Result<HttpResponse>> Send(S3Operation operation);

  // Only `tidepool source` sends heartbeats and understands source_protocol.h.
  [[nodiscard]] bool IsSourceServer() const { return !credentials_; }
  [[nodiscard]] TimePoint last_receive_time() const { return client_.last_receive_time(); }

 private:
  Task<Result<HttpResponseStream>> SendSigned(S3Operation operation);
  Task<Result<HttpResponseStream>> SendToSourceServer(S3Operation operation);

  Runtime& runtime_;
  std::string region_;
  std::unique_ptr<CredentialsCache> credentials_;
  HttpClient client_;
};

}  // namespace tidepool
