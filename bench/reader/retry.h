#pragma once

#include <chrono>
#include <format>
#include <stdexcept>
#include <string_view>
#include <thread>
#include <utility>

#include "tidepool/error.h"

namespace tidepool::bench {

inline constexpr std::chrono::milliseconds kRefusalRetryDelay{500};

// Returns the value of `result`, or throws an exception that names `operation`.
template <typename T>
T GetValueOrThrow(std::string_view operation, Result<T> result) {
  if (!result) throw std::runtime_error(std::format("{}: {}", operation, result.error().message));
  return std::move(result).value();
}

// Calls `function` until it succeeds. Throws on an error that is not retryable.
template <typename Function>
auto RetryRefusals(std::string_view operation, Function function) {
  while (true) {
    auto result = function();
    if (result || !result.error().IsRetryable()) {
      return GetValueOrThrow(operation, std::move(result));
    }
    std::this_thread::sleep_for(kRefusalRetryDelay);
  }
}

}  // namespace tidepool::bench
