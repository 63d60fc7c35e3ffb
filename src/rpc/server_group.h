#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <ranges>
#include <vector>

namespace tidepool {

struct TransferredConnection;

// The RpcServers of one process that listen on different ports, each on its own thread. A client
// needs one connection for all of them, which moves to the server of the port that the client
// selects. Thread-safe. See journal/design/shared-connections.md.
class ServerGroup {
 public:
  // Is called on any thread, and must not block.
  using Receiver = std::function<void(std::shared_ptr<TransferredConnection>)>;

  void AddPort(uint16_t port, Receiver receiver) {
    const std::scoped_lock lock(mutex_);
    receivers_[port] = std::move(receiver);
  }

  // The port's receiver is not running when it returns.
  void RemovePort(uint16_t port) {
    const std::scoped_lock lock(mutex_);
    receivers_.erase(port);
  }

  // Returns the ports in ascending order.
  [[nodiscard]] std::vector<uint16_t> GetPorts() const {
    const std::scoped_lock lock(mutex_);
    return receivers_ | std::views::keys | std::ranges::to<std::vector>();
  }

  // Closes `connection` if no server has `port`.
  void TransferConnection(uint16_t port, std::shared_ptr<TransferredConnection> connection) const {
    const std::scoped_lock lock(mutex_);
    const auto receiver = receivers_.find(port);
    if (receiver != receivers_.end()) receiver->second(std::move(connection));
  }

 private:
  mutable std::mutex mutex_;
  std::map<uint16_t, Receiver> receivers_;
};

}  // namespace tidepool
