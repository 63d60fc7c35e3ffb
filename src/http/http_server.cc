#include "http/http_server.h"

#include <boost/beast/http/status.hpp>
#include <format>
#include <utility>

#include "http/http_connection.h"
#include "http/syntax.h"
#include "io/serve.h"

namespace tidepool {
namespace {

// Closing a socket with unread input resets it, and the reset can discard the response. The server
// therefore reads for this long after it refuses a request.
constexpr Duration kLingerTimeout = 2s;

std::string SerializeResponseHead(int status, std::string_view header_lines,
                                  uint64_t content_length, bool keep_alive) {
  namespace beast_http = boost::beast::http;
  const std::string_view reason = beast_http::obsolete_reason(beast_http::int_to_status(status));
  std::string head = std::format("HTTP/1.1 {} {}\r\n{}", status, reason, header_lines);
  if (status != 204 && status != 304) head += std::format("content-length: {}\r\n", content_length);
  return head + (keep_alive ? "\r\n" : "connection: close\r\n\r\n");
}

Task<> RefuseRequest(Clock& clock, HttpConnection& connection, const Error& error) {
  const std::string head = SerializeResponseHead(400, "content-type: text/plain\r\n",
                                                 error.message.size(), /*keep_alive=*/false);
  if (co_await connection.Write({AsBytes(head), AsBytes(error.message)})) {
    std::ignore = co_await WithTimeout(clock, kLingerTimeout, connection.DiscardInput());
  }
}

}  // namespace

HttpExchange::HttpExchange(Clock& clock, HttpConnection& connection)
    : clock_(clock),
      connection_(connection),
      request_{std::move(connection.head().method), std::move(connection.head().target),
               std::move(connection.head().headers)},
      expects_continue_(ToLowercase(request_.headers.Get("expect")) == "100-continue") {}

const PeerIdentity& HttpExchange::peer() const { return connection_.peer(); }

Task<Result<size_t>> HttpExchange::ReadBody(MutableByteView destination) {
  if (Status status = co_await SendContinue(); !status) co_return std::unexpected(status.error());
  co_return co_await connection_.ReadBody(destination);
}

Task<Result<std::string>> HttpExchange::ReadWholeBody(size_t max_size) {
  if (Status status = co_await SendContinue(); !status) co_return std::unexpected(status.error());
  co_return co_await connection_.ReadWholeBody(max_size);
}

void HttpExchange::AddResponseHeader(std::string name, std::string value) {
  common_headers_.Add(std::move(name), std::move(value));
}

Task<Status> HttpExchange::Respond(HttpResponse response) {
  if (has_responded_) co_return MakeError(ErrorCode::kInternal, "a response has already started");
  SetResponseHead(response.status, response.headers, response.body.size());
  co_return co_await WriteBody(AsBytes(response.body).first(unsent_body_size_));
}

void HttpExchange::SetResponseHead(int status, const HttpHeaders& headers,
                                   uint64_t content_length) {
  // botocore misparses the next response on a connection whose expected "100 Continue" was omitted.
  keep_alive_ =
      connection_.head().keep_alive && connection_.IsMessageComplete() && !expects_continue_;
  pending_head_ = SerializeResponseHead(status, common_headers_.Serialize() + headers.Serialize(),
                                        content_length, keep_alive_);
  unsent_body_size_ = request_.method == "HEAD" ? 0 : content_length;
}

Task<Status> HttpExchange::WriteBody(ByteView bytes) {
  if (bytes.size() > unsent_body_size_) {
    co_return MakeError(ErrorCode::kInternal, "the response body exceeds its Content-Length");
  }
  unsent_body_size_ -= bytes.size();
  has_responded_ = true;
  const std::string head = std::exchange(pending_head_, {});
  co_return co_await connection_.Write({AsBytes(head), bytes});
}

Task<bool> HttpExchange::RunHandler(const HttpHandler& handler) {
  Status status = co_await handler(*this);
  if (status && !pending_head_.empty()) status = co_await WriteBody({});
  if (!status || !has_responded_ || unsent_body_size_ > 0) co_return false;
  if (!connection_.IsMessageComplete()) {
    std::ignore = co_await WithTimeout(clock_, kLingerTimeout, connection_.DiscardInput());
  }
  co_return keep_alive_;
}

Task<Status> HttpExchange::SendContinue() {
  if (!std::exchange(expects_continue_, false) || has_responded_) co_return {};
  co_return co_await connection_.Write({AsBytes("HTTP/1.1 100 Continue\r\n\r\n")});
}

Task<> ServeHttpRequests(Clock& clock, Stream& stream, const HttpHandler& handler,
                         Duration timeout) {
  HttpConnection connection(clock, stream, timeout);
  while (true) {
    const Status status =
        co_await WithTimeout(clock, timeout, connection.ReadHead(HttpMessageKind::kRequest));
    if (!status) {
      if (status.error().code == ErrorCode::kMalformedData) {
        co_await RefuseRequest(clock, connection, status.error());
      }
      co_return;
    }
    HttpExchange exchange(clock, connection);
    if (!co_await exchange.RunHandler(handler)) co_return;
  }
}

Task<> ServeHttp(Clock& clock, std::unique_ptr<Listener> listener, HttpHandler handler,
                 HttpServerOptions options) {
  co_await ServeConnections(
      clock, std::move(listener), options.max_connection_count, [&](Stream& stream) {
        return ServeHttpRequests(clock, stream, handler, options.idle_timeout);
      });
}

}  // namespace tidepool
