#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/task.h"
#include "http/connection_pool.h"
#include "http/http_proxy.h"
#include "http/message.h"
#include "io/runtime.h"

namespace tidepool {

class HttpClient;

struct HttpClientOptions {
  Address address;
  Security security;
  std::string host;                // The Host header. Defaults to `address`.
  std::optional<HttpProxy> proxy;  // Needs `security.tls`.
  Duration connect_timeout = 3s;   // Excludes the TLS handshake, unless there is a proxy.
  // A request or handshake fails with kDeadlineExceeded once no byte has been sent or received for
  // this long.
  Duration idle_timeout = 10s;
  // Optional. While it returns true, a request has a multiple of `idle_timeout`, because its retry
  // would only join the end of the server's queue.
  std::function<bool()> is_server_overloaded;
  size_t max_body_size = 64 << 20;  // Applies to buffered response bodies.
};

struct HttpSendOptions {
  std::function<void()> on_send;  // Optional. Called once the request has a connection.
  bool needs_new_connection = false;
  // If set, a cancelled request keeps its connection if the rest of a response of this size costs
  // less than a handshake. Otherwise a cancellation closes the connection.
  std::optional<uint64_t> expected_body_size;
  // See ConnectOptions. It has no effect through a proxy.
  int receive_window = 0;
  Duration min_idle_timeout{};  // Raises the client's `idle_timeout` for this request.
  // Sends `Expect: 100-continue`, so that a server can refuse the request before its body is sent.
  bool expects_continue = false;
  std::function<void(uint64_t)> on_body_sent;  // Optional. Receives the count of bytes so far.
};

// A response whose body has not been read. Destroying it returns the connection to the pool, or
// cancels the request if the body was not read to its end.
class HttpResponseStream {
 public:
  HttpResponseStream(HttpClient& client, std::unique_ptr<HttpConnection> connection,
                     const HttpSendOptions& options);
  HttpResponseStream(HttpResponseStream&& other) noexcept;
  ~HttpResponseStream();

  [[nodiscard]] int status() const;
  [[nodiscard]] const HttpHeaders& headers() const;

  // Receives the next body bytes directly into `destination`. Returns their count, which is less
  // than `destination.size()` only at the end of the body. `on_progress` gets the count so far.
  Task<Result<size_t>> ReadBody(MutableByteView destination,
                                std::function<void(size_t)> on_progress = {});
  Task<Result<std::string>> ReadWholeBody();

 private:
  friend class HttpClient;

  HttpClient& client_;
  ConnectionPool& pool_;
  std::unique_ptr<HttpConnection> connection_;
  std::optional<uint64_t> expected_body_size_;
};

// An HTTP/1.1 client for one server, with a pool of keep-alive connections. Each concurrent request
// uses its own connection. Every HTTP status is a successful result.
//
// A request that finds its pooled connection closed is sent again on another one, so the server may
// receive it twice. Not thread-safe. It must outlive its tasks and response streams.
class HttpClient {
 public:
  HttpClient(Runtime& runtime, HttpClientOptions options);
  HttpClient(HttpClient&&) = delete;
  ~HttpClient();

  // Both add the Host and Content-Length headers.
  Task<Result<HttpResponse>> Send(HttpRequest request);
  Task<Result<HttpResponseStream>> OpenStream(HttpRequest request, HttpSendOptions options = {});

  [[nodiscard]] const HttpClientOptions& options() const { return options_; }
  // When a byte last arrived on any connection.
  [[nodiscard]] TimePoint last_receive_time() const { return last_receive_time_; }
  [[nodiscard]] uint64_t opened_connection_count() const { return opened_connection_count_; }

 private:
  friend class HttpResponseStream;

  ConnectionPool& SelectPool(const HttpSendOptions& options);
  Task<Result<std::unique_ptr<HttpConnection>>> Connect(int receive_window);
  Task<Result<HttpResponseStream>> SendOnConnection(std::unique_ptr<HttpConnection> connection,
                                                    const HttpRequest& request,
                                                    const HttpSendOptions& options);

  Runtime& runtime_;
  HttpClientOptions options_;
  TimePoint last_receive_time_;
  // Each attempt starts with the server's next address, so a hung one gets only its share.
  size_t connect_count_ = 0;
  uint64_t opened_connection_count_ = 0;
  std::map<int, ConnectionPool> pools_;  // By receive window.
};

}  // namespace tidepool
