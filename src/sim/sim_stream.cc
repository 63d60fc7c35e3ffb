#include "sim/sim_stream.h"

#include <algorithm>
#include <utility>

namespace tidepool {

SimStream::SimStream(SimNetwork& network, SimClock& clock, std::shared_ptr<SimPipe> input,
                     std::shared_ptr<SimPipe> output, PeerIdentity peer)
    : network_(network),
      clock_(clock),
      input_(std::move(input)),
      output_(std::move(output)),
      peer_(std::move(peer)) {
  input_->reverse = output_;
}

SimStream::~SimStream() { network_.SendSegment(output_, {}); }

Task<Result<size_t>> SimStream::ReadSome(MutableByteView buffer) {
  while (input_->unread.empty() && !input_->is_closed) co_await input_->readable.Wait();
  co_await clock_.WaitUntilResumed();
  size_t total = 0;
  while (total < buffer.size() && !input_->unread.empty()) {
    Buffer& segment = input_->unread.front();
    const size_t size = std::min(segment.size(), buffer.size() - total);
    std::copy_n(segment.data(), size, buffer.data() + total);
    total += size;
    segment = segment.Slice(size);
    if (segment.empty()) input_->unread.pop_front();
  }
  input_->window_bytes -= total;
  input_->writable.NotifyAll();
  co_return total;
}

Task<Status> SimStream::WriteParts(std::span<const ByteView> parts) {
  size_t remaining_size = 0;
  for (const ByteView part : parts) remaining_size += part.size();
  ByteView part;
  while (remaining_size > 0) {
    Buffer segment = Buffer::Allocate(std::min(remaining_size, network_.options_.segment_size));
    for (size_t filled_size = 0; filled_size < segment.size();) {
      if (part.empty()) {
        part = parts.front();
        parts = parts.subspan(1);
      }
      const size_t size = std::min(part.size(), segment.size() - filled_size);
      std::copy_n(part.data(), size, segment.data() + filled_size);
      part = part.subspan(size);
      filled_size += size;
    }
    remaining_size -= segment.size();
    if (Status status = co_await WriteSegment(std::move(segment)); !status) co_return status;
  }
  co_return Status{};
}

Task<Status> SimStream::WriteSegment(Buffer segment) {
  while (output_->window_bytes >= network_.options_.window_size && !input_->is_closed) {
    co_await output_->writable.Wait();
  }
  co_await clock_.WaitUntilResumed();
  if (input_->is_closed) co_return MakeClosedError();
  if (TokenBucket& uplink = output_->from->uplink;
      uplink.rate() > 0 && output_->from != output_->to) {
    co_await clock_.SleepUntil(uplink.Reserve(static_cast<double>(segment.size()), clock_.Now()));
  }
  network_.SendSegment(output_, std::move(segment));
  co_return Status{};
}

}  // namespace tidepool
