#include "io/socket_network.h"

#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <cerrno>
#include <filesystem>
#include <utility>
#include <vector>

#include "io/connection_race.h"
#include "io/socket_stream.h"
#include "io/worker_pool.h"

namespace tidepool {
namespace {

namespace asio = boost::asio;
using Endpoint = asio::generic::stream_protocol::endpoint;
using TcpEndpoint = asio::ip::tcp::endpoint;
using Resolver = asio::ip::tcp::resolver;
using SocketPtr = std::unique_ptr<Socket>;

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kListenBacklog = 65535;  // The kernel lowers it to net.core.somaxconn.
constexpr Duration kRetryDelay = 20ms;
constexpr size_t kMaxResolverThreadCount = 4;

// On a saturated link, BBR starves a connection that has so far carried only small messages; see
// journal/design/restart-herd.md. Any other system default is kept. Reno is allowed to every user.
void ReplaceBbr(int descriptor) {
  std::array<char, 16> current{};
  socklen_t size = current.size() - 1;
  getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, current.data(), &size);
  if (!std::string_view(current.data()).starts_with("bbr")) return;
  for (const std::string_view name : {"cubic", "reno"}) {
    if (setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0) return;
  }
}

void SetPeerTimeout(int descriptor, Duration timeout) {
  const auto timeout_ms = static_cast<unsigned>(timeout / 1ms);
  setsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof(timeout_ms));
}

// Accepted sockets inherit these options from their listener.
void ConfigureTcp(int descriptor) {
  auto set_option = [descriptor](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof(value));
  };
  ReplaceBbr(descriptor);
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  // Unsent data stays in user space, where it can still be overtaken or cancelled. The mark admits
  // one reply of a slow connection, so that its sender wakes once for it.
  set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, 256 << 10);
  // A connection to a machine that has vanished fails after 30 to 40 s.
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 20);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 5);
  SetPeerTimeout(descriptor, kDefaultPeerTimeout);
}

CloseOnForkDescriptor OpenSocket(const Endpoint& endpoint) {
  const int family = endpoint.protocol().family();
  auto descriptor = OpenCloseOnFork([&] { return socket(family, SOCK_STREAM | kSocketFlags, 0); });
  if (descriptor && family != AF_UNIX) ConfigureTcp(descriptor.get());
  return descriptor;
}

// Returns 0 or an errno value.
int StartConnect(int descriptor, const Endpoint& endpoint) {
  return connect(descriptor, endpoint.data(), endpoint.size()) == 0 ? 0 : errno;
}

struct UnixEndpoint {
  Endpoint endpoint;
  FileDescriptor directory;  // Open if `endpoint` refers to it.
};

// A path that does not fit in sockaddr_un is reached through a descriptor of its directory.
Result<UnixEndpoint> ResolveUnixAddress(const Address& address) {
  constexpr size_t kMaxPathSize = sizeof(sockaddr_un::sun_path) - 1;
  std::filesystem::path path = address.substr(kUnixAddressPrefix.size());
  FileDescriptor directory;
  if (path.native().size() > kMaxPathSize) {
    // If the directory is missing, so is the resulting path, and bind() or connect() reports it.
    directory.reset(open(path.parent_path().c_str(), O_PATH | O_CLOEXEC));
    path = std::format("/proc/self/fd/{}", directory.get()) / path.filename();
  }
  if (path.empty() || path.native().size() > kMaxPathSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the file name of socket '{}' must have 1 to 80 bytes", address);
  }
  return UnixEndpoint{asio::local::stream_protocol::endpoint(path.native()), std::move(directory)};
}

Address FormatEndpoint(const TcpEndpoint& endpoint) {
  return FormatHostPort(endpoint.address().to_string(), endpoint.port());
}

// Returns the endpoints of `host`, IPv4 first. It blocks while the name is resolved.
Result<std::vector<TcpEndpoint>> ResolveHost(const std::string& host, uint16_t port) {
  asio::io_context context;
  boost::system::error_code error;
  const auto results =
      Resolver(context).resolve(host, std::to_string(port), Resolver::numeric_service, error);
  if (error) {
    return MakeError(ErrorCode::kUnavailable, "cannot resolve '{}': {}", host, error.message());
  }
  std::vector<TcpEndpoint> endpoints(results.begin(), results.end());
  std::ranges::stable_partition(endpoints, [](const auto& item) { return item.address().is_v4(); });
  return endpoints;
}

class SocketListener final : public Listener {
 public:
  SocketListener(Reactor& reactor, Clock& clock, RecordBufferPool& record_buffers, SocketPtr socket,
                 ListenOptions options)
      : reactor_(reactor),
        clock_(clock),
        record_buffers_(record_buffers),
        socket_(std::move(socket)),
        options_(std::move(options)) {}

