#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/result.h"
#include "base/sync.h"
#include "base/task.h"
#include "http/message.h"
#include "io/clock.h"
#include "io/network.h"

namespace tidepool {

class HttpConnection;
class HttpExchange;

// Sends exactly one response. Returning an error closes the connection, which is also how a failure
// in the middle of a body is reported.
using HttpHandler = std::function<Task<Status>(HttpExchange&)>;

// One request and its response, on the server side.
class HttpExchange {
 public:
  // Takes the request head that `connection` has just read.
  HttpExchange(Clock& clock, HttpConnection& connection);

  [[nodiscard]] const HttpRequest& request() const { return request_; }
  [[nodiscard]] const PeerIdentity& peer() const;

  // Returns the byte count, which is less than `destination.size()` only at the end of the body.
  Task<Result<size_t>> ReadBody(MutableByteView destination);
  Task<Result<std::string>> ReadWholeBody(size_t max_size);

  // Adds a field to every final response head that is set afterwards.
  void AddResponseHeader(std::string name, std::string value);

  // Adds Content-Length, and omits the body for a HEAD request.
  Task<Status> Respond(HttpResponse response);

  // Sets the head of a streamed response. It is sent with the first WriteBody(), or when the
  // handler returns, and can be replaced until then.
  void SetResponseHead(int status, const HttpHeaders& headers, uint64_t content_length);
  Task<Status> WriteBody(ByteView bytes);

  // Runs `handler` and returns whether the connection can carry another request.
  Task<bool> RunHandler(const HttpHandler& handler);

 private:
  Task<Status> SendContinue();

  Clock& clock_;
  HttpConnection& connection_;
  HttpRequest request_;
  bool expects_continue_;
  bool has_responded_ = false;
  bool keep_alive_ = false;
  HttpHeaders common_headers_;
  std::string pending_head_;
  uint64_t unsent_body_size_ = 0;
};

struct HttpServerOptions {
  size_t max_connection_count = 16384;
  // The limit on receiving a whole request head, and on a body transfer that makes no progress.
  Duration idle_timeout = 60s;
};

// Serves the requests of one accepted `stream` until it ends. `timeout` is the idle timeout.
Task<> ServeHttpRequests(Clock& clock, Stream& stream, const HttpHandler& handler,
                         Duration timeout);

// Serves HTTP/1.1 on `listener` until it is cancelled. A malformed or oversized request is refused
// before `handler` sees it.
Task<> ServeHttp(Clock& clock, std::unique_ptr<Listener> listener, HttpHandler handler,
                 HttpServerOptions options = {});

}  // namespace tidepool
