#pragma once

#include "io/clock.h"
#include "io/network.h"
#include "rpc/connection_progress.h"
#include "rpc/frame.h"

namespace tidepool {

// Parses frames from an untrusted stream. After an error the stream can only be closed.
class FrameReader {
 public:
  FrameReader(Stream& stream, Clock& clock) : stream_(&stream), clock_(&clock) {}

  // Continues on the thread of `clock`, to which the stream has moved.
  void SetClock(Clock& clock) { clock_ = &clock; }

  // Discards what is left of the previous payload, then reads a frame up to its payload.
  Task<Result<Frame>> ReadHeader();
  // Reads the current frame's payload into `payload`, which has its exact size. It may be
  // cancelled, after which ReadHeader() continues with the next frame.
  Task<Status> ReadPayload(MutableByteView payload) { return ReadBytes(payload); }

  // Includes the bytes that the stream has accumulated for the current read.
  ConnectionProgress SampleProgress();

  // The stream position at which the current frame ends.
  [[nodiscard]] uint64_t frame_end() const { return frame_end_; }
  [[nodiscard]] uint64_t received_bytes() const { return received_bytes_; }
  // Returns whether no byte of a frame has been consumed without the rest. A pending ReadHeader()
  // may then be cancelled.
  [[nodiscard]] bool IsBetweenFrames() const { return GetPosition() == frame_end_; }

 private:
  static constexpr size_t kBufferSize = 4096;

  Task<Status> ReadBytes(MutableByteView output);
  // Reads into `output` if `bypasses_buffer`, and otherwise into `buffer_`.
  Task<Result<size_t>> ReadStream(MutableByteView output, bool bypasses_buffer);
  [[nodiscard]] bool IsInUnencryptedPayload() const {
    return is_payload_unencrypted_ && GetPosition() < frame_end_;
  }
  Task<Status> SkipPayload();
  // Accounts for the time since the previous call.
  void RecordPayloadWait(TimePoint now, bool is_waiting);
  void SampleLink(TimePoint now);
  [[nodiscard]] uint64_t GetPosition() const { return received_bytes_ - buffered_.size(); }

  Stream* stream_;
  Clock* clock_;
  Buffer buffer_ = Buffer::Allocate(kBufferSize);
  ByteView buffered_;  // The unparsed part of `buffer_`.
  uint64_t received_bytes_ = 0;
  uint64_t frame_end_ = 0;
  bool is_payload_unencrypted_ = false;
  ConnectionProgress progress_{.is_connected = true};
  TimePoint next_sample_time_ = kNoDeadline;  // Set during Stream::ReadExpected().
  TimePoint payload_wait_start_ = kNoDeadline;
  struct LinkSample {
    TimePoint start_time;
    uint64_t start_bytes = 0;
    Duration payload_wait{};
  } link_sample_{clock_->Now()};
};

}  // namespace tidepool
