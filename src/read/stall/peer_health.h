#pragma once

#include <map>

#include "base/metrics.h"
#include "base/task_group.h"
#include "io/address.h"
#include "io/clock.h"
#include "rpc/rpc_client.h"

namespace tidepool {

// The nodes that this engine skips. A suspected node is probed until it answers. A node that is
// suspected again before it completes a request, as a trickling or flapping one is, waits
// exponentially longer for its probe.
class PeerHealth {
 public:
  PeerHealth(Clock& clock, RpcClient& rpc, Gauge& suspected_count)
      : clock_(clock), rpc_(rpc), suspected_count_(suspected_count) {}

  void Suspect(const Address& address);
  void RecordSuccess(const Address& address);
  [[nodiscard]] bool IsSuspected(const Address& address) const;

 private:
  struct PeerState {
    bool is_suspected = false;
    Duration probe_delay{};
  };

  Task<> ProbeUntilHealthy(Address address, PeerState& state);

  Clock& clock_;
  RpcClient& rpc_;
  Gauge& suspected_count_;
  std::map<Address, PeerState> peers_;
  TaskGroup probes_;
};

}  // namespace tidepool
