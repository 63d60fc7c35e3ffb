#pragma once

#include <cstdint>
#include <tuple>

#include "base/time.h"

namespace tidepool {

// In decreasing order of urgency. Values are part of the wire protocol.
enum class FetchPriority : uint8_t { kDemand, kPrefetch, kBackground };

// Determines the position of a request in every queue on its route.
struct FetchOptions {
  FetchPriority priority = FetchPriority::kDemand;
  // When the bytes are needed; a time in the past means now. It is not a timeout.
  TimePoint deadline;
  // Queues are shared equally between jobs.
  uint64_t job_id = 0;

  [[nodiscard]] bool IsMoreUrgentThan(const FetchOptions& other) const {
    return std::tie(priority, deadline) < std::tie(other.priority, other.deadline);
  }
};

}  // namespace tidepool
