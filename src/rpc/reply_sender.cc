#include "rpc/reply_sender.h"

#include <algorithm>

namespace tidepool {
namespace {

// Below this size, the cost of a frame is significant beside that of its bytes, and a copy costs
// less than an acknowledgement. See journal/design/transport-cost.md.
constexpr size_t kLargePayloadSize = 256 << 10;
// How long a payload should occupy its connection, which delays the frames that would overtake it.
constexpr Duration kPayloadSendTime = 2ms;

}  // namespace

ReplySender::ReplySender(Clock& clock, Stream& stream, const ZeroCopyMemory& memory,
                         uint64_t& unacknowledged_bytes, State state)
    : clock_(clock),
      stream_(stream),
      memory_(memory),
      unacknowledged_bytes_(unacknowledged_bytes),
      state_(state) {}

ReplySender::~ReplySender() { HandleAcknowledgement(state_.position); }

// An address below the mapping wraps around to a large offset.
uint64_t ReplySender::GetMappingOffset(const Buffer& payload) const {
  return reinterpret_cast<uintptr_t>(payload.data()) -
         reinterpret_cast<uintptr_t>(memory_.mapping.data());
}

bool ReplySender::IsZeroCopyCandidate(const Buffer& payload) const {
  return payload.size() >= kLargePayloadSize && memory_.file &&
         GetMappingOffset(payload) < memory_.mapping.size() &&
         (stream_.SupportsZeroCopy() || state_.sends_unencrypted_payloads);
}

Task<Status> ReplySender::WriteBatch(const FrameBatch& batch) {
  state_.position += batch.size;
  if (batch.size < kLargePayloadSize) co_return co_await batch.WriteTo(stream_);
  const TimePoint start_time = clock_.Now();
  const Status status = co_await StartWrite(batch);
  RecordWriteTime(batch.size, clock_.Now() - start_time);
  co_return status;
}

Task<Status> ReplySender::StartWrite(const FrameBatch& batch) {
  const Buffer& payload = batch.frames.back().message.payload;
  if (!state_.client_acknowledges || !IsZeroCopyCandidate(payload) ||
      !(stream_.SupportsZeroCopy() || batch.HasUnencryptedPayload()) ||
      unacknowledged_bytes_ + payload.size() > memory_.max_unacknowledged_bytes) {
    return batch.WriteTo(stream_);
  }
  unacknowledged_bytes_ += payload.size();
  unacknowledged_payloads_.push_back({state_.position, payload});
  return stream_.WriteZeroCopy(batch.GetPartsBeforeLastPayload(),
                               {memory_.file->get(), GetMappingOffset(payload), payload.size()});
}

// The socket's buffer makes a single write look fast, so the size at most doubles.
void ReplySender::RecordWriteTime(size_t size, Duration elapsed) {
  const size_t timely_size = size * kPayloadSendTime / std::max(elapsed, kPayloadSendTime / 2);
  state_.preferred_payload_size = std::min(timely_size, kMaxMessagePayloadSize);
}

size_t ReplySender::GetPreferredPayloadSize() const {
  return std::max(state_.preferred_payload_size, kLargePayloadSize);
}

void ReplySender::HandleAcknowledgement(uint64_t position) {
  state_.client_acknowledges = true;
  while (!unacknowledged_payloads_.empty() &&
         unacknowledged_payloads_.front().end_position <= position) {
    unacknowledged_bytes_ -= unacknowledged_payloads_.front().payload.size();
    unacknowledged_payloads_.pop_front();
  }
}

}  // namespace tidepool
