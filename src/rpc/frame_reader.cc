#include "rpc/frame_reader.h"

#include <algorithm>

namespace tidepool {
namespace {

constexpr size_t kSkipBufferSize = 64 << 10;
// Sampling a stream costs a system call, and timers have no finer resolution than this.
constexpr Duration kMinSampleInterval = 1ms;
constexpr Duration kLinkSampleInterval = 100ms;
constexpr double kMinLinkRate = 10 << 20;  // In bytes per second.

Status ValidatePrefix(const FramePrefix& prefix, const Address& sender) {
  if (prefix.version != kProtocolVersion || prefix.type > FrameType::kSelectPort) {
    return MakeError(ErrorCode::kMalformedData,
                     "{} does not speak Tidepool protocol {}: check the address and [security]",
                     sender, kProtocolVersion);
  }
  return CheckMessageSize(prefix.header_size, prefix.payload_size);
}

// A TLS stream starts with the record type of an alert or a handshake, and the major version.
bool StartsWithTlsRecord(ByteView bytes) {
  return AsString(bytes).starts_with("\x15\x03") || AsString(bytes).starts_with("\x16\x03");
}

}  // namespace

Task<Result<Frame>> FrameReader::ReadHeader() {
  Frame frame;
  Status status;
  if (GetPosition() < frame_end_) status = co_await SkipPayload();
  if (status) status = co_await ReadBytes(std::as_writable_bytes(std::span(&frame.prefix, 1)));
  if (status) status = ValidatePrefix(frame.prefix, stream_->peer().address);
  if (status) {
    frame.message.header = Buffer::Allocate(frame.prefix.header_size);
    status = co_await ReadBytes(frame.message.header.span());
  }
  if (!status) co_return std::unexpected(status.error());
  if (frame.prefix.checksum != ComputeFrameChecksum(frame.prefix, frame.message.header.span())) {
    co_return MakeError(ErrorCode::kMalformedData, "corrupt frame from {}",
                        stream_->peer().address);
  }
  is_payload_unencrypted_ = (frame.prefix.code & kUnencryptedPayload) != 0;
  frame.prefix.code &= ~kUnencryptedPayload;
  if (is_payload_unencrypted_ && (!stream_->AllowsUnencryptedPayloads() || !buffered_.empty())) {
    co_return MakeError(ErrorCode::kMalformedData, "unexpected unencrypted payload from {}",
                        stream_->peer().address);
  }
  frame_end_ = GetPosition() + frame.prefix.payload_size;
  co_return frame;
}

void FrameReader::RecordPayloadWait(TimePoint now, bool is_waiting) {
  if (payload_wait_start_ < now) link_sample_.payload_wait += now - payload_wait_start_;
  payload_wait_start_ = is_waiting ? now : kNoDeadline;
}

void FrameReader::SampleLink(TimePoint now) {
  const Duration elapsed = now - link_sample_.start_time;
  if (elapsed < kLinkSampleInterval) return;
  RecordPayloadWait(now, payload_wait_start_ != kNoDeadline);
  const auto byte_count = static_cast<double>(progress_.received_bytes - link_sample_.start_bytes);
  progress_.is_link_slow = link_sample_.payload_wait > elapsed / 2 &&
                           byte_count < kMinLinkRate * ToSeconds(link_sample_.payload_wait);
  link_sample_ = {now, progress_.received_bytes};
}

ConnectionProgress FrameReader::SampleProgress() {
  const TimePoint now = clock_->Now();
  SampleLink(now);
  if (now < next_sample_time_) return progress_;
  next_sample_time_ = now + kMinSampleInterval;
  const UnreadInput input = stream_->GetUnreadInput();
  if (received_bytes_ + input.size > progress_.received_bytes) {
    progress_.received_bytes = received_bytes_ + input.size;
    progress_.last_receive_time = std::max(progress_.last_receive_time, now - input.age);
  }
  return progress_;
}

Task<Status> FrameReader::SkipPayload() {
  const Buffer discarded = Buffer::Allocate(kSkipBufferSize);
  Status status;
  while (status && GetPosition() < frame_end_) {
    const size_t size = std::min(frame_end_ - GetPosition(), discarded.size());
    status = co_await ReadBytes(discarded.span().first(size));
  }
  co_return status;
}

Task<Result<size_t>> FrameReader::ReadStream(MutableByteView output, bool bypasses_buffer) {
  if (IsInUnencryptedPayload()) return stream_->ReadUnencrypted(output);
  return bypasses_buffer ? stream_->ReadExpected(output) : stream_->ReadSome(buffer_.span());
}

Task<Status> FrameReader::ReadBytes(MutableByteView output) {
  while (true) {
    const size_t copy_size = std::min(output.size(), buffered_.size());
    std::ranges::copy(buffered_.first(copy_size), output.data());
    buffered_ = buffered_.subspan(copy_size);
    output = output.subspan(copy_size);
    if (output.empty()) co_return Status{};

    const bool bypasses_buffer = output.size() >= kBufferSize || IsInUnencryptedPayload();
    if (bypasses_buffer) next_sample_time_ = progress_.last_receive_time + kMinSampleInterval;
    auto read = ReadStream(output, bypasses_buffer);
    if (GetPosition() < frame_end_) RecordPayloadWait(progress_.last_receive_time, true);
    const auto size = co_await read;
    next_sample_time_ = kNoDeadline;
    if (!size) co_return std::unexpected(size.error());
    if (*size == 0) co_return stream_->MakeClosedError();
    if (received_bytes_ == 0 && StartsWithTlsRecord(buffer_.span().first(*size))) {
      co_return MakeError(ErrorCode::kPermissionDenied,
                          "{} requires TLS, and this process has no credentials: set ca_file, "
                          "certificate_file and key_file in [security]",
                          stream_->peer().address);
    }
    received_bytes_ += *size;
    progress_.received_bytes = std::max(progress_.received_bytes, received_bytes_);
    progress_.last_receive_time = clock_->Now();
    RecordPayloadWait(progress_.last_receive_time, false);
    if (bypasses_buffer) {
      output = output.subspan(*size);
    } else {
      buffered_ = buffer_.span().first(*size);
    }
  }
}

}  // namespace tidepool
