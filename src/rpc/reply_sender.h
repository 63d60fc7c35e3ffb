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
  // What remains valid when another server continues the stream.
  struct State {
    // Payloads are copied until the first acknowledgement shows that the client sends them.
    bool client_acknowledges = false;
    bool sends_unencrypted_payloads = false;
    uint64_t position = 0;
    size_t preferred_payload_size = 0;  // 0 before the first measurement.
  };

  // All connections of a server share `unacknowledged_bytes`.
  ReplySender(Clock& clock, Stream& stream, const ZeroCopyMemory& memory,
              uint64_t& unacknowledged_bytes, State state);
  ReplySender(ReplySender&&) = delete;
  ~ReplySender();

  // Returns whether the frame of `payload` must have the code kAcknowledgementRequested.
  [[nodiscard]] bool IsZeroCopyCandidate(const Buffer& payload) const;
  Task<Status> WriteBatch(const FrameBatch& batch);
  // Releases the payloads that end at or before stream position `position`.
  void HandleAcknowledgement(uint64_t position);

  void AllowUnencryptedPayloads() { state_.sends_unencrypted_payloads = true; }

  // See ServerCall::GetPreferredPayloadSize().
  [[nodiscard]] size_t GetPreferredPayloadSize() const;
  [[nodiscard]] const State& state() const { return state_; }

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
  State state_;
  std::list<UnacknowledgedPayload> unacknowledged_payloads_;
};

}  // namespace tidepool
