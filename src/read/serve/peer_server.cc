#include "read/serve/peer_server.h"

#include <boost/scope/defer.hpp>
#include <utility>

#include "read/serve/replies.h"

namespace tidepool {
namespace {

constexpr Duration kAbandonedFetchTimeout = 5s;
// With a bandwidth limit, small replies keep every requester supplied.
constexpr uint32_t kMaxLimitedReplyBlocks = 4;

wire::FetchReplyT MakeLateReply() {
  wire::FetchReplyT reply = MakeReply(wire::ReplyKind::Declined);
  reply.is_late = true;
  return reply;
}

uint32_t GetReplyBlockLimit(const ServerCall& call, bool is_paced, BlockMask sent_blocks) {
  if (is_paced) return std::max(kMaxLimitedReplyBlocks, CountSetBlocks(sent_blocks));
  return std::min<size_t>(call.GetPreferredPayloadSize() / kBlockSize, kBlocksPerChunk);
}

}  // namespace

Task<Status> PeerServer::Serve(ServerCall& call, const FetchRequest& request,
                               Subscription& subscription) {
  ChunkTransfer& transfer = *subscription.transfer();
  const int level = request.fields.level;
  LoadQueue* queue = SelectQueue(request, subscription);
  if (queue != nullptr && queue->request_count >= dependencies_.flow.GetMaxPeerRequestCount() &&
      request.fields.mode != wire::FetchMode::Warm) {
    co_return EndCall(call, MakeReply(wire::ReplyKind::Declined));
  }
  if (dependencies_.routing.IsOwnerRequest(request)) {
    if (request.fields.mode == wire::FetchMode::Warm) transfer.cache_handle()->MakeSpaceForWarm();
    loader_.RecordOwnerRead(subscription);
  }
  Admission admission = dependencies_.routing.AdmitRequest(
      request, {.is_covered = subscription.IsCovered(level <= kOwnerLevel ? level : INT_MAX),
                .is_retained = transfer.is_retained()});
  if (admission.refusal) co_return EndCall(call, *admission.refusal);
  if (uploads_.ShouldDecline(request, call.GetClientId())) co_return EndCall(call, MakeLateReply());
  if (admission.expects_local_read) local_reader_.ReserveRelayedBlocks(subscription);
  if (request.fields.mode == wire::FetchMode::Relay) transfer.RecordTreeChild();

  const uint64_t requested_bytes = CountMaskBytes(subscription.blocks());
  const ScopedCount upload = dependencies_.routing.TrackUpload(requested_bytes);
  const boost::scope::defer_guard on_exit([&] { FinishRetainedFetch(request, subscription); });

  std::optional<ScopedCount> queued_request;
  StatusReporter::Registration registration(queue != nullptr ? queue->status : unqueued_status_,
                                            call, subscription);
  if (request.fields.mode == wire::FetchMode::Warm) registration.SetStatusOnly();
  if (queue != nullptr) {
    queued_request.emplace(queue->request_count, 1);
    registration.ReportWaiting();
    registration.HoldPermit(co_await queue->window.Acquire(
        subscription.scheduling(), requested_bytes, &subscription.demanded()));
  }
  if (request.fields.mode == wire::FetchMode::Warm) co_return co_await subscription.WaitForBlocks();
  std::optional<UploadMonitor::Transfer> measurement;
  const Status status =
      co_await StreamBlocks(call, request, subscription, registration, measurement);
  queued_request.reset();
  if (measurement && measurement->completed) {
    co_await WaitUntil(clock_, clock_.Now() + kAbandonedFetchTimeout, *measurement->completed);
  }
  co_return status;
}

bool PeerServer::TryStartUpload(uint64_t client_id, uint64_t byte_count) {
  if (uploads_.IsSlowTo(client_id)) return false;
  if (upload_limit_.rate() > 0) {
    const TimePoint now = clock_.Now();
    if (upload_limit_.Reserve(0, now) > now) return false;
    upload_limit_.Reserve(static_cast<double>(byte_count), now);
  }
  uploads_.RecordSentBytes(byte_count);
  return true;
}

void PeerServer::FinishRetainedFetch(const FetchRequest& request, const Subscription& ended) {
  if (request.fields.level != kOwnerLevel || !ended.transfer()->is_retained() ||
      (ended.GetMissingBlocks() & ~ended.transfer()->GetFlashBlocks()) == 0 ||
      abandoned_fetches_.size() >= dependencies_.flow.max_job_bytes / kChunkSize) {
    return;
  }
  auto subscription = std::make_shared<Subscription>(
      dependencies_, request.chunk, ended.blocks(), kOwnerLevel,
      SchedulingParameters{.priority = Priority::kPrefetch, .job_id = request.scheduling.job_id});
  std::ignore =
      subscription->StartMissingFetches();  // Joins the fetches before `ended` releases them.
  abandoned_fetches_.Spawn([this, subscription]() -> Task<> {
    std::ignore =
        co_await WithTimeout(clock_, kAbandonedFetchTimeout, subscription->WaitForBlocks());
  });
}

PeerServer::LoadQueue* PeerServer::SelectQueue(const FetchRequest& request,
                                               const Subscription& subscription) {
  const BlockMask missing = subscription.GetMissingBlocks();
  if (missing == 0 || request.fields.level > kOwnerLevel) return nullptr;
  if ((missing & ~subscription.transfer()->GetFlashBlocks()) == 0) return &flash_queue_;
  return subscription.IsCovered() ? nullptr : &miss_queue_;
}

Task<Status> PeerServer::StreamBlocks(ServerCall& call, const FetchRequest& request,
                                      Subscription& subscription,
                                      StatusReporter::Registration& registration,
                                      std::optional<UploadMonitor::Transfer>& measurement) {
  const auto origin = dependencies_.transfers.TakeOrigin(request.chunk->key, subscription.blocks());
  for (BlockMask unsent = subscription.blocks(); unsent != 0;) {
    const Result<BlockMask> missing = subscription.StartMissingFetches();
    if (!missing) co_return std::unexpected(missing.error());
    BlockMask available = unsent & ~*missing;
    // On a slow link, the bytes in socket buffers would delay this host's own requests and a later
    // refusal. One reply is therefore in flight, and each is as large as all earlier ones together.
    const bool is_paced = uploads_.is_slow() && request.fields.min_rate > 0;
    if (available == 0 || (is_paced && *missing != 0)) {
      registration.ReportWaiting();
      co_await subscription.transfer()->changed().Wait();
      continue;
    }
    registration.RecordSend();
    if (!measurement && *missing == 0 && uploads_.ShouldMeasure(request)) {
      measurement.emplace(uploads_, request, call.GetClientId());
    }
    const uint32_t max_block_count =
        GetReplyBlockLimit(call, is_paced, subscription.blocks() & ~unsent);
    BlockRun run = subscription.PopRun(
        available, upload_limit_.rate() > 0 ? kMaxLimitedReplyBlocks : max_block_count);
    run.tier = std::max(run.tier, origin.tier);
    unsent &= ~ToBlockMask(run.blocks);
    const TimePoint now = clock_.Now();
    const TimePoint send_time = upload_limit_.Reserve(static_cast<double>(run.bytes.size()), now);
    if (send_time > now) co_await clock_.SleepUntil(send_time);
    dependencies_.stats.peer_sent_bytes.Add(run.bytes.size());
    if (!measurement) uploads_.RecordSentBytes(run.bytes.size());
    if (!measurement || (unsent != 0 && !is_paced)) {
      co_await SendRun(call, std::move(run), unsent == 0, subscription.scheduling());
      continue;
    }
    // Socket buffers accept most of a chunk at once, so only the requester knows when it arrives.
    const auto acknowledged = std::make_shared<Event>();
    call.SetUpdateHandler([acknowledged](ByteView header) {
      if (AsString(header) == kAcknowledgement) acknowledged->Set();
    });
    if (unsent == 0) measurement->completed = acknowledged;
    const TimePoint late_time = measurement->start_time + measurement->timeout;
    co_await call.Send(EncodeRun(std::move(run), /*needs_acknowledgement=*/true),
                       subscription.scheduling().needed_at);
    if (unsent == 0) break;
    if (!co_await WaitUntil(clock_, late_time, *acknowledged))
      co_return EndCall(call, MakeLateReply());
  }
  co_return Status{};
}

}  // namespace tidepool
