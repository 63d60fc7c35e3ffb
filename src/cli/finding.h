#pragma once

#include <cstdint>
#include <format>
#include <string>
#include <utility>

namespace tidepool {

// A warning is a condition that may slow a job, or fail it later.
enum class Severity : uint8_t { kOk, kSkipped, kWarning, kFailure };

// The result of one check of `tidepool doctor`.
struct Finding {
  Severity severity = Severity::kOk;
  std::string message;
};

template <typename... Args>
Finding MakeFinding(Severity severity, std::format_string<Args...> format, Args&&... args) {
  return {severity, std::format(format, std::forward<Args>(args)...)};
}

}  // namespace tidepool
