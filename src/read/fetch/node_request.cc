#include "read/fetch/node_request.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "read/stall/stall_detector.h"
#include "rpc/hint_sender.h"
#include "source/source_rpc.h"

namespace tidepool {

NodeRequest::NodeRequest(const FetchDependencies& dependencies, const Chunk& chunk, const Hop& hop,
                         const wire::FetchRequestT& request, PayloadAllocator allocate_payload,
                         SectorRange sectors)
    : dependencies_(dependencies),
      chunk_(chunk),
      hop_(hop),
      sectors_(sectors),
      download_(dependencies.stalls.TrackDownload(CountMaskBytes(request.blocks))),
      accepts_shared_blocks_(request.mode == wire::FetchMode::ReadShared),
      call_(dependencies.rpc.StartCall(hop.address, kFetchMethod, {Serialize(request)},
                                       {.allocate_payload = std::move(allocate_payload)})),
      start_time_(dependencies.clock.Now()),
      // An owner detects its slow uplink only from requests that wait for a hedge delay themselves.
      activity_time_(hop.kind == HopKind::kHostNode
                         ? dependencies.stalls.batch_failures().GetWaitStartTime(hop.address)
                         : start_time_),
      activity_bytes_(dependencies.rpc.GetProgress(hop.address).received_bytes),
      progress_bytes_(activity_bytes_) {}

Task<Result<std::optional<NodeReply>>> NodeRequest::ReceiveReply() {
  auto message = co_await call_.Receive();
  if (!message) co_return std::unexpected(message.error());
  std::optional<Message>& received = *message;
  if (!received) co_return std::nullopt;
  auto fields = ParseFetchReply(received->header.span(), chunk_);
  if (!fields) co_return std::unexpected(fields.error());
  NodeReply reply{std::move(*fields), std::move(received->payload)};
  if (Status status = VerifyReply(reply); !status) co_return std::unexpected(status.error());
  RecordReply(reply.fields);
  if (reply.fields.needs_acknowledgement) call_.SendUpdate(Buffer::Copy(AsBytes(kAcknowledgement)));
  if (reply.fields.is_uncached) dependencies_.stats.uncached_datasets.Insert(chunk_.dataset_id);
  co_return std::move(reply);
}

void NodeRequest::RaiseToDemand(TimePoint deadline) {
  call_.SendUpdate(SerializeDeadline(deadline, dependencies_.clock.Now()));
}

void NodeRequest::SendTimeoutNotice() {
  if (std::exchange(has_sent_timeout_notice_, true)) return;
  call_.SendUpdate(Buffer::Copy(AsBytes(kTimeoutNotice)));
}

// The error is kMalformedData because kChecksumMismatch means that the source's copy is corrupt.
Status NodeRequest::VerifyReply(NodeReply& reply) {
  if (reply.fields.kind == wire::ReplyKind::SharedBlocks && !accepts_shared_blocks_) {
    return MakeError(ErrorCode::kMalformedData, "{} omitted a requested payload", hop_.address);
  }
  if (reply.fields.kind != wire::ReplyKind::Blocks) return {};
  if (hop_.kind != HopKind::kHostNode)
    dependencies_.stats.peer_received_bytes.Add(reply.payload.size());
  const BlockRange blocks = GetReplyBlocks(reply.fields);
  if (sectors_.HasPartialBlock() && chunk_.VerifyBlocks(blocks, reply.payload.span())) return {};
  reply.sectors = sectors_;
  const Status status = chunk_.VerifyBlocks(blocks, reply.payload.span(), sectors_);
  if (status) return {};
  dependencies_.stats.checksum_failures.Add();
  dependencies_.hints.SendHint(hop_.address, kRepairMethod, Serialize(EncodeChunk(chunk_)));
  return MakeError(ErrorCode::kMalformedData, "{}: {}", hop_.address, status.error().message);
}

void NodeRequest::RecordReply(const wire::FetchReplyT& reply) {
  const TimePoint now = dependencies_.clock.Now();
  reply_delays_[1] = std::max(reply_delays_[1], now - GetStallStartTime());
  std::ranges::sort(reply_delays_, std::greater());
  const bool was_waiting =
      std::exchange(is_server_waiting_, reply.kind == wire::ReplyKind::Waiting);
  if (is_server_waiting_) is_degraded_ = reply.is_degraded;
  if (reply.is_degraded) dependencies_.stalls.RecordDegradedReply();
  if (reply.kind == wire::ReplyKind::Sending && !was_waiting) return;
  activity_time_ = now;
  activity_bytes_ = progress_bytes_ = dependencies_.rpc.GetProgress(hop_.address).received_bytes;
  if (reply.block_count > 0) {
    progress_time_ = now;
  } else if (reply.progress_age_ms) {
    // Progress before the request began says nothing about it.
    const TimePoint reported_time = now - (*reply.progress_age_ms * 1ms);
    if (reported_time > start_time_) progress_time_ = std::max(progress_time_, reported_time);
  }
}

void NodeRequest::SampleConnection() {
  const ConnectionProgress connection = dependencies_.rpc.GetProgress(hop_.address);
  // The host's node sends no payloads, so any reply of it counts.
  const uint64_t min_bytes = hop_.kind == HopKind::kHostNode ? 1 : kMinActivityBytes;
  if (connection.received_bytes >= activity_bytes_ + min_bytes) {
    activity_bytes_ = connection.received_bytes;
    activity_time_ = connection.last_receive_time;
  }
  if (!is_server_waiting_ && connection.received_bytes >= progress_bytes_ + kBlockSize) {
    progress_bytes_ = connection.received_bytes;
    progress_time_ = connection.last_receive_time;
  }
}

TimePoint NodeRequest::GetStallStartTime() const {
  return is_server_waiting_ ? activity_time_ + kStatusInterval : activity_time_;
}

}  // namespace tidepool
