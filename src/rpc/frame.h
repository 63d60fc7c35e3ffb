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
  // From a client without calls, after the server's greeting has listed ports. The server on port
  // `call_id` handles all further frames.
  kSelectPort,
};

// A client may start with a greeting: a kAcknowledgement of no bytes, whose `code` has these bits
// and whose header is a uint64_t that identifies the client's process. The server may answer with a
// heartbeat whose `code` has the bits that it accepts. Earlier releases ignore both.
enum GreetingFlag : uint8_t {
  // The client can send kSelectPort. The answer's header has the server's ports, as uint16_t.
  kSelectsPorts = 1,
  // The client's threads share the connection, so even a single port is worth an answer.
  kSharesBetweenThreads = 2,
  // The sender of the greeting consents to frames with kUnencryptedPayload in both directions.
  kAllowsUnencryptedPayloads = 4,
};

// The `code` of a reply whose payload the server sends, or would send, without a copy.
inline constexpr uint16_t kAcknowledgementRequested = 1;

// A bit of any frame's `code`: its payload follows its TLS records instead of being in them.
inline constexpr uint16_t kUnencryptedPayload = 0x8000;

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
