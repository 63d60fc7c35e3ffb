#pragma once

#include <list>

#include "io/clock.h"
#include "io/network.h"
#include "rpc/frame_writer.h"
#include "rpc/zero_copy_memory.h"

namespace tidepool {

// Writes the frames of one accepted stream, and measures its rate. Internal to src/rpc.
//
// The kernel refers to the pages of a zero-copy payload until the client has read them, which on
// one machine is later than TCP's acknowledgement. The payload's Buffer is therefore kept until the
// client acknowledges it.
class ReplySender {
 public:
  // All connections of a server share `unacknowledged_bytes`.
  ReplySender(Clock& clock, Stream& stream, const ZeroCopyMemory& memory,
              uint64_t& unacknowledged_bytes);
  ReplySender(ReplySender&&) = delete;
  ~ReplySender();

  // Returns whether the frame of `payload` must have the code kAcknowledgementRequested.
  [[nodiscard]] bool IsZeroCopyCandidate(const Buffer& payload) const;
  Task<Status> WriteBatch(const FrameBatch& batch);
  // Releases the payloads that end at or before stream position `position`.
  void HandleAcknowledgement(uint64_t position);

  // See ServerCall::GetPreferredPayloadSize().
  [[nodiscard]] size_t preferred_payload_size() const { return preferred_payload_size_; }

 private:
  struct UnacknowledgedPayload {
    uint64_t end_position = 0;
    Buffer payload;
  };

  [[nodiscard]] uint64_t GetMappingOffset(const Buffer& payload) const;
  Task<Status> StartWrite(const FrameBatch& batch);
  void RecordWriteTime(size_t size, Duration elapsed);

  Clock& clock_;
  Stream& stream_;
  const ZeroCopyMemory& memory_;
  uint64_t& unacknowledged_bytes_;
  // Payloads are copied until the first acknowledgement shows that the client sends them.
  bool client_acknowledges_ = false;
  uint64_t position_ = 0;
  std::list<UnacknowledgedPayload> unacknowledged_payloads_;
  size_t preferred_payload_size_;
};

}  // namespace tidepool
