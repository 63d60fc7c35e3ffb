#pragma once

#include <array>
#include <cstdint>
#include <deque>

#include "base/time.h"
#include "read/read_config.h"
#include "read/routing/router.h"

namespace tidepool {

inline constexpr Duration kMinHedgeDelay = 10ms;
inline constexpr Duration kMinFailoverDelay = 300ms;

// Returns the time without progress after which a bulk transfer reads the source. It grows with
// Hop::source_distance, so the first waiter to reach the source reports progress to those behind it
// before they time out, and the last one still meets the 1 s bound.
constexpr Duration GetProgressTimeout(double source_distance) {
  return 560ms + std::chrono::duration_cast<Duration>(source_distance * 400ms);
}

// Requests whose latencies are pooled, because a host rarely meets one peer twice.
enum class LatencyClass : uint8_t { kHostNode, kPeer, kRegional, kFirstContact };

// What a fetch knows about its attempts on nodes.
struct FetchProgress {
  LatencyClass latest_class = LatencyClass::kPeer;
  bool is_latest_suspected = false;
  TimePoint start_time;
  TimePoint stall_start_time;  // Since when every node has owed a reply.
  TimePoint queue_start_time;  // Since when the blocks have waited only for the network.
  TimePoint progress_time;
  Duration progress_timeout{};
  // At the measured rate, the time for the engine's unfinished requests, and for the bytes that it
  // has received since `queue_start_time`.
  Duration backlog_time{};
  Duration received_time{};
  bool is_hot = false;   // Many hosts are reading the version at once.
  bool is_bulk = false;  // The engine's fetches have filled much of a read window.
};

struct StallDeadlines {
  TimePoint lateness;  // From then on, the server is sending far below this host's rate.
  TimePoint hedge;     // Try the next hop if the budget allows.
  TimePoint failover;  // Try the next hop.
  TimePoint source;    // Try the source.
  // What `hedge` becomes if the host's other downloads end.
  TimePoint earliest_hedge;

  // Returns when to evaluate the deadlines again, if no attempt starts at `now`.
  [[nodiscard]] TimePoint GetNextCheckTime(TimePoint now) const;
};

// Decides when a stalled request is hedged or failed over, and keeps the hedge budget. It performs
// no I/O.
class HedgePolicy {
 public:
  HedgePolicy(HedgingMode mode, double budget_fraction);

  // Records the time to a request's first reply.
  void RecordLatency(LatencyClass latency_class, Duration latency, TimePoint now);
  // Records how long a request that lost to a hedge had waited. Without such samples the latencies
  // would hide a common long tail. A node counts once, so a paused one cannot delay its own hedges.
  void RecordStall(LatencyClass latency_class, const Hop& hop, Duration stall, TimePoint now);
  // Records that a stalled node stayed silent until a failover was due. The hedge then added no
  // load, and the stall was no latency, so both are removed from the accounts.
  void RecordFailure(LatencyClass latency_class, const Hop& hop, uint64_t hedged_bytes);

  [[nodiscard]] StallDeadlines GetDeadlines(const FetchProgress& fetch) const;
  // Returns how long queues in the network may delay a status.
  [[nodiscard]] Duration GetMaxStatusDelay() const;

  // Adds the budget fraction of `requested_bytes` to the budget.
  void EarnBudget(uint64_t requested_bytes);
  bool TrySpendBudget(uint64_t hedged_bytes);
  void RefundBudget(uint64_t hedged_bytes) { budget_bytes_ += static_cast<double>(hedged_bytes); }

 private:
  struct Sample {
    TimePoint time;
    Duration latency;
    std::string stalled_node;  // Empty if the node replied.
  };
  struct LatencyWindow {
    std::deque<Sample> samples;
    size_t new_sample_count = 0;  // Since `quantile` was computed.
    Duration quantile = 50ms;
  };

  [[nodiscard]] Duration GetQuantile(LatencyClass latency_class) const;
  void AddSample(LatencyClass latency_class, Sample sample);
  static void UpdateQuantile(LatencyWindow& window);
  void RemoveStall(LatencyClass latency_class, const Hop& hop);

  HedgingMode mode_;
  double budget_fraction_;
  double budget_bytes_;
  std::array<LatencyWindow, 4> windows_;  // By LatencyClass.
};

}  // namespace tidepool
