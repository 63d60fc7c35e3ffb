#pragma once

#include <cstdint>

#include "base/time.h"

namespace tidepool {

// Most urgent first. Values are part of the wire protocol.
enum class Priority : uint8_t { kDemand, kPrefetch, kPublish };

// A later `Urgency::needed_at` counts as this far ahead, so that no request waits without bound.
inline constexpr Duration kMaxLeadTime = 60s;

// What a queue needs to order a request.
struct Urgency {
  Priority priority = Priority::kDemand;
  uint64_t job_id = 0;  // Queues share their capacity equally between jobs.
  TimePoint needed_at;  // When the result is needed. A time in the past means now.
  // A queue admits consecutive requests with one nonzero id together, so that the chunks of a
  // stripe reach the source as one request. It is not sent to other processes.
  uint64_t batch_id = 0;
};

}  // namespace tidepool
