#pragma once

#include "base/metrics.h"
#include "tidepool/version.h"

namespace tidepool {

// The Progress of a task on the event loop, which the blocked caller's thread reads.
struct ProgressCounters {
  Counter object_count;
  Counter byte_count;
  Counter total_object_count;
  Counter total_byte_count;

  void AddToTotals(uint64_t object_size) {
    total_object_count.Add();
    total_byte_count.Add(object_size);
  }

  [[nodiscard]] Progress GetSnapshot() const {
    return {.object_count = object_count.value(),
            .byte_count = byte_count.value(),
            .total_object_count = total_object_count.value(),
            .total_byte_count = total_byte_count.value()};
  }
};

}  // namespace tidepool
