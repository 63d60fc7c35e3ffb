#pragma once

#include <compare>
#include <cstdint>

namespace tidepool {

// Announced blocks come last for flash, since most of them are dropped after one read.
enum class RetentionPool : uint8_t { kAnnounced, kPolicy, kCheckpoint, kMetadata };

// It is highest for the chunks that most deserve to survive a restart.
struct RetentionPriority {
  RetentionPool pool = RetentionPool::kAnnounced;
  uint64_t rank = 0;

  auto operator<=>(const RetentionPriority&) const = default;
};

}  // namespace tidepool
