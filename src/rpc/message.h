#pragma once

#include <cstddef>

#include "base/buffer.h"
#include "base/result.h"

namespace tidepool {

inline constexpr size_t kMaxMessageHeaderSize = size_t{16} << 20;
inline constexpr size_t kMaxMessagePayloadSize = size_t{8} << 20;
// The header of a unary reply may span frames. Each but the last has kMaxMessageHeaderSize bytes.
inline constexpr size_t kMaxUnaryReplyHeaderSize = size_t{256} << 20;

// The unit of an RPC. The transport sends both parts without copying them.
struct Message {
  Buffer header;   // A serialized request or reply. It is 8-byte aligned when received.
  Buffer payload;  // Optional bulk data.

  [[nodiscard]] size_t size() const { return header.size() + payload.size(); }
};

inline Status CheckUnaryReplySize(size_t header_size) {
  if (header_size <= kMaxUnaryReplyHeaderSize) return {};
  return MakeError(ErrorCode::kInvalidArgument, "a reply of {} bytes exceeds the limit of {}",
                   header_size, kMaxUnaryReplyHeaderSize);
}

inline Status CheckMessageSize(size_t header_size, size_t payload_size) {
  if (header_size <= kMaxMessageHeaderSize && payload_size <= kMaxMessagePayloadSize) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "message with {} header bytes and {} payload bytes exceeds the limits {} and {}",
                   header_size, payload_size, kMaxMessageHeaderSize, kMaxMessagePayloadSize);
}

}  // namespace tidepool