  Task<std::unique_ptr<Stream>> Accept() override {
    while (true) {
      TcpEndpoint peer;
      socklen_t size = peer.capacity();
      auto accepted = OpenCloseOnFork(
          [&] { return accept4(socket_->descriptor(), peer.data(), &size, kSocketFlags); });
      if (accepted) {
        const bool is_unix = address().starts_with(kUnixAddressPrefix);
        co_return MakeSocketStream(
            std::make_unique<Socket>(reactor_, std::move(accepted),
                                     is_unix ? address() : FormatEndpoint(peer)),
            record_buffers_,
            {.is_server = true,
             .tls = options_.security.tls,
             .encrypt_payloads = options_.security.encrypt_payloads,
             .shared_descriptor = options_.shared_descriptor});
      }
      if (errno == EAGAIN) {
        co_await socket_->WaitReadable();
      } else if (errno != ECONNABORTED) {
        co_await clock_.Sleep(kRetryDelay);
      }
    }
  }

  [[nodiscard]] const Address& address() const override { return socket_->address(); }

 private:
  Reactor& reactor_;
  Clock& clock_;
  RecordBufferPool& record_buffers_;
  SocketPtr socket_;
  ListenOptions options_;
};

class SocketNetwork final : public Network {
 public:
  SocketNetwork(Reactor& reactor, Clock& clock) : reactor_(reactor), clock_(clock) {}

  Task<Result<std::unique_ptr<Stream>>> Connect(Address address, Security security) override {
    return ConnectWithOptions(std::move(address), std::move(security), {});
  }

  Task<Result<std::unique_ptr<Stream>>> ConnectWithOptions(Address address, Security security,
                                                           ConnectOptions options) override {
    ConnectionSlot slot = TryAcquireConnectionSlot();
    for (; !slot; slot = TryAcquireConnectionSlot()) co_await clock_.Sleep(kRetryDelay);
    auto socket = co_await ConnectAddress(address, options);
    if (!socket) co_return std::unexpected(socket.error());
    (*socket)->HoldSlot(std::move(slot));
    auto stream = MakeSocketStream(
        std::move(*socket), record_buffers_,
        {.tls = std::move(security.tls), .encrypt_payloads = security.encrypt_payloads});
    if (const Status status = co_await stream->Handshake(); !status) {
      co_return std::unexpected(status.error());
    }
    co_return stream;
  }

  Result<std::unique_ptr<Listener>> Listen(const Address& address, ListenOptions options) override {
    auto socket = address.starts_with(kUnixAddressPrefix) ? BindUnix(address, options)
                                                          : BindTcp(address, options);
    const std::string context = "cannot listen on " + address;
    if (!socket) return AddContext(socket.error(), context);
    if (listen((*socket)->descriptor(), kListenBacklog) != 0)
      return MakeSystemError(errno, context);
    return std::make_unique<SocketListener>(reactor_, clock_, record_buffers_, std::move(*socket),
                                            std::move(options));
  }

  void AttachStream(Stream& stream) override {
    AttachSocketStream(stream, reactor_, record_buffers_);
  }

  [[nodiscard]] double GetConnectionLoad() const override { return GetConnectionSlotUsage(); }

 private:
  Task<Result<SocketPtr>> ConnectAddress(const Address& address, ConnectOptions options) {
    if (address.starts_with(kUnixAddressPrefix)) {
      const auto resolved = ResolveUnixAddress(address);
      if (!resolved) co_return std::unexpected(resolved.error());
      co_return co_await ConnectEndpoint(resolved->endpoint, address, options);
    }
    auto endpoints = co_await ResolveAddress(address);
    if (!endpoints) co_return std::unexpected(endpoints.error());
    if (endpoints->size() == 1)
      co_return co_await ConnectEndpoint(endpoints->front(), address, options);
    // IPv6 remains the fallback.
    const std::span preferred =
        std::span(*endpoints)
            .first(std::ranges::count(*endpoints, endpoints->front().protocol(),
                                      &TcpEndpoint::protocol));
    std::ranges::rotate(preferred, preferred.subspan(options.rotation % preferred.size()).begin());
    co_return co_await RaceConnections(clock_, endpoints->size(), [&](size_t index) {
      return ConnectEndpoint((*endpoints)[index], address, options);
    });
  }

