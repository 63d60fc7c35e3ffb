// Helpers for tests and benchmarks that write and read objects.
#pragma once

#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "base/result.h"

namespace tidepool {

// Returns `size` pseudorandom bytes that depend only on `seed`.
inline std::string GenerateContent(size_t size, uint64_t seed) {
  std::vector<uint64_t> words((size / sizeof(uint64_t)) + 1);
  for (size_t index = 0; index < words.size(); ++index)
    words[index] = MixBits(MixBits(seed) + index);
  return std::string(AsString(std::as_bytes(std::span(words)).first(size)));
}

// Returns the value of `result`, or throws its message.
template <typename T>
T Unwrap(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

}  // namespace tidepool
