#pragma once

#include <cstdint>
#include <expected>
#include <string>
#include <string_view>

namespace tidepool {

// Values are part of the wire protocol: append new codes and never renumber.
enum class ErrorCode : uint8_t {
  kInternal = 0,
  kInvalidArgument = 1,
  kNotFound = 2,
  kAlreadyExists = 3,
  kOutOfRange = 4,
  kPermissionDenied = 5,
  kChecksumMismatch = 6,  // The bytes differ from the published ones.
  kMalformedData = 7,     // A message or stored structure cannot be parsed.
  kConflict = 8,          // A precondition failed, such as a draft that was fenced.
  kCancelled = 9,
  kIoError = 10,
  kUnavailable = 11,       // Retryable: a service is unreachable.
  kDeadlineExceeded = 12,  // Retryable: the operation may or may not have taken effect.
  kOverloaded = 13,        // Retryable: refused by backpressure.
  kStorageFull = 14,       // Retryable: no space is left.
};

// Returns the snake_case name of `code`, such as "not_found".
std::string_view GetErrorCodeName(ErrorCode code);

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  std::string message;

  // Returns whether the same request may succeed later.
  [[nodiscard]] bool IsRetryable() const;
};

template <typename T>
using Result = std::expected<T, Error>;
using Status = Result<void>;

}  // namespace tidepool
