#pragma once

#include <bit>
#include <cstdint>

#include "base/checksum.h"
#include "rpc/message.h"

namespace tidepool {

enum class FrameType : uint8_t {
  // From the client.
  kRequest,
  kUpdate,  // With a payload, it is for ServerCall::ReceivePayload().
  kCancel,
  // From the server. The last three end the call.
  kReply,  // With a `call_id` of 0, it is a heartbeat.
  kLastReply,
  kEnd,
  kError,  // The header is the error message.
  // From the client, after a reply with kAcknowledgementRequested. `call_id` is the number of bytes
  // of the connection that the client has read or will discard.
  kAcknowledgement,
};

// The `code` of a reply whose payload the server sends, or would send, without a copy.
inline constexpr uint16_t kAcknowledgementRequested = 1;

inline constexpr uint8_t kProtocolVersion = 1;

// The first 24 bytes of a frame, little-endian. The message's header and payload follow.
struct FramePrefix {
  uint8_t version = kProtocolVersion;
  FrameType type = FrameType::kRequest;
  uint16_t code = 0;      // The Method of a request, or the ErrorCode of an error.
  uint32_t checksum = 0;  // Covers the prefix and the header. Payloads have block checksums.
  uint64_t call_id = 0;
  uint32_t header_size = 0;
  uint32_t payload_size = 0;
};
static_assert(sizeof(FramePrefix) == 24 && std::endian::native == std::endian::little);

struct Frame {
  FramePrefix prefix;
  Message message;
};

inline uint32_t ComputeFrameChecksum(FramePrefix prefix, ByteView header) {
  prefix.checksum = 0;
  return ComputeChecksum(header, ComputeChecksum(std::as_bytes(std::span(&prefix, 1))));
}

}  // namespace tidepool
