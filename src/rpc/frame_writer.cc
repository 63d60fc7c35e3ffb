#include "rpc/frame_writer.h"

#include <boost/scope/defer.hpp>
#include <vector>

namespace tidepool {
namespace {

// A batch cannot be overtaken, so it takes no further frame once it reaches either limit.
constexpr size_t kBatchSize = 128 << 10;
constexpr size_t kBatchFrameCount = 64;

}  // namespace

FrameWriter::Queue::iterator FrameWriter::AddEntry(Frame frame, TimePoint deadline) {
  frame.prefix.header_size = frame.message.header.size();
  frame.prefix.payload_size = frame.message.payload.size();
  frame.prefix.checksum = ComputeFrameChecksum(frame.prefix, frame.message.header.span());
  frame_queued_.NotifyAll();
  return queue_.emplace(Ticket(deadline, next_sequence_++), Entry{.frame = std::move(frame)}).first;
}

FrameWriter::Ticket FrameWriter::Enqueue(Frame frame, TimePoint deadline) {
  return AddEntry(std::move(frame), deadline)->first;
}

Task<> FrameWriter::Send(Frame frame, TimePoint deadline) {
  const auto written = std::make_shared<Signal>();
  const auto position = AddEntry(std::move(frame), deadline);
  position->second.written = written;
  const boost::scope::defer_guard on_exit([this, ticket = position->first] { Remove(ticket); });
  co_await written->Wait();
}

Task<Error> FrameWriter::WriteFrames(Stream& stream) {
  std::vector<Entry> batch;
  std::vector<ByteView> parts;
  while (true) {
    while (queue_.empty()) co_await frame_queued_.Wait();
    for (size_t size = 0;
         !queue_.empty() && size < kBatchSize && batch.size() < kBatchFrameCount;) {
      batch.push_back(std::move(queue_.extract(queue_.begin()).mapped()));
      size += batch.back().frame.message.size();
    }
    for (const Entry& entry : batch) {
      parts.emplace_back(std::as_bytes(std::span(&entry.frame.prefix, 1)));
      parts.emplace_back(entry.frame.message.header.span());
      parts.emplace_back(entry.frame.message.payload.span());
    }
    if (const Status status = co_await stream.WriteParts(parts); !status) co_return status.error();
    for (const Entry& entry : batch) {
      if (entry.written) entry.written->NotifyAll();
    }
    batch.clear();
    parts.clear();
  }
}

}  // namespace tidepool
