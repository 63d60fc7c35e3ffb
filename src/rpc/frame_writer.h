#pragma once

#include <functional>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/sync.h"
#include "base/task.h"
#include "base/time.h"
#include "io/network.h"
#include "rpc/frame.h"

namespace tidepool {

// Frames that are written together. Only the last one can have a payload of 128 KiB or more.
struct FrameBatch {
  [[nodiscard]] bool HasUnencryptedPayload() const {
    return (frames.back().prefix.code & kUnencryptedPayload) != 0;
  }
  [[nodiscard]] std::span<const ByteView> GetPartsBeforeLastPayload() const {
    return std::span(parts).first(parts.size() - 1);
  }
  Task<Status> WriteTo(Stream& stream) const {
    return HasUnencryptedPayload()
               ? stream.WriteUnencrypted(GetPartsBeforeLastPayload(), parts.back())
               : stream.WriteParts(parts);
  }

  std::vector<Frame> frames;
  std::vector<ByteView> parts;  // The prefix, header and payload of each frame.
  size_t size = 0;
};

// The send queue of one connection. Frames leave in order of deadline, then of arrival, and small
// frames share a system call.
class FrameWriter {
 public:
  using Ticket = std::pair<TimePoint, uint64_t>;

  // The deadline of frames that must not wait behind bulk data.
  static constexpr TimePoint kUrgent = TimePoint::min();

  // Queues `frame`, whose size and checksum fields are filled in here.
  Ticket Enqueue(Frame frame, TimePoint deadline);
  // Queues `frame` before all others. It may be called once.
  void Prepend(Frame frame);
  // Queues `frame` and waits until it is written. Cancellation withdraws it if it is still queued.
  Task<> Send(Frame frame, TimePoint deadline);
  // Withdraws a frame. Returns false if it has already left the queue.
  bool Remove(const Ticket& ticket) { return queue_.erase(ticket) > 0; }

  // Passes queued frames to `write_batch` until it fails, and returns that error.
  Task<Error> WriteFrames(std::function<Task<Status>(const FrameBatch&)> write_batch);

  // Withdraws every queued frame, and waits until the current batch is written.
  Task<> DiscardQueuedFrames();

  // Later payloads of 128 KiB or more then bypass TLS. It needs the consent of both ends.
  void set_sends_unencrypted_payloads(bool sends) { sends_unencrypted_payloads_ = sends; }

  [[nodiscard]] size_t queued_count() const { return queue_.size(); }
  [[nodiscard]] bool is_writing() const { return is_writing_; }

 private:
  struct Entry {
    Frame frame;
    std::shared_ptr<Signal> written;
  };
  using Queue = std::map<Ticket, Entry>;

  Queue::iterator AddEntry(Frame frame, Ticket ticket);

  Queue queue_;
  uint64_t next_sequence_ = 1;
  bool is_writing_ = false;
  bool sends_unencrypted_payloads_ = false;
  Signal frame_queued_;
  Signal batch_written_;
};

}  // namespace tidepool
