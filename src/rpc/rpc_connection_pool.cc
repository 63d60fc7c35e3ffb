#include "rpc/rpc_connection_pool.h"

#include <algorithm>
#include <ranges>

#include "base/checksum.h"

namespace tidepool {
namespace {

// A connection in such frequent use stays with its port, which saves its server a thread switch.
// Otherwise the most recently used one is taken, so that the others reach kSurplusTimeout.
constexpr Duration kPortAffinityTime = 20ms;
// Each connection of a batch costs two system calls, during which the pool is locked.
constexpr size_t kCleanupBatchSize = 64;
// Replies to cancelled calls stay in an idle connection, and large ones pin the server's memory.
constexpr size_t kMaxUnreadSize = 64 << 10;

}  // namespace

// One ServerGroup. Its connections own it, so their number is its reference count.
struct RpcConnectionPool::Peer {
  std::vector<uint16_t> ports;
  std::shared_ptr<const void> registration;
  std::vector<IdleList::iterator> idle_connections;  // In the order of their return.
};

RpcConnectionPool::RpcConnectionPool(Clock& clock, std::string_view host_name, size_t thread_count,
                                     size_t max_connection_count)
    : client_id_(ComputeHash64(AsBytes(host_name), clock.GetWallTime().time_since_epoch().count())),
      thread_count_(thread_count),
      max_unshared_count_(max_connection_count / 4) {}

std::shared_ptr<RpcConnectionPool::Peer> RpcConnectionPool::FindPeer(const HostPort& server) const {
  const auto next = ranges_.upper_bound({server.host, server.port});
  if (next == ranges_.begin()) return nullptr;
  const auto& [key, range] = *std::prev(next);
  return key.first == server.host && server.port <= range.last_port ? range.peer.lock() : nullptr;
}

void RpcConnectionPool::SetPorts(Connection& connection, const Address& address,
                                 std::vector<uint16_t> ports) {
  const Result<HostPort> server = ParseHostPort(address);
  // Behind a proxy, the server's own ports are not those of its addresses.
  if (!server || !std::ranges::is_sorted(ports) || !std::ranges::contains(ports, server->port)) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  connection.port = server->port;
  connection.peer = FindPeer(*server);
  if (connection.peer && connection.peer->ports == ports) return;
  connection.peer = std::make_shared<Peer>(ports, peer_registration_);
  for (const auto run : ports | std::views::chunk_by([](int port, int next_port) {
                          return next_port == port + 1;
                        })) {
    ranges_.erase(ranges_.lower_bound({server->host, run.front()}),
                  ranges_.upper_bound({server->host, run.back()}));
    ranges_[{server->host, run.front()}] = {run.back(), connection.peer};
  }
}

bool RpcConnectionPool::HasConnection(const Address& address) const {
  const Result<HostPort> server = ParseHostPort(address);
  if (!server) return false;
  const std::scoped_lock lock(mutex_);
  const std::shared_ptr<Peer> peer = FindPeer(*server);
  return peer && (IsSharing() || !peer->idle_connections.empty());
}

void RpcConnectionPool::ReturnConnection(Connection connection, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  Peer& peer = *connection.peer;
  peer.idle_connections.push_back(
      idle_connections_.insert(idle_connections_.end(), {std::move(connection), now}));
}

RpcConnectionPool::Connection RpcConnectionPool::ExtractConnection(IdleList::iterator entry) {
  Connection connection = std::move(entry->connection);
  std::erase(connection.peer->idle_connections, entry);
  idle_connections_.erase(entry);
  return connection;
}

std::optional<RpcConnectionPool::Connection> RpcConnectionPool::ExtractBestConnection(
    const HostPort& server, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const std::shared_ptr<Peer> peer = FindPeer(server);
  if (!peer || peer->idle_connections.empty()) return std::nullopt;
  for (const IdleList::iterator entry : peer->idle_connections) {
    if (entry->connection.port == server.port && now < entry->return_time + kPortAffinityTime) {
      return ExtractConnection(entry);
    }
  }
  return ExtractConnection(peer->idle_connections.back());
}

std::optional<RpcConnectionPool::Connection> RpcConnectionPool::TakeConnection(
    const Address& address, TimePoint now) {
  const Result<HostPort> server = ParseHostPort(address);
  while (server) {
    std::optional<Connection> connection = ExtractBestConnection(*server, now);
    if (!connection || !connection->stream->IsClosed()) return connection;
  }
  return std::nullopt;
}

bool RpcConnectionPool::CloseOldestConnection() {
  const std::scoped_lock lock(mutex_);
  if (idle_connections_.empty()) return false;
  ExtractConnection(idle_connections_.begin());
  return true;
}

void RpcConnectionPool::CloseIdleConnections(const Address& address) {
  while (TakeConnection(address, {})) {
  }
}

std::optional<RpcConnectionPool::RangeKey> RpcConnectionPool::CleanRanges(const RangeKey& key,
                                                                          TimePoint now) {
  const std::scoped_lock lock(mutex_);
  auto range = ranges_.lower_bound(key);
  for (size_t count = 0; range != ranges_.end(); ++count) {
    if (count >= kCleanupBatchSize) return range->first;
    const std::shared_ptr<Peer> peer = range->second.peer.lock();
    if (!peer) {
      range = ranges_.erase(range);
      continue;
    }
    if (range++->first.second != peer->ports.front()) continue;
    for (const IdleList::iterator entry : std::vector(peer->idle_connections)) {
      const Stream& stream = *entry->connection.stream;
      // `peer` itself is one of the references.
      const bool is_surplus = peer.use_count() > 2 && now >= entry->return_time + kSurplusTimeout;
      if (is_surplus || stream.IsClosed() || stream.GetUnreadInput().size > kMaxUnreadSize) {
        ExtractConnection(entry);
      }
    }
  }
  return std::nullopt;
}

Task<> RpcConnectionPool::RunCleanup(Clock& clock) {
  while (true) {
    co_await clock.Sleep(kSurplusTimeout / 2);
    for (std::optional<RangeKey> key = RangeKey(); key; key = CleanRanges(*key, clock.Now())) {
      co_await clock.Sleep(1ms);
    }
  }
}

}  // namespace tidepool
