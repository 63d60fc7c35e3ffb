#pragma once

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "io/clock.h"
#include "io/network.h"
#include "rpc/frame_reader.h"

namespace tidepool {

// The outgoing TCP connections of a process's RpcClients, which must have equal credentials.
//
// A connection without calls returns here, and any thread may take it for any port of the same
// ServerGroup. Two processes therefore need as many connections as they use at one time, whatever
// their thread counts. No payload crosses threads. Thread-safe. See
// journal/design/shared-connections.md.
class RpcConnectionPool {
 public:
  struct Peer;

  // What a connection keeps when it changes threads.
  struct Connection {
    std::shared_ptr<const void> registration;  // From RegisterConnection().
    std::unique_ptr<Stream> stream;
    std::unique_ptr<FrameReader> reader;
    std::shared_ptr<Peer> peer;  // Null unless the server has listed its ports.
    uint16_t port = 0;           // The selected one.
    bool sends_unencrypted_payloads = false;
  };

  // With so few peers, each thread keeps its connections, which it then never waits for.
  static constexpr size_t kMaxUnsharedPeerCount = 16;
  // A peer's further connections are closed after this time without calls.
  static constexpr Duration kSurplusTimeout = 10s;

  // `host_name` and the time identify the process to servers. `max_connection_count` is that of the
  // clients' options.
  RpcConnectionPool(Clock& clock, std::string_view host_name, size_t thread_count,
                    size_t max_connection_count);

  // Counts a connection, from its first attempt until the result is destroyed.
  [[nodiscard]] std::shared_ptr<const void> RegisterConnection() const { return registration_; }
  [[nodiscard]] size_t GetConnectionCount() const { return registration_.use_count() - 1; }
  // Returns whether threads return their idle connections.
  [[nodiscard]] bool IsSharing() const {
    return std::cmp_greater(peer_registration_.use_count() - 1, kMaxUnsharedPeerCount) ||
           GetConnectionCount() > max_unshared_count_;
  }

  // Records that `connection`, which was opened to `address`, reaches all of the ascending `ports`.
  void SetPorts(Connection& connection, const Address& address, std::vector<uint16_t> ports);
  // Returns whether a connection that reaches `address` is idle, or will return here when it is.
  [[nodiscard]] bool HasConnection(const Address& address) const;

  // Takes a detached `connection` that has a peer.
  void ReturnConnection(Connection connection, TimePoint now);
  // Returns an idle connection that reaches `address`, and is not known to be closed.
  std::optional<Connection> TakeConnection(const Address& address, TimePoint now);

  // Closes the least recently used idle connection, and returns false if there is none.
  bool CloseOldestConnection();
  void CloseIdleConnections(const Address& address);
  // Keeps closing the idle connections that are surplus or broken. One thread must run it.
  Task<> RunCleanup(Clock& clock);

  // A connection can still receive replies to the cancelled calls of another thread, so all threads
  // draw their ids here.
  uint64_t GenerateCallId() { return next_call_id_.fetch_add(1, std::memory_order_relaxed); }

  [[nodiscard]] uint64_t client_id() const { return client_id_; }
  [[nodiscard]] size_t thread_count() const { return thread_count_; }

 private:
  struct IdleConnection {
    Connection connection;
    TimePoint return_time;
  };
  using IdleList = std::list<IdleConnection>;

  struct PortRange {
    uint16_t last_port = 0;
    std::weak_ptr<Peer> peer;
  };
  using RangeKey = std::pair<std::string, uint16_t>;  // The host and the first port.

  // These require `mutex_`.
  [[nodiscard]] std::shared_ptr<Peer> FindPeer(const HostPort& server) const;
  Connection ExtractConnection(IdleList::iterator entry);

  std::optional<Connection> ExtractBestConnection(const HostPort& server, TimePoint now);
  // Cleans a batch of ranges from `key` on, and returns the key after them.
  std::optional<RangeKey> CleanRanges(const RangeKey& key, TimePoint now);

  uint64_t client_id_;
  size_t thread_count_;
  size_t max_unshared_count_;
  std::shared_ptr<const void> registration_ = std::make_shared<char>();
  std::shared_ptr<const void> peer_registration_ =
      std::make_shared<char>();  // Each Peer has a copy.
  std::atomic<uint64_t> next_call_id_ = 1;
  mutable std::mutex mutex_;  // Guards the members below, and Peer::idle_connections.
  std::map<RangeKey, PortRange> ranges_;
  IdleList idle_connections_;  // In the order of their return.
};

}  // namespace tidepool
