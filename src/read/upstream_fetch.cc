#include "read/upstream_fetch.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/log.h"
#include "read/activity.h"
#include "read/source_read.h"
#include "source/source_store.h"

namespace tidepool {
namespace {

// A timer that fires later than this shows that this process was paused or starved of CPU.
constexpr Duration kMaxTimerLateness = 2ms;
constexpr Duration kMaxGracePeriod = 50ms;
// While the source does not answer, the cache tiers are tried again at this interval.
constexpr Duration kCacheRetryInterval = 2s;
constexpr Duration kAlternateHopTime = 200ms;
constexpr size_t kMaxRedirectHopCount = 2;

// Converts the tier that a server reports to the tier as seen from this host.
Tier GetObservedTier(HopKind kind, Tier reported) {
  if (kind == HopKind::kTreeParent || kind == HopKind::kRedirectParent) return Tier::kPeer;
  if (kind == HopKind::kHostNode || reported > Tier::kFlash) return reported;
  return kind == HopKind::kRegional ? Tier::kRegional : Tier::kPeer;
}

// Returns whether a node got `error` from the source, so that other caches would get it too.
bool IsSourceError(const Error& error) {
  return error.code == ErrorCode::kChecksumMismatch || error.code == ErrorCode::kNotFound ||
         error.code == ErrorCode::kConflict || error.code == ErrorCode::kOutOfRange;
}

}  // namespace

UpstreamFetch::UpstreamFetch(ReadContext& context, TransferPtr transfer, BlockRange blocks,
                             int max_level, Urgency urgency)
    : context_(context),
      transfer_(std::move(transfer)),
      blocks_(ToBlockMask(blocks)),
      max_level_(max_level),
      urgency_(urgency),
      start_time_(context.clock.Now()) {
  if ((blocks_ & ~transfer_->GetFlashBlocks()) == 0) {
    tasks_.Spawn(ReadFlash());
    return;
  }
  context_.hedge_policy.EarnBudget(CountMaskBytes(blocks_));
  PlanRoute();
  StartNextAttempt();
  tasks_.Spawn(MonitorProgress());
}

int UpstreamFetch::GetLevel() const {
  int level = attempts_.empty() ? kSourceLevel : kReaderLevel;
  for (const Attempt& attempt : attempts_) {
    if (attempt.is_running) level = std::min(level, attempt.hop.level);
  }
  return level;
}

TimePoint UpstreamFetch::GetProgressTime() {
  for (Attempt& attempt : attempts_) {
    if (!attempt.request) continue;
    attempt.request->SampleConnection();
    progress_time_ = std::max(progress_time_, attempt.request->progress_time());
  }
  if (!is_reading_source_) return progress_time_;
  return std::max(progress_time_, context_.source.GetLastResponseTime(transfer_->chunk().blob));
}

void UpstreamFetch::RaiseToDemand() {
  if (std::exchange(urgency_.priority, Priority::kDemand) == Priority::kDemand) return;
  urgency_.needed_at = context_.clock.Now();
  demanded_.Set();
  for (Attempt& attempt : attempts_) {
    if (attempt.request) attempt.request->RaiseToDemand();
  }
}

BlockMask UpstreamFetch::GetMissingBlocks() const {
  return blocks_ & ~transfer_->GetAvailableBlocks();
}

void UpstreamFetch::PlanRoute() {
  knows_herd_ |= context_.herd_tracker.IsHerd(transfer_->chunk(), context_.clock.Now());
  route_ = context_.router.PlanRoute(transfer_->chunk(), max_level_, knows_herd_);
}

void UpstreamFetch::StartNextAttempt() {
  if (GetMissingBlocks() == 0) {
    Finish({});
    return;
  }
  // The source, which ends every route, is never suspected and never leaves the route.
  while (context_.peer_health.IsSuspected(route_.front().address)) route_.erase(route_.begin());
  if (route_.front().kind != HopKind::kSource) {
    Attempt& attempt = attempts_.emplace_back(std::move(route_.front()), context_.clock.Now());
    route_.erase(route_.begin());
    SendRequest(attempt);
    tasks_.Spawn(RunNodeAttempt(attempt));
  } else if (!std::exchange(is_reading_source_, true)) {
    attempts_.emplace_back(route_.front(), context_.clock.Now());
    tasks_.Spawn(ReadSource());
  }
  attempt_started_.NotifyAll();
  transfer_->changed().NotifyAll();
}

void UpstreamFetch::Finish(Status status) {
  tasks_.CancelAll();
  for (Attempt& attempt : attempts_) {
    if (attempt.request && attempt.is_stalled) {
      attempt.request->SampleConnection();
      const Duration stall = context_.clock.Now() - attempt.request->GetStallStartTime();
      if (stall >= kMinHedgeDelay) context_.peer_health.Suspect(attempt.hop.address);
    }
    attempt.request.reset();
  }
  is_finished_ = true;
  status_ = std::move(status);
  transfer_->changed().NotifyAll();
}

// After a failure, the subscriptions find their blocks missing and start another fetch.
Task<> UpstreamFetch::ReadFlash() {
  while (const BlockMask missing = GetMissingBlocks()) {
    const BlockRange run = GetFirstRun(missing);
    Result<Buffer> bytes = co_await transfer_->cache_handle()->LoadFromFlash(run);
    if (!bytes) {
      transfer_->RejectFlash();
      break;
    }
    transfer_->AddRun({run, std::move(*bytes), Tier::kFlash}, {});
  }
  Finish({});
}

Task<> UpstreamFetch::ReadSource() {
  Finish(co_await ReadFromSource(context_, *transfer_, blocks_, urgency_, demanded_));
}

void UpstreamFetch::SendRequest(Attempt& attempt) {
  const Hop& hop = attempt.hop;
  const Chunk& chunk = transfer_->chunk();
  wire::FetchRequestT request =
      MakeFetchRequest(chunk, GetMissingBlocks(), urgency_, attempt.start_time);
  request.level = static_cast<uint8_t>(hop.level);
  if (hop.kind == HopKind::kTreeParent) request.mode = wire::FetchMode::Relay;
  if (hop.kind == HopKind::kRedirectParent) request.mode = wire::FetchMode::Join;
  if (hop.kind == HopKind::kHostNode && context_.read_shared &&
      transfer_->accepts_shared_memory()) {
    request.mode = wire::FetchMode::ReadShared;
  }
  request.knows_herd = knows_herd_;
  request.accepts_bypass = hop.accepts_bypass;
  request.is_hot = context_.herd_tracker.IsHot(chunk, attempt.start_time);
  if (hop.accepts_redirect) {
    request.accepts_redirect = true;
    if (context_.cache != nullptr) request.relay_name = context_.node_name;
    request.preferred_relay = context_.herd_tracker.latest_relay();
    request.upload_backlog = context_.upload_backlog;
    request.is_tree_root = hop.is_tree_root;
  }
  attempt.request.emplace(context_, chunk, hop, request, [this](ByteView header, size_t) {
    const auto reply = ParseFetchReply(header, transfer_->chunk());
    return reply && reply->block_count > 0 ? transfer_->AllocateBlocks(GetReplyBlocks(*reply))
                                           : Buffer();
  });
}

Task<> UpstreamFetch::RunNodeAttempt(Attempt& attempt) {
  if (!attempt.request) co_return;
  const Status status = co_await ReceiveReplies(attempt, *attempt.request);
  progress_time_ = GetProgressTime();
  attempt.request.reset();
  attempt.is_running = false;
  if (!status) HandleNodeError(attempt.hop, status.error());
  const bool has_other_attempt = std::ranges::any_of(attempts_, &Attempt::is_running);
  if (&attempt == &attempts_.back() || !has_other_attempt || GetMissingBlocks() == 0) {
    StartNextAttempt();
  }
  transfer_->changed().NotifyAll();
}

Task<Status> UpstreamFetch::ReceiveReplies(Attempt& attempt, NodeRequest& request) {
  const Hop& hop = attempt.hop;
  const bool measures_last_reply = context_.config.hedging == HedgingMode::kPercentile;
  const auto record_latency = [&] {
    const TimePoint now = context_.clock.Now();
    context_.hedge_policy.RecordLatency(hop.kind, now - attempt.start_time, now);
  };
  for (bool is_first = true; GetMissingBlocks() != 0; is_first = false) {
    auto received = co_await request.ReceiveReply();
    if (!received) co_return std::unexpected(received.error());
    std::optional<NodeReply>& reply = *received;
    if (!reply || reply->fields.kind == wire::ReplyKind::Declined) co_return Status{};
    const wire::FetchReplyT& fields = reply->fields;
    if (is_first && !measures_last_reply) record_latency();
    if (fields.block_count > 0) {
      const Tier tier = GetObservedTier(hop.kind, static_cast<Tier>(fields.tier));
      transfer_->AddRun({GetReplyBlocks(fields), std::move(reply->payload), tier}, hop.node_name);
    } else if (fields.kind == wire::ReplyKind::Redirect || fields.kind == wire::ReplyKind::Herd) {
      if (max_level_ >= kFirstTreeLevel) FollowRedirect(hop, fields);
      co_return Status{};
    } else if (fields.progress_age_ms) {
      transfer_->changed().NotifyAll();
    }
  }
  if (measures_last_reply) record_latency();
  context_.peer_health.RecordSuccess(hop.address);
  if (hop.kind == HopKind::kTreeParent) {
    context_.herd_tracker.RecordHerd(transfer_->chunk(), context_.clock.Now());
  }
  co_return Status{};
}

void UpstreamFetch::FollowRedirect(Hop server, const wire::FetchReplyT& reply) {
  if (reply.kind == wire::ReplyKind::Herd) {
    context_.herd_tracker.RecordHerd(transfer_->chunk(), context_.clock.Now());
    if (!std::exchange(knows_herd_, true)) PlanRoute();
    return;
  }
  if (!std::exchange(server.accepts_redirect, false)) return;
  route_.insert(route_.begin(), std::move(server));
  for (const auto& relay :
       reply.relays | std::views::take(kMaxRedirectHopCount) | std::views::reverse) {
    auto hop = context_.router.FindRedirectHop(transfer_->chunk().key, relay->name, relay->depth);
    if (hop) route_.insert(route_.begin(), std::move(*hop));
  }
  context_.herd_tracker.RecordRedirect(transfer_->chunk(), route_.front().node_name,
                                       context_.clock.Now());
}

void UpstreamFetch::HandleNodeError(const Hop& hop, const Error& error) {
  LogDebug("fetch from a node failed", {{"address", hop.address}, {"error", error.message}});
  context_.stats.failover_bytes.Add(CountMaskBytes(GetMissingBlocks()));
  if (IsSourceError(error)) {
    // Only the source itself can fail a read.
    SkipToSource();
  } else {
    context_.peer_health.Suspect(hop.address);
  }
}

Task<> UpstreamFetch::MonitorProgress() {
  Clock& clock = context_.clock;
  while (!is_finished_) {
    const TimePoint check_time =
        is_reading_source_ ? CheckSourceAttempt(clock.Now()) : CheckCacheAttempts(clock.Now());
    co_await WaitUntil(clock, check_time, attempt_started_);
    // The time in which this process did not run counts against no node, and the replies that
    // arrived in it are read first.
    if (const Duration lateness = clock.Now() - check_time; lateness > kMaxTimerLateness) {
      start_time_ = std::min(std::max(start_time_, progress_time_) + lateness, clock.Now());
      co_await clock.Sleep(std::min(lateness, kMaxGracePeriod));
    }
  }
}

TimePoint UpstreamFetch::CheckCacheAttempts(TimePoint now) {
  const uint64_t missing_bytes = CountMaskBytes(GetMissingBlocks());
  const TimePoint progress_time = std::max(start_time_, GetProgressTime());
  Attempt& latest = attempts_.back();
  HedgePolicy& policy = context_.hedge_policy;
  const TimePoint stall_start = GetStallStartTime();
  const bool is_timer_hedge = context_.config.hedging == HedgingMode::kPercentile;
  const Duration hedge_delay = policy.GetHedgeDelay(latest.hop.kind, context_.download_backlog);
  const TimePoint hedge_time = (is_timer_hedge ? latest.start_time : stall_start) + hedge_delay;
  // A late stall fails over sooner, so that the next hop has time to answer before `source_time`.
  const TimePoint source_time = progress_time + GetProgressTimeout(attempts_.front().hop.kind);
  const Duration failover_delay =
      std::clamp(source_time - kAlternateHopTime - stall_start, kAlternateHopTime,
                 policy.GetFailoverDelay(latest.hop.kind));
  const TimePoint failover_time = context_.peer_health.IsSuspected(latest.hop.address)
                                      ? stall_start + kMinHedgeDelay
                                      : stall_start + failover_delay;

  if (now >= std::min(source_time, failover_time)) {
    context_.stats.failover_bytes.Add(missing_bytes);
  } else if (now >= hedge_time && policy.TrySpendBudget(missing_bytes)) {
    context_.stats.hedged_bytes.Add(missing_bytes);
  } else {
    return std::min({source_time, failover_time, now < hedge_time ? hedge_time : kNoDeadline});
  }

  // A node that answers but whose upstream makes no progress still serves its hits.
  latest.is_stalled = now >= stall_start + hedge_delay;
  if (latest.is_stalled && context_.activity != nullptr) {
    context_.activity->RecordStall(now, latest.hop.node_name, now - stall_start);
  }
  LogDebug("trying another hop", {{"node", context_.node_name},
                                  {"address", latest.hop.address},
                                  {"level", latest.hop.level},
                                  {"stall_ms", (now - stall_start) / 1ms},
                                  {"age_ms", (now - start_time_) / 1ms},
                                  {"skips_to_source", now >= source_time}});
  if (now >= failover_time &&
      context_.rpc.GetProgress(latest.hop.address).last_receive_time <= stall_start) {
    context_.peer_health.Suspect(latest.hop.address);
  }
  if (now >= source_time) SkipToSource();
  StartNextAttempt();
  return now;
}

TimePoint UpstreamFetch::CheckSourceAttempt(TimePoint now) {
  const TimePoint retry_time =
      std::max(attempts_.back().start_time, GetProgressTime()) + kCacheRetryInterval;
  if (now < retry_time) return retry_time;
  std::erase_if(attempts_, [](const Attempt& attempt) { return !attempt.is_running; });
  if (attempts_.size() == 1) {
    PlanRoute();
    StartNextAttempt();
  }
  return now + kCacheRetryInterval;
}

TimePoint UpstreamFetch::GetStallStartTime() const {
  TimePoint stall_start = start_time_;
  for (const Attempt& attempt : attempts_) {
    if (attempt.request) stall_start = std::max(stall_start, attempt.request->GetStallStartTime());
  }
  return stall_start;
}

}  // namespace tidepool
