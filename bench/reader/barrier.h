#pragma once

#include <cstdint>
#include <string>

#include "reader/blocking_socket.h"

namespace tidepool::bench {

// Independent sequences of barriers within one job.
enum class BarrierChannel : uint8_t { kSteps, kPublish };

// Serves barriers among `host_count` hosts, and returns when all of them have disconnected from
// BarrierChannel::kSteps. A host that disconnects no longer takes part in its channel.
void RunBarrierServer(const std::string& address, uint64_t host_count);

// One host's connection to one channel. Not thread-safe.
class Barrier {
 public:
  Barrier(const std::string& address, BarrierChannel channel);

  // Blocks until every host has arrived, and returns the largest `value` among them.
  [[nodiscard]] int64_t ReduceMaximum(int64_t value) const;

  void WaitForAllHosts() const { static_cast<void>(ReduceMaximum(0)); }

 private:
  BlockingSocket connection_;
};

}  // namespace tidepool::bench
