#include "http/http_client.h"

#include <format>
#include <utility>

namespace tidepool {
namespace {

// An HTTP/1.0 proxy forwards no "100 Continue", so the body is sent after this time in any case.
constexpr Duration kContinueTimeout = 3s;

Buffer SerializeRequestHead(const HttpRequest& request, std::string_view host,
                            bool expects_continue) {
  std::string head = std::format("{} {} HTTP/1.1\r\nhost: {}\r\n{}", request.method, request.target,
                                 host, request.headers.Serialize());
  if (!request.body.empty() || request.method == "PUT" || request.method == "POST") {
    head += std::format("content-length: {}\r\n", GetTotalSize(request.body));
  }
  if (expects_continue) head += "expect: 100-continue\r\n";
  return Buffer::FromString(head + "\r\n");
}

}  // namespace

HttpResponseStream::HttpResponseStream(HttpClient& client,
                                       std::unique_ptr<HttpConnection> connection,
                                       const HttpSendOptions& options)
    : client_(client),
      pool_(client.SelectPool(options)),
      connection_(std::move(connection)),
      expected_body_size_(options.expected_body_size) {}

HttpResponseStream::HttpResponseStream(HttpResponseStream&& other) noexcept = default;

HttpResponseStream::~HttpResponseStream() {
  if (!connection_) return;
  if (connection_->IsReusable()) {
    pool_.Release(std::move(connection_));
  } else if (expected_body_size_ && !connection_->has_failed()) {
    connection_->set_min_idle_timeout(0s);  // Other requests may wait for a draining connection.
    pool_.Drain(std::move(connection_), *expected_body_size_);
  }
}

int HttpResponseStream::status() const { return connection_->head().status; }

const HttpHeaders& HttpResponseStream::headers() const { return connection_->head().headers; }

Task<Result<size_t>> HttpResponseStream::ReadBody(MutableByteView destination,
                                                  std::function<void(size_t)> on_progress) {
  return connection_->ReadBody(destination, std::move(on_progress));
}

Task<Result<std::string>> HttpResponseStream::ReadWholeBody() {
  return connection_->ReadWholeBody(client_.options().max_body_size);
}

HttpClient::HttpClient(Runtime& runtime, HttpClientOptions options)
    : runtime_(runtime), options_(std::move(options)) {
  if (options_.host.empty()) options_.host = options_.address;
}

HttpClient::~HttpClient() = default;

Task<Result<HttpResponse>> HttpClient::Send(HttpRequest request) {
  auto stream = co_await OpenStream(std::move(request));
  if (!stream) co_return std::unexpected(stream.error());
  auto body = co_await stream->ReadWholeBody();
  if (!body) co_return std::unexpected(body.error());
  co_return HttpResponse{stream->status(), stream->headers(), std::move(*body)};
}

Task<Result<HttpResponseStream>> HttpClient::OpenStream(HttpRequest request,
                                                        HttpSendOptions options) {
  ConnectionPool& pool = SelectPool(options);
  if (auto connection = options.needs_new_connection ? nullptr : pool.TakeIdleConnection()) {
    const TimePoint start_time = runtime_.clock().Now();
    auto response = co_await SendOnConnection(std::move(connection), request, options);
    // A connection that nobody has needed during a whole timeout may be just as dead.
    if (GetErrorCode(response) == ErrorCode::kDeadlineExceeded)
      pool.CloseConnectionsIdleSince(start_time);
    if (GetErrorCode(response) != ErrorCode::kUnavailable) co_return response;
  }
  auto connection = co_await (options.needs_new_connection ? Connect(options.receive_window)
                                                           : pool.WaitForConnection());
  if (!connection) co_return std::unexpected(connection.error());
  co_return co_await SendOnConnection(std::move(*connection), request, options);
}

ConnectionPool& HttpClient::SelectPool(const HttpSendOptions& options) {
  const auto connect = [this, window = options.receive_window] { return Connect(window); };
  return pools_.try_emplace(options.receive_window, runtime_, connect).first->second;
}

Task<Result<std::unique_ptr<HttpConnection>>> HttpClient::Connect(int receive_window) {
  Clock& clock = runtime_.clock();
  Network& network = runtime_.network();
  auto connect =
      options_.proxy
          ? ConnectThroughProxy(network, *options_.proxy, options_.address, options_.security)
          : network.ConnectWithOptions(options_.address, {}, {connect_count_++, receive_window});
  auto stream = co_await WithTimeout(clock, options_.connect_timeout, std::move(connect));
  if (!stream) co_return std::unexpected(stream.error());
  if (options_.security.tls && !options_.proxy) {
    // The server is working on the handshake, so repeating it early would only add to its load.
    const Status status = co_await WithTimeout(
        clock, options_.idle_timeout, (*stream)->StartTls(options_.security, options_.address));
    if (!status) co_return std::unexpected(status.error());
  }
  ++opened_connection_count_;
  co_return std::make_unique<HttpConnection>(
      clock, std::move(*stream), options_.idle_timeout,
      [this] { last_receive_time_ = runtime_.clock().Now(); }, options_.is_server_overloaded);
}

Task<Result<HttpResponseStream>> HttpClient::SendOnConnection(
    std::unique_ptr<HttpConnection> connection, const HttpRequest& request,
    const HttpSendOptions& options) {
  if (options.on_send) options.on_send();
  const TimePoint send_time = runtime_.clock().Now();
  connection->set_min_idle_timeout(options.min_idle_timeout);
  HttpResponseStream response(*this, std::move(connection), options);
  // A server may send a refusal before it reads the body.
  response.connection_->StartWrite(
      SerializeRequestHead(request, options_.host, options.expects_continue), request.body,
      options.expects_continue ? kContinueTimeout : 0s, options.on_body_sent);
  const auto kind =
      request.method == "HEAD" ? HttpMessageKind::kResponseToHead : HttpMessageKind::kResponse;
  do {
    const Status status = co_await response.connection_->ReadHead(kind);
    if (!status) co_return std::unexpected(status.error());
    if (response.status() == 100) response.connection_->ContinueWrite();
  } while (response.status() < 200);
  if (response.status() >= 300 && options.expects_continue) response.connection_->CancelWrite();
  if (options.expected_body_size) response.pool_.RecordLatency(runtime_.clock().Now() - send_time);
  co_return response;
}

}  // namespace tidepool
