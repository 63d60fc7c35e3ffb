#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "read/delay_buffer.h"
#include "tidepool/stalls.h"

namespace tidepool {

struct Explanation {
  StallCause cause = StallCause::kTransfer;
  std::string server;
  Duration duration{};  // The part of the wait that it covers.
};

// Explains a job's wait by the late fetches and silences that any host has recently reported. It
// follows a late fetch from node to node, to the last hop that was late for most of the time.
class CauseFinder {
 public:
  static constexpr size_t kMaxHostCount = 65536;
  static constexpr size_t kMaxDelaysPerHost = 32;

  void AddDelay(TimedDelay delay);
  void RemoveDelaysBefore(TimePoint time);
  [[nodiscard]] Explanation ExplainWait(const TimedDelay& wait) const;

 private:
  void StoreDelay(const std::string& host, TimedDelay delay);
  // Returns the delay of `host` that `is_selected` and that overlaps most with `wait`, or null.
  [[nodiscard]] const TimedDelay* FindDelay(const std::string& host, const TimedDelay& wait,
                                            auto is_selected) const;
  [[nodiscard]] Explanation ExplainAtHost(const std::string& host, const TimedDelay& wait,
                                          int remaining_hop_count) const;
  // Follows the hop waits that cover at least half of `wait` to their last hop.
  [[nodiscard]] Explanation ExplainByHopWaits(const TimedDelay& wait) const;

  // A silence is stored for its reporter and for its server. Source queues have the empty name.
  std::unordered_map<std::string, std::vector<TimedDelay>> delays_by_host_;
};

}  // namespace tidepool
