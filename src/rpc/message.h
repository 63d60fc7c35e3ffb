#pragma once

#include <cstddef>

#include "base/buffer.h"

namespace tidepool {

inline constexpr size_t kMaxMessageHeaderSize = size_t{16} << 20;
inline constexpr size_t kMaxMessagePayloadSize = size_t{8} << 20;

// The unit of an RPC. The transport sends both parts without copying them.
struct Message {
  Buffer header;   // A serialized request or reply. It is 8-byte aligned when received.
  Buffer payload;  // Optional bulk data.
};

}  // namespace tidepool
