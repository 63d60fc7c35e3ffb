#pragma once

#include <algorithm>
#include <array>

#include "base/result.h"

namespace tidepool {

// Returns whether `error` shows that stored bytes are wrong, missing, truncated or replaced.
inline bool IsDamage(const Error& error) {
  constexpr std::array kCodes = {ErrorCode::kChecksumMismatch, ErrorCode::kMalformedData,
                                 ErrorCode::kNotFound, ErrorCode::kOutOfRange,
                                 ErrorCode::kConflict};
  return std::ranges::contains(kCodes, error.code);
}

}  // namespace tidepool
