#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace tidepool {

inline constexpr const char* kRangeHelp =
    "Bytes A to B inclusive, as in HTTP; 'A-' reads to the end and '-N' the last N bytes";

struct ObjectRange {
  uint64_t offset = 0;
  uint64_t length = 0;

  bool operator==(const ObjectRange&) const = default;
};

// Resolves the value of --range against an object. Each bound is a size, such as 4096 or 1MiB, and
// empty text selects the whole object. Unlike in HTTP, a range is never truncated to fit.
Result<ObjectRange> ResolveRangeArgument(std::string_view text, uint64_t object_size);

}  // namespace tidepool
