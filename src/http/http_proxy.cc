#include "http/http_proxy.h"

#include <algorithm>
#include <boost/asio/ip/address.hpp>
#include <boost/asio/ip/network_v4.hpp>
#include <format>
#include <utility>

#include "base/base64.h"
#include "http/message.h"
#include "http/syntax.h"

namespace tidepool {
namespace {

namespace ip = boost::asio::ip;

bool IsExcluded(const std::string& host, std::string_view excluded_hosts) {
  boost::system::error_code error;
  const ip::address address = ip::make_address(host, error);
  const bool is_address = !error;
  if (host == "localhost" || (is_address && address.is_loopback())) return true;
  const std::string patterns = ToLowercase(excluded_hosts);
  return std::ranges::any_of(SplitList(patterns, ','), [&](std::string_view pattern) {
    if (pattern == "*" || pattern == host) return true;
    if (!is_address) {
      pattern.remove_prefix(std::min(pattern.find_first_not_of("*."), pattern.size()));
      return !pattern.empty() && ("." + host).ends_with(std::format(".{}", pattern));
    }
    const ip::network_v4 network = ip::make_network_v4(pattern, error);
    return !error && address.is_v4() &&
           ip::network_v4(address.to_v4(), network.prefix_length()).canonical() ==
               network.canonical();
  });
}

// Reads single bytes, because whatever follows the head belongs to TLS.
Task<Result<std::string>> ReadResponseHead(Stream& stream) {
  std::string head;
  while (!head.ends_with("\r\n\r\n") && head.size() < kMaxHttpHeadSize) {
    char character = 0;
    const Status status =
        co_await stream.ReadExactly(std::as_writable_bytes(std::span(&character, 1)));
    if (!status) co_return std::unexpected(status.error());
    head += character;
  }
  co_return head;
}

Task<Status> OpenTunnel(Stream& stream, const HttpProxy& proxy, const Address& server_address) {
  HttpHeaders headers{{"host", server_address}};
  if (!proxy.authorization.empty()) headers.Add("proxy-authorization", proxy.authorization);
  const std::string request =
      std::format("CONNECT {} HTTP/1.1\r\n{}\r\n", server_address, headers.Serialize());
  if (Status status = co_await stream.Write(AsBytes(request)); !status) co_return status;
  const Result<std::string> head = co_await ReadResponseHead(stream);
  if (!head) co_return std::unexpected(head.error());
  const std::string status_line = head->substr(0, head->find('\r'));
  const std::string status = status_line.substr(status_line.find(' ') + 1);
  if (status.starts_with('2')) co_return {};
  const bool is_denied = status.starts_with("403") || status.starts_with("407");
  co_return MakeError(is_denied ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable,
                      "CONNECT {} was answered with {:?}", server_address, status_line);
}

}  // namespace

Result<std::optional<HttpProxy>> SelectProxy(std::string_view proxy_url,
                                             std::string_view excluded_hosts,
                                             const Address& server_address) {
  const auto server = ParseHostPort(server_address);
  if (!server) return std::unexpected(server.error());
  if (proxy_url.empty() || IsExcluded(ToLowercase(server->host), excluded_hosts)) return {};

  if (proxy_url.starts_with("http://")) proxy_url.remove_prefix(std::size("http://") - 1);
  while (proxy_url.ends_with('/')) proxy_url.remove_suffix(1);
  HttpProxy proxy;
  Result<std::string> user;
  if (const size_t index = proxy_url.rfind('@');
      index != std::string_view::npos && !proxy_url.contains("://")) {
    user = DecodeUrlPath(proxy_url.substr(0, index));
    proxy.authorization = "Basic " + EncodeBase64(user.value_or(""));
    proxy_url.remove_prefix(index + 1);
  }
  proxy.address = proxy_url;
  if (!proxy_url.contains(':') || proxy_url.ends_with(']')) proxy.address += ":80";
  if (user && !proxy_url.contains('/') && ParseHostPort(proxy.address)) return proxy;
  // The value is not quoted, because it may contain a password.
  return MakeError(ErrorCode::kInvalidArgument,
                   "HTTPS_PROXY does not have the form http://[USER:PASSWORD@]HOST[:PORT]");
}

Task<Result<std::unique_ptr<Stream>>> ConnectThroughProxy(Network& network, HttpProxy proxy,
                                                          Address server_address,
                                                          Security security) {
  auto stream = co_await network.Connect(proxy.address, {});
  Status status = DiscardValue(stream);
  if (status) status = co_await OpenTunnel(**stream, proxy, server_address);
  if (status) status = co_await (*stream)->StartTls(std::move(security), server_address);
  if (!status) co_return AddContext(status.error(), "through the proxy " + proxy.address);
  co_return stream;
}

}  // namespace tidepool
