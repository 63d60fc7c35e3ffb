#include "conversions.h"

#include <algorithm>
#include <format>

#include "blocking_call.h"

namespace tidepool {

std::chrono::nanoseconds ConvertSeconds(double seconds, std::string_view name) {
  constexpr double kMaxSeconds = 1e9;  // Deadlines in 64-bit nanoseconds do not overflow.
  if (!(seconds >= 0)) {
    RaiseError({.code = ErrorCode::kInvalidArgument,
                .message = std::format("{} must be at least 0 seconds, got {}", name, seconds)});
  }
  return std::chrono::duration_cast<std::chrono::nanoseconds>(
      std::chrono::duration<double>(std::min(seconds, kMaxSeconds)));
}

ReadOptions MakeReadOptions(std::optional<double> timeout) {
  if (!timeout) return {};
  return {.timeout = ConvertSeconds(*timeout, "timeout")};
}

}  // namespace tidepool
