#include "read/peer_server.h"

#include <boost/scope/defer.hpp>
#include <utility>

#include "base/serialization.h"
#include "read/replies.h"

namespace tidepool {
namespace {

// With a larger backlog, a regional node limits the rate of a cold restore and is bypassed. That
// leaves an owner with the only copy, so a herd of the whole cluster, which needs only one host's
// rate, may first queue most of a read window.
constexpr uint64_t kMaxRestoreBacklog = uint64_t{4} * kChunkSize;
constexpr uint64_t kMaxClusterHerdBacklog = uint64_t{10} * kChunkSize;
constexpr Duration kAbandonedFetchTimeout = 5s;
// With a bandwidth limit, small replies keep every requester supplied.
constexpr uint32_t kMaxLimitedReplyBlocks = 4;

}  // namespace

PeerServer::PeerServer(ReadContext& context, LocalReader& local_reader)
    : context_(context),
      local_reader_(local_reader),
      redirector_(context.config.relay, context.random),
      directory_(context.config.relay, context.random),
      upload_limit_(context.config.peer_bandwidth),
      unqueued_status_(context.clock),
      flash_queue_{FairQueue(context.clock, context.buffer_limit / 2),
                   StatusReporter(context.clock)},
      miss_queue_{FairQueue(context.clock, context.buffer_limit), StatusReporter(context.clock)} {
  if (context.cache != nullptr) neighbor_probes_.Spawn(ProbeNeighborsPeriodically());
}

Task<> PeerServer::ProbeNeighborsPeriodically() {
  while (true) {
    co_await context_.clock.Sleep(kNeighborProbeInterval);
    for (const Hop& hop : context_.router.GetNeighborHops()) {
      context_.SendHint(hop.address, kProbeMethod, {});
    }
  }
}

Task<Status> PeerServer::Serve(ServerCall& call, const FetchRequest& request,
                               Subscription& subscription) {
  deferral_.RecordRequest(request.urgency.job_id, context_.clock.Now());
  if (const auto refusal = AdmitRequest(request, subscription)) {
    call.SetLastReply({Serialize(*refusal)}, kNoDeadline);
    co_return Status{};
  }
  const uint64_t requested_bytes = CountMaskBytes(subscription.blocks());
  context_.upload_backlog += requested_bytes;
  const boost::scope::defer_guard on_exit([&] {
    context_.upload_backlog -= requested_bytes;
    FinishRetainedFetch(request, subscription);
  });

  LoadQueue* queue = SelectQueue(request, subscription);
  StatusReporter::Registration registration(queue != nullptr ? queue->status : unqueued_status_,
                                            call, subscription);
  if (queue != nullptr) {
    registration.ReportWaiting();
    registration.HoldPermit(co_await queue->window.Acquire(subscription.urgency(), requested_bytes,
                                                           &subscription.demanded()));
  }
  if (request.fields.mode == wire::FetchMode::Warm) co_return co_await subscription.WaitForBlocks();
  co_return co_await StreamBlocks(call, request, subscription, registration);
}

std::optional<wire::FetchReplyT> PeerServer::AdmitRequest(const FetchRequest& request,
                                                          const Subscription& subscription) {
  if (request.fields.mode == wire::FetchMode::Join) {
    if (!subscription.IsCovered()) return MakeReply(wire::ReplyKind::Declined);
    context_.herd_census.SampleChunk(*request.chunk, CountMaskBytes(subscription.blocks()),
                                     /*is_shared=*/true);
    return std::nullopt;
  }
  if (request.fields.mode == wire::FetchMode::Locate) {
    if (context_.herd_tracker.IsClusterHerd(*request.chunk, context_.clock.Now())) {
      return MakeReply(wire::ReplyKind::Herd);
    }
    return directory_.RouteRequest(request, context_.router.host_count(), context_.clock.Now())
        .value_or(MakeReply(wire::ReplyKind::Declined));
  }
  if (request.fields.mode == wire::FetchMode::Relay) {
    if (AdmitRelay(request, subscription)) return std::nullopt;
    return MakeReply(wire::ReplyKind::Declined);
  }
  if (request.fields.level == kOwnerLevel || context_.role == NodeRole::kRegional) {
    subscription.transfer()->RecordOwnerRead(subscription.blocks());
    if (request.fields.is_hot) {
      context_.herd_tracker.RecordHotRequest(*request.chunk, context_.clock.Now());
    }
    if (ShouldBeBypassed(request, subscription)) return MakeReply(wire::ReplyKind::Declined);
  }
  auto redirect =
      redirector_.RouteRequest(request, context_.router.host_count(), context_.clock.Now());
  if (redirect) context_.stats.redirected_requests.Add();
  return redirect;
}

bool PeerServer::ShouldBeBypassed(const FetchRequest& request,
                                  const Subscription& subscription) const {
  if (!request.fields.accepts_bypass || subscription.IsCovered()) return false;
  const uint64_t max_backlog =
      request.fields.knows_herd ? kMaxClusterHerdBacklog : kMaxRestoreBacklog;
  return !subscription.transfer()->is_retained() ||
         (context_.upload_backlog >= max_backlog &&
          context_.herd_tracker.IsServingRestore(*request.chunk, context_.clock.Now()));
}

void PeerServer::FinishRetainedFetch(const FetchRequest& request, const Subscription& ended) {
  if (request.fields.level != kOwnerLevel || !ended.transfer()->is_retained() ||
      (ended.GetMissingBlocks() & ~ended.transfer()->GetFlashBlocks()) == 0 ||
      abandoned_fetches_.size() >=
          std::min(context_.buffer_limit / 2, context_.config.max_inflight_bytes) / kChunkSize) {
    return;
  }
  auto subscription = std::make_shared<Subscription>(
      context_, request.chunk, ended.blocks(), kOwnerLevel,
      Urgency{.priority = Priority::kPrefetch, .job_id = request.urgency.job_id});
  std::ignore = subscription->Poll();  // Joins the fetches before `ended` releases them.
  abandoned_fetches_.Spawn([this, subscription]() -> Task<> {
    std::ignore =
        co_await WithTimeout(context_.clock, kAbandonedFetchTimeout, subscription->WaitForBlocks());
  });
}

bool PeerServer::AdmitRelay(const FetchRequest& request, const Subscription& subscription) {
  const TimePoint now = context_.clock.Now();
  const RelayDecision decision = subscription.IsCovered()
                                     ? RelayDecision::kForward
                                     : context_.herd_tracker.DecideRelay(subscription.chunk(), now);
  if (decision == RelayDecision::kDecline) return false;
  if (decision == RelayDecision::kForwardAndHold) local_reader_.HoldRelayedBlocks(subscription);
  if (request.fields.is_cohort) {
    context_.herd_tracker.RenewHerd(subscription.chunk(), now);
  } else {
    context_.herd_tracker.RecordHerd(subscription.chunk(), nullptr, now);
  }
  return true;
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
                                      StatusReporter::Registration& registration) {
  const TimePoint arrival_time = context_.clock.Now();
  // A small reply is joined with the end of the call. A large one keeps its permit until it is
  // sent.
  const bool is_small = CountSetBlocks(subscription.blocks()) <= kMaxReplyBlocks;
  for (BlockMask unsent = subscription.blocks(); unsent != 0;) {
    const TimePoint now = context_.clock.Now();
    // The first hosts of a herd get most redirects, so they hand their children over to the tree.
    if (request.fields.mode == wire::FetchMode::Join && !request.fields.knows_herd &&
        context_.herd_tracker.IsClusterHerd(subscription.chunk(), now)) {
      call.SetLastReply({Serialize(MakeReply(wire::ReplyKind::Herd))}, kNoDeadline);
      break;
    }
    const Result<BlockMask> missing = subscription.Poll();
    if (!missing) co_return std::unexpected(missing.error());
    BlockMask available = unsent & ~*missing;
    if (available == 0) {
      registration.ReportWaiting();
      co_await subscription.transfer()->changed().Wait();
      continue;
    }
    registration.RecordSend();
    if (request.fields.level == kOwnerLevel && unsent == subscription.blocks()) {
      const TimePoint time = deferral_.GetSendTime(request.urgency.job_id, arrival_time, now);
      if (time > now) co_await context_.clock.SleepUntil(time);
    }
    BlockRun run = subscription.PopRun(
        available, upload_limit_.rate() > 0 ? kMaxLimitedReplyBlocks : kMaxReplyBlocks);
    unsent &= ~ToBlockMask(run.blocks);
    const TimePoint send_time = upload_limit_.Reserve(static_cast<double>(run.bytes.size()), now);
    if (send_time > now) co_await context_.clock.SleepUntil(send_time);
    context_.stats.peer_sent_bytes.Add(run.bytes.size());
    co_await SendRun(call, std::move(run), is_small && unsent == 0, subscription.urgency());
  }
  co_return Status{};
}

}  // namespace tidepool