  Task<Result<std::vector<TcpEndpoint>>> ResolveAddress(const Address& address) {
    const auto parsed = ParseHostPort(address);
    if (!parsed) co_return std::unexpected(parsed.error());
    boost::system::error_code parse_error;
    const auto numeric_host = asio::ip::make_address(parsed->host, parse_error);
    if (!parse_error) co_return std::vector{TcpEndpoint(numeric_host, parsed->port)};

    const auto endpoints = std::make_shared<Result<std::vector<TcpEndpoint>>>();
    auto resolve = [endpoints, name = *parsed] { *endpoints = ResolveHost(name.host, name.port); };
    co_await resolver_threads_.RunFunction(std::move(resolve));
    co_return std::move(*endpoints);
  }

  Task<Result<SocketPtr>> ConnectEndpoint(Endpoint endpoint, const Address& address,
                                          ConnectOptions options) {
    CloseOnForkDescriptor descriptor = OpenSocket(endpoint);
    if (!descriptor) {
      co_return MakeError(ErrorCode::kUnavailable, "cannot open a socket to {}: {}", address,
                          std::generic_category().message(errno));
    }
    // After connect(), the peer's segments could already exceed the window.
    if (options.receive_window > 0) {
      setsockopt(descriptor.get(), SOL_SOCKET, SO_RCVBUF, &options.receive_window,
                 sizeof(options.receive_window));
    }
    int error_number = 0;
    // EAGAIN means that the backlog of a Unix listener is full.
    while ((error_number = StartConnect(descriptor.get(), endpoint)) == EAGAIN) {
      co_await clock_.Sleep(kRetryDelay);
    }
    auto socket =
        std::make_unique<Socket>(reactor_, std::move(descriptor), address, /*is_outgoing=*/true);
    if (error_number == EINPROGRESS) {
      co_await socket->WaitWritable();
      socklen_t size = sizeof(error_number);
      getsockopt(socket->descriptor(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    }
    if (error_number != 0) co_return socket->MakeSocketError(error_number);
    co_return socket;
  }

  Result<SocketPtr> BindUnix(const Address& address, const ListenOptions& options) {
    const auto resolved = ResolveUnixAddress(address);
    if (!resolved) return std::unexpected(resolved.error());
    const Endpoint& endpoint = resolved->endpoint;
    const std::string path = address.substr(kUnixAddressPrefix.size());
    // A socket file that refuses connections was left by a process that has exited.
    if (std::error_code ignored;
        std::filesystem::is_socket(path, ignored) &&
        StartConnect(OpenSocket(endpoint).get(), endpoint) == ECONNREFUSED) {
      unlink(path.c_str());
    }
    CloseOnForkDescriptor descriptor = OpenSocket(endpoint);
    if (!descriptor || bind(descriptor.get(), endpoint.data(), endpoint.size()) != 0 ||
        chmod(path.c_str(), options.socket_mode) != 0) {
      return MakeSystemError(errno, "bind");
    }
    return std::make_unique<Socket>(reactor_, std::move(descriptor), address);
  }

  Result<SocketPtr> BindTcp(const Address& address, const ListenOptions& options) {
    const auto parsed = ParseHostPort(address);
    if (!parsed) return std::unexpected(parsed.error());
    const auto endpoints = ResolveHost(parsed->host, parsed->port);
    if (!endpoints) return std::unexpected(endpoints.error());
    TcpEndpoint endpoint = endpoints->front();
    if (!endpoint.address().is_loopback() && !options.security.tls && !options.security.insecure) {
      return MakeError(ErrorCode::kPermissionDenied,
                       "an address other than loopback needs [security] credentials from "
                       "`tidepool init`, or --insecure");
    }
    CloseOnForkDescriptor descriptor = OpenSocket(endpoint);
    if (!descriptor) return MakeSystemError(errno, "socket");
    SetPeerTimeout(descriptor.get(), options.peer_timeout);
    const int enabled = 1;
    setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
    if (options.reuse_port) {
      setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEPORT, &enabled, sizeof(enabled));
    }
    socklen_t size = endpoint.size();
    if (bind(descriptor.get(), endpoint.data(), size) != 0 ||
        getsockname(descriptor.get(), endpoint.data(), &size) != 0) {
      return MakeSystemError(errno, "bind");
    }
    return std::make_unique<Socket>(reactor_, std::move(descriptor),
                                    FormatHostPort(parsed->host, endpoint.port()));
  }

  Reactor& reactor_;
  Clock& clock_;
  RecordBufferPool record_buffers_;
  // Separate from the workers of the disk, so that neither can block the other.
  WorkerPool resolver_threads_{reactor_, kMaxResolverThreadCount};
};

}  // namespace

std::unique_ptr<Network> MakeSocketNetwork(Reactor& reactor, Clock& clock) {
  return std::make_unique<SocketNetwork>(reactor, clock);
}

}  // namespace tidepool
