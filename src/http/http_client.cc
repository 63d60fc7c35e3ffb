#include "http/http_client.h"

#include <format>
#include <utility>

#include "http/http_connection.h"

namespace tidepool {
namespace {

// Shorter than the keep-alive timeouts of servers, so that a pooled connection is rarely closed.
constexpr Duration kPoolTimeout = 15s;

std::vector<Buffer> SerializeRequest(const HttpRequest& request, std::string_view host) {
  std::string head = std::format("{} {} HTTP/1.1\r\nhost: {}\r\n{}", request.method, request.target,
                                 host, request.headers.Serialize());
  if (!request.body.empty() || request.method == "PUT" || request.method == "POST") {
    head += std::format("content-length: {}\r\n", GetTotalSize(request.body));
  }
  std::vector<Buffer> parts = {Buffer::FromString(head + "\r\n")};
  parts.append_range(request.body);
  return parts;
}

}  // namespace

HttpResponseStream::HttpResponseStream(HttpClient& client,
                                       std::unique_ptr<HttpConnection> connection)
    : client_(client), connection_(std::move(connection)) {}

HttpResponseStream::HttpResponseStream(HttpResponseStream&& other) noexcept = default;

HttpResponseStream::~HttpResponseStream() {
  if (connection_ && connection_->IsReusable()) client_.ReleaseConnection(std::move(connection_));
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

Task<Result<HttpResponseStream>> HttpClient::OpenStream(HttpRequest request) {
  if (!idle_connections_.empty() && !request.needs_new_connection) {
    auto connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
    auto response = co_await SendOnConnection(std::move(connection), request);
    if (response) co_return response;
    // The other pooled connections are older, so they have probably failed too.
    idle_connections_.clear();
    if (response.error().code != ErrorCode::kUnavailable) co_return response;
  }
  auto connection = co_await Connect();
  if (!connection) co_return std::unexpected(connection.error());
  co_return co_await SendOnConnection(std::move(*connection), request);
}

Task<Result<std::unique_ptr<HttpConnection>>> HttpClient::Connect() {
  Clock& clock = runtime_.clock();
  Network& network = runtime_.network();
  auto connect =
      options_.proxy
          ? ConnectThroughProxy(network, *options_.proxy, options_.address, options_.security)
          : network.ConnectWithRotation(options_.address, options_.security, connect_count_++);
  auto stream = co_await WithTimeout(clock, options_.connect_timeout, std::move(connect));
  if (!stream) co_return std::unexpected(stream.error());
  ++opened_connection_count_;
  co_return std::make_unique<HttpConnection>(
      clock, std::move(*stream), options_.idle_timeout,
      [this] { last_receive_time_ = runtime_.clock().Now(); });
}

Task<Result<HttpResponseStream>> HttpClient::SendOnConnection(
    std::unique_ptr<HttpConnection> connection, const HttpRequest& request) {
  // A server may send heartbeats or a refusal before it reads the body.
  connection->StartWrite(SerializeRequest(request, options_.host));
  const auto kind =
      request.method == "HEAD" ? HttpMessageKind::kResponseToHead : HttpMessageKind::kResponse;
  while (true) {
    const Status status = co_await connection->ReadHead(kind);
    if (!status) co_return std::unexpected(status.error());
    if (request.on_response_head) request.on_response_head();
    if (connection->head().status >= 200)
      co_return HttpResponseStream(*this, std::move(connection));
  }
}

void HttpClient::ReleaseConnection(std::unique_ptr<HttpConnection> connection) {
  if (runtime_.network().GetConnectionLoad() > kMaxIdleConnectionLoad) return;
  idle_connections_.push_back(std::move(connection));
  if (expiry_task_.empty()) expiry_task_.Spawn(CloseExpiredConnections());
}

Task<> HttpClient::CloseExpiredConnections() {
  Clock& clock = runtime_.clock();
  while (!idle_connections_.empty()) {
    co_await clock.SleepUntil(idle_connections_.front()->last_activity_time() + kPoolTimeout);
    std::erase_if(idle_connections_, [&](const auto& connection) {
      return connection->last_activity_time() + kPoolTimeout <= clock.Now();
    });
  }
}

}  // namespace tidepool
