#pragma once

#include <array>
#include <cstdint>
#include <deque>

#include "base/time.h"
#include "read/read_config.h"
#include "read/router.h"

namespace tidepool {

inline constexpr Duration kMinHedgeDelay = 20ms;

// Decides when a stalled request is hedged or failed over, and keeps the hedge budget. Latencies
// are pooled by tier, because a host rarely meets one peer twice. It performs no I/O.
class HedgePolicy {
 public:
  HedgePolicy(HedgingMode mode, double budget_fraction);

  // Records the time to a request's first reply or, in HedgingMode::kPercentile, to its last.
  void RecordLatency(HopKind kind, Duration latency, TimePoint now);

  // Both return a length of stall. A hedge needs budget, and a failover does not. A hedge waits
  // longer while this host's link is shared by a large `download_backlog`.
  [[nodiscard]] Duration GetHedgeDelay(HopKind kind, uint64_t download_backlog = 0) const;
  [[nodiscard]] Duration GetFailoverDelay(HopKind kind) const;

  // Adds the budget fraction of `requested_bytes` to the budget.
  void EarnBudget(uint64_t requested_bytes);
  bool TrySpendBudget(uint64_t hedged_bytes);

 private:
  struct Sample {
    TimePoint time;
    Duration latency;
  };
  struct LatencyWindow {
    std::deque<Sample> samples;
    size_t new_sample_count = 0;  // Since `quantile` was computed.
    Duration quantile = 50ms;
  };

  HedgingMode mode_;
  double budget_fraction_;
  double budget_bytes_;
  std::array<LatencyWindow, 3> windows_;  // The host's node, peers and regional nodes.
};

// Returns how long a fetch whose route starts with `kind` may go without progress before it asks
// the source. Nodes nearer the source time out first, so that their waiters need not.
Duration GetProgressTimeout(HopKind kind);

}  // namespace tidepool
