#pragma once

#include <array>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/metrics.h"
#include "base/time.h"
#include "read/delay_buffer.h"
#include "read/tier.h"

namespace tidepool {

// How often a client reports, if it has recorded anything.
inline constexpr Duration kClientReportInterval = 3s;

// Summarizes the recent reads of a node or a client in bounded memory. Thread-safe, so the shards
// of a node share one instance.
class ActivityRecorder {
 public:
  // `source_bytes` counts what the process receives from the source, and must outlive this object.
  explicit ActivityRecorder(const Counter* source_bytes = nullptr) : source_bytes_(source_bytes) {}

  // Records a finished demand read. `server` is the next hop's member name, or empty.
  void RecordRead(TimePoint now, Tier tier, std::string_view server, uint64_t byte_count,
                  Duration latency);

  // Records bytes that clients copied from shared memory, without waiting for the node.
  void RecordLocalHits(TimePoint now, uint64_t byte_count);

  // Records the first read of bytes that were loaded from `tier` before it needed them.
  void RecordPrefetch(TimePoint now, Tier tier, uint64_t byte_count);

  // Records that `peer` has made no progress for `duration`. With `is_silent`, it has sent nothing.
  void RecordStall(TimePoint now, std::string_view peer, Duration duration, bool is_silent = true);

  // Counts a source read as queued until the result is destroyed, which must precede this object's
  // destruction.
  [[nodiscard]] std::shared_ptr<void> TrackSourceRead(TimePoint now);

  // Increases with each recorded read, prefetch or stall, and with the end of each source read.
  [[nodiscard]] uint64_t GetChangeCount() const { return change_count_.value(); }
  [[nodiscard]] bool HasSourceReads();

  // Returns a serialized wire::Activity.
  [[nodiscard]] std::string Serialize(TimePoint now);

  // The late reads and stalls since the last report to `tidepool stalls`.
  DelayBuffer& delays() { return delays_; }

 private:
  struct Delay {
    Tier tier = Tier::kPeer;
    std::string server;
    Duration duration{};
    TimePoint end_time;
  };

  struct Interval {
    TimePoint start_time;
    std::array<uint64_t, kTiers.size()> tier_bytes{};
    std::array<uint64_t, kTiers.size()> prefetched_bytes{};
    uint64_t source_bytes = 0;
    std::array<Duration, kTiers.size()> tier_wait{};
    LatencyHistogram latency;
    Delay slowest_read;
    std::vector<Delay> stalls;
  };

  // Keeps the longest stall of each peer in `stalls`, longest first and limited in number.
  static void MergeStall(std::vector<Delay>& stalls, Delay stall);

  // Drops expired intervals and returns the one that contains `now`. Requires `mutex_`.
  Interval& AdvanceIntervals(TimePoint now);

  const Counter* source_bytes_;
  Counter change_count_;
  DelayBuffer delays_;
  std::mutex mutex_;
  uint64_t recorded_source_bytes_ = 0;
  std::list<Interval> intervals_;            // Oldest first.
  std::list<TimePoint> source_read_starts_;  // Oldest first.
};

}  // namespace tidepool
