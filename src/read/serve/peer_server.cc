#include "read/serve/peer_server.h"

#include <boost/scope/defer.hpp>
#include <utility>

#include "base/serialization.h"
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

std::shared_ptr<Event> ExpectAcknowledgement(ServerCall& call) {
  const auto acknowledged = std::make_shared<Event>();
  call.SetUpdateHandler([acknowledged](ByteView header) {
    if (AsString(header) == kAcknowledgement) acknowledged->Set();
  });
  return acknowledged;
}

}  // namespace

PeerServer::PeerServer(Clock& clock, Fetcher& fetcher, AnnouncementLoader& loader, Routing& routing,
                       FlowControl& flow, LocalReader& local_reader, ReadStats& stats,
                       double bandwidth)
    : clock_(clock),
      fetcher_(fetcher),
      loader_(loader),
      routing_(routing),
      flow_(flow),
      local_reader_(local_reader),
      stats_(stats),
      upload_limit_(bandwidth),
      uploads_(clock),
      unqueued_status_(clock),
      flash_queue_{FlowQueue::kPeerFlashHits, StatusReporter(clock)},
      miss_queue_{FlowQueue::kPeerMisses, StatusReporter(clock)} {}

Task<Status> PeerServer::Serve(ServerCall& call, const FetchRequest& request,
                               Subscription& subscription) {
  ChunkTransfer& transfer = *subscription.transfer();
  const int level = request.fields.level;
  LoadQueue* queue = SelectQueue(request, subscription);
  if (queue != nullptr && queue->request_count >= flow_.GetMaxPeerRequestCount() &&
      request.fields.mode != wire::FetchMode::Warm) {
    call.SetLastReply({Serialize(MakeReply(wire::ReplyKind::Declined))}, kNoDeadline);
    co_return Status{};
  }
  if (routing_.IsOwnerRequest(request)) {
    if (request.fields.mode == wire::FetchMode::Warm) transfer.cache_handle()->MakeSpaceForWarm();
    loader_.RecordOwnerRead(subscription);
  }
  Admission admission = routing_.AdmitRequest(
      request, {.is_covered = subscription.IsCovered(level <= kOwnerLevel ? level : INT_MAX),
                .is_retained = transfer.is_retained()});
  if (!admission.refusal && uploads_.ShouldDecline(request, &call.peer())) {
    admission.refusal = MakeLateReply();
  }
  if (admission.refusal) {
    call.SetLastReply({Serialize(*admission.refusal)}, kNoDeadline);
    co_return Status{};
  }
  if (admission.expects_local_read) local_reader_.ReserveRelayedBlocks(subscription);

  const uint64_t requested_bytes = CountMaskBytes(subscription.blocks());
  const ScopedCount upload = routing_.TrackUpload(requested_bytes);
  const boost::scope::defer_guard on_exit([&] { FinishRetainedFetch(request, subscription); });

  std::optional<ScopedCount> queued_request;
  StatusReporter::Registration registration(queue != nullptr ? queue->status : unqueued_status_,
                                            call, subscription);
  if (queue != nullptr) {
    queued_request.emplace(queue->request_count, 1);
    registration.ReportWaiting();
    registration.HoldPermit(co_await flow_.AcquirePermit(
        queue->window, subscription.urgency(), requested_bytes, &subscription.demanded()));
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

void PeerServer::FinishRetainedFetch(const FetchRequest& request, const Subscription& ended) {
  if (request.fields.level != kOwnerLevel || !ended.transfer()->is_retained() ||
      (ended.GetMissingBlocks() & ~ended.transfer()->GetFlashBlocks()) == 0 ||
      abandoned_fetches_.size() >= flow_.max_job_bytes() / kChunkSize) {
    return;
  }
  auto subscription = std::make_shared<Subscription>(fetcher_.Subscribe(
      request.chunk, ended.blocks(), kOwnerLevel,
      Urgency{.priority = Priority::kPrefetch, .job_id = request.urgency.job_id}));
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
      measurement.emplace(uploads_, request, &call.peer());
    }
    const uint32_t max_block_count =
        is_paced ? std::max(kMaxLimitedReplyBlocks, CountSetBlocks(subscription.blocks() & ~unsent))
                 : GetReplyBlockLimit(call);
    BlockRun run = subscription.PopRun(
        available, upload_limit_.rate() > 0 ? kMaxLimitedReplyBlocks : max_block_count);
    unsent &= ~ToBlockMask(run.blocks);
    if (!co_await SendReply(call, std::move(run), subscription.urgency(), measurement, unsent == 0,
                            is_paced)) {
      call.SetLastReply({Serialize(MakeLateReply())}, kNoDeadline);
      break;
    }
  }
  co_return Status{};
}

Task<bool> PeerServer::SendReply(ServerCall& call, BlockRun run, const Urgency& urgency,
                                 std::optional<UploadMonitor::Transfer>& measurement, bool is_last,
                                 bool is_paced) {
  const TimePoint now = clock_.Now();
  const TimePoint send_time = upload_limit_.Reserve(static_cast<double>(run.bytes.size()), now);
  if (send_time > now) co_await clock_.SleepUntil(send_time);
  stats_.peer_sent_bytes.Add(run.bytes.size());
  if (!measurement) uploads_.RecordSentBytes(run.bytes.size());
  if (!measurement || !(is_last || is_paced)) {
    co_await SendRun(call, std::move(run), is_last, urgency);
    co_return true;
  }
  // Socket buffers accept most of a chunk at once, so only the requester knows when it arrives.
  const auto acknowledged = ExpectAcknowledgement(call);
  if (is_last) measurement->completed = acknowledged;
  const TimePoint late_time = measurement->start_time + measurement->timeout;
  co_await SendRun(call, std::move(run), is_last, urgency, /*needs_acknowledgement=*/true);
  if (is_last) co_return true;
  co_return co_await WaitUntil(clock_, late_time, *acknowledged);
}

}  // namespace tidepool
