#include "reader/blocking_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <system_error>
#include <thread>

namespace tidepool::bench {
namespace {

namespace asio = boost::asio;
using Endpoint = asio::generic::stream_protocol::endpoint;

Endpoint ParseEndpoint(const std::string& address) {
  if (address.starts_with('/')) return asio::local::stream_protocol::endpoint(address);
  const size_t colon = address.rfind(':');
  return asio::ip::tcp::endpoint(asio::ip::make_address(address.substr(0, colon)),
                                 std::stoi(address.substr(colon + 1)));
}

int CreateSocket(const Endpoint& endpoint) {
  const int family = endpoint.protocol().family();
  const int descriptor = CheckSystemCall(socket(family, SOCK_STREAM, 0), "socket");
  if (family != AF_UNIX) {
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  }
  return descriptor;
}

}  // namespace

int CheckSystemCall(int result, const std::string& operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

BlockingSocket BlockingSocket::Listen(const std::string& address) {
  const Endpoint endpoint = ParseEndpoint(address);
  BlockingSocket listener(CreateSocket(endpoint));
  const std::string operation = "listen on " + address;
  CheckSystemCall(bind(listener.GetDescriptor(), endpoint.data(), endpoint.size()), operation);
  CheckSystemCall(listen(listener.GetDescriptor(), INT32_MAX), operation);
  return listener;
}

BlockingSocket BlockingSocket::Connect(const std::string& address) {
  const Endpoint endpoint = ParseEndpoint(address);
  while (true) {
    BlockingSocket connection(CreateSocket(endpoint));
    if (connect(connection.GetDescriptor(), endpoint.data(), endpoint.size()) == 0) {
      return connection;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

BlockingSocket BlockingSocket::Accept() const {
  return BlockingSocket(CheckSystemCall(accept(GetDescriptor(), nullptr, nullptr), "accept"));
}

void BlockingSocket::SendBytes(std::span<const std::byte> data) const {
  while (!data.empty()) {
    const ssize_t size = send(GetDescriptor(), data.data(), data.size(), MSG_NOSIGNAL);
    if (size <= 0) return;
    data = data.subspan(size);
  }
}

void BlockingSocket::SendInteger(int64_t value) const {
  SendBytes(std::as_bytes(std::span(&value, 1)));
}

bool BlockingSocket::ReceiveBytes(std::span<std::byte> buffer) const {
  while (!buffer.empty()) {
    const ssize_t size = recv(GetDescriptor(), buffer.data(), buffer.size(), MSG_WAITALL);
    if (size <= 0) return false;
    buffer = buffer.subspan(size);
  }
  return true;
}

std::optional<int64_t> BlockingSocket::ReceiveInteger() const {
  int64_t value = 0;
  if (!ReceiveBytes(std::as_writable_bytes(std::span(&value, 1)))) return std::nullopt;
  return value;
}

}  // namespace tidepool::bench
