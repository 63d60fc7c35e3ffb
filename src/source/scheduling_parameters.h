#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "source/demand.h"

namespace tidepool {

// Most urgent first. Values are part of the wire protocol.
enum class Priority : uint8_t { kDemand, kPrefetch, kPublish };

// A later `SchedulingParameters::needed_at` counts as this far ahead, so that no request waits
// without bound.
inline constexpr Duration kMaxLeadTime = 60s;

// A request that is needed later than this from now is early, and uses only spare capacity.
inline constexpr Duration kDueLeadTime = 1s;

// What a queue needs to order a request.
struct SchedulingParameters {
  Priority priority = Priority::kDemand;
  uint64_t job_id = 0;  // Queues share their capacity equally between jobs.
  // When the result is needed, which orders the requests of a job also if it is in the past. The
  // default value leaves the deadline to `priority`.
  TimePoint needed_at;
  // A queue admits consecutive requests with one nonzero id together, so that the chunks of a
  // stripe reach the source as one request. It is not sent to other processes.
  uint64_t batch_id = 0;
  // Nothing waits for a part of the read, so another thread may receive it. It is not sent either.
  bool is_bulk = false;

  // Without `needed_at`, prefetches and publishes yield to demand reads but never starve.
  [[nodiscard]] TimePoint GetDeadline(TimePoint now) const {
    if (needed_at != TimePoint()) return std::min(needed_at, now + kMaxLeadTime);
    if (priority == Priority::kDemand) return now;
    return now + (priority == Priority::kPrefetch ? 1s : 5s);
  }

  [[nodiscard]] bool IsEarly(TimePoint now) const { return needed_at > now + kDueLeadTime; }

  // Makes the request a demand read that is due at `deadline`, unless it was due earlier.
  void RaiseToDemand(TimePoint deadline) {
    priority = Priority::kDemand;
    needed_at = needed_at == TimePoint() ? deadline : std::min(needed_at, deadline);
  }
};

}  // namespace tidepool
