#include "rpc/frame_writer.h"

#include <boost/scope/defer.hpp>
#include <vector>

namespace tidepool {
namespace {

// A batch cannot be overtaken, so it takes no further frame once it reaches either limit.
constexpr size_t kBatchSize = 128 << 10;
constexpr size_t kBatchFrameCount = 64;

}  // namespace

FrameWriter::Queue::iterator FrameWriter::AddEntry(Frame frame, Ticket ticket) {
  frame.prefix.header_size = frame.message.header.size();
  frame.prefix.payload_size = frame.message.payload.size();
  if (sends_unencrypted_payloads_ && frame.prefix.payload_size >= kBatchSize) {
    frame.prefix.code |= kUnencryptedPayload;
  }
  frame.prefix.checksum = ComputeFrameChecksum(frame.prefix, frame.message.header.span());
  frame_queued_.NotifyAll();
  return queue_.emplace(ticket, Entry{.frame = std::move(frame)}).first;
}

FrameWriter::Ticket FrameWriter::Enqueue(Frame frame, TimePoint deadline) {
  return AddEntry(std::move(frame), {deadline, next_sequence_++})->first;
}

void FrameWriter::Prepend(Frame frame) { AddEntry(std::move(frame), {kUrgent, 0}); }

Task<> FrameWriter::Send(Frame frame, TimePoint deadline) {
  const auto written = std::make_shared<Signal>();
  const auto position = AddEntry(std::move(frame), {deadline, next_sequence_++});
  position->second.written = written;
  const boost::scope::defer_guard on_exit([this, ticket = position->first] { Remove(ticket); });
  co_await written->Wait();
}

Task<> FrameWriter::DiscardQueuedFrames() {
  queue_.clear();
  if (is_writing_) co_await batch_written_.Wait();
}

Task<Error> FrameWriter::WriteFrames(std::function<Task<Status>(const FrameBatch&)> write_batch) {
  FrameBatch batch;
  std::vector<std::shared_ptr<Signal>> written_signals;
  while (true) {
    while (queue_.empty()) co_await frame_queued_.Wait();
    while (!queue_.empty() && batch.size < kBatchSize && batch.frames.size() < kBatchFrameCount) {
      Entry entry = std::move(queue_.extract(queue_.begin()).mapped());
      batch.size += sizeof(FramePrefix) + entry.frame.message.size();
      batch.frames.push_back(std::move(entry.frame));
      if (entry.written) written_signals.push_back(std::move(entry.written));
    }
    for (const Frame& frame : batch.frames) {
      batch.parts.emplace_back(std::as_bytes(std::span(&frame.prefix, 1)));
      batch.parts.emplace_back(frame.message.header.span());
      batch.parts.emplace_back(frame.message.payload.span());
    }
    is_writing_ = true;
    if (const Status status = co_await write_batch(batch); !status) co_return status.error();
    is_writing_ = false;
    batch_written_.NotifyAll();
    for (const auto& written : written_signals) written->NotifyAll();
    written_signals.clear();
    batch.frames.clear();
    batch.parts.clear();
    batch.size = 0;
  }
}

}  // namespace tidepool
