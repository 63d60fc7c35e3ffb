#pragma once

#include <map>

#include "base/metrics.h"
#include "base/task_group.h"
#include "read/protocol.h"
#include "rpc/rpc_client.h"

namespace tidepool {

// A node that is silent for this long has failed.
inline constexpr Duration kFailoverDelay = 3 * kStatusInterval;

// The nodes that this engine skips. A suspected node is probed until it answers. If it is suspected
// again before it completes a request, it is skipped for exponentially longer.
class PeerHealth {
 public:
  PeerHealth(Clock& clock, RpcClient& rpc, Gauge& suspected_count, double& budget_bytes)
      : clock_(clock), rpc_(rpc), suspected_count_(suspected_count), budget_bytes_(budget_bytes) {}

  // The node has been silent for `stall`. If it has failed, `hedged_bytes` return to
  // `budget_bytes`, because a failover would have sent them too.
  void Suspect(const Address& address, Duration stall = kFailoverDelay, uint64_t hedged_bytes = 0);
  void RecordSuccess(const Address& address);
  [[nodiscard]] bool IsSuspected(const Address& address) const;
  // Returns the longest recent stall of the node that was not a failure.
  [[nodiscard]] Duration GetRecentStall(const Address& address) const;

 private:
  struct PeerState {
    bool is_suspected = false;
    Duration backoff{};
    Duration stall{};
    TimePoint stall_expiry_time;
    uint64_t hedged_bytes = 0;
  };

  Task<> ProbeUntilHealthy(Address address, PeerState& state, TimePoint stall_start_time);

  Clock& clock_;
  RpcClient& rpc_;
  Gauge& suspected_count_;
  double& budget_bytes_;
  std::map<Address, PeerState> peers_;
  TaskGroup probes_;
};

}  // namespace tidepool
