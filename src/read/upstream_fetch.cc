#include "read/upstream_fetch.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "read/activity.h"
#include "read/receive_buffer.h"
#include "read/source_read.h"
#include "source/source_store.h"

namespace tidepool {
namespace {

// A timer that fires later than this shows that this process was paused or starved of CPU.
constexpr Duration kMaxTimerLateness = 2ms;
constexpr Duration kMaxGracePeriod = 50ms;
// While the source does not answer, the cache tiers are tried again at this interval.
constexpr Duration kCacheRetryInterval = 2s;
constexpr uint64_t kBulkBacklog = 12 << 20;

// Converts the tier that a server reports to the tier as seen from this host.
Tier GetObservedTier(HopKind kind, Tier reported) {
  if (kind == HopKind::kTreeParent || kind == HopKind::kRedirectParent) return Tier::kPeer;
  if (kind == HopKind::kHostNode || reported > Tier::kFlash) return reported;
  return kind == HopKind::kRegional ? Tier::kRegional : Tier::kPeer;
}

LatencyClass ClassifyHop(const ReadContext& context, const Hop& hop) {
  if (hop.kind == HopKind::kHostNode) return LatencyClass::kHostNode;
  if (!context.rpc.GetProgress(hop.address).is_connected) return LatencyClass::kFirstContact;
  return hop.kind == HopKind::kRegional ? LatencyClass::kRegional : LatencyClass::kPeer;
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
      route_(context, transfer_->chunk(), CountMaskBytes(blocks_), max_level),
      start_time_(context.clock.Now()),
      observation_time_(start_time_) {
  if ((blocks_ & ~transfer_->GetFlashBlocks()) == 0) {
    tasks_.Spawn(ReadFlash());
    return;
  }
  backlog_bytes_ = CountMaskBytes(blocks_);
  context_.fetch_backlog += backlog_bytes_;
  context_.hedge_policy.EarnBudget(backlog_bytes_);
  StartNextAttempt();
  tasks_.Spawn(MonitorProgress());
}

int UpstreamFetch::GetLevel() const {
  int level = attempts_.empty() || is_reading_source() ? kSourceLevel : kReaderLevel;
  for (const Attempt& attempt : attempts_) {
    if (attempt.request) level = std::min(level, attempt.hop.level);
  }
  return level;
}

void UpstreamFetch::SampleProgress() {
  for (Attempt& attempt : attempts_) {
    if (!attempt.request) continue;
    attempt.request->SampleConnection();
    progress_time_ = std::max(progress_time_, attempt.request->progress_time());
  }
}

TimePoint UpstreamFetch::GetProgressTime() {
  SampleProgress();
  if (!is_reading_source()) return progress_time_;
  const TimePoint response_time = context_.source.GetLastResponseTime(transfer_->chunk().blob);
  return std::max(progress_time_, std::min(response_time, source_silence_start_));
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

void UpstreamFetch::StartNextAttempt() {
  if (GetMissingBlocks() == 0) {
    Finish({});
  } else if (std::optional<Hop> hop = route_.PopHop()) {
    StartNodeAttempt(std::move(*hop));
  } else {
    StartSourceAttempt();
  }
}

void UpstreamFetch::StartNodeAttempt(Hop hop) {
  Attempt& attempt = attempts_.emplace_back(std::move(hop), context_.clock.Now());
  attempt.latency_class = ClassifyHop(context_, attempt.hop);
  progress_timeout_ = std::max(progress_timeout_, attempt.hop.progress_timeout);
  queue_start_time_ = attempt.start_time;
  SendRequest(attempt);
  tasks_.Spawn(RunNodeAttempt(attempt));
  attempts_changed_.NotifyAll();
}

void UpstreamFetch::StartSourceAttempt() {
  if (!is_reading_source()) source_attempt_.Spawn(ReadSource());
}

void UpstreamFetch::Finish(Status status) {
  tasks_.CancelAll();
  source_attempt_.CancelAll();
  if (context_.clock.Now() < refund_deadline_) {
    context_.hedge_policy.RefundBudget(std::exchange(hedged_bytes_, 0));
  }
  for (Attempt& attempt : attempts_) {
    if (attempt.request && attempt.is_stalled) {
      attempt.request->SampleConnection();
      const Duration stall = context_.clock.Now() - attempt.request->GetStallStartTime();
      context_.RecordLostAttempt(attempt.latency_class, attempt.hop, stall,
                                 std::exchange(hedged_bytes_, 0));
    }
    attempt.request.reset();
  }
  context_.fetch_backlog -= std::exchange(backlog_bytes_, 0);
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
  const auto read_blocks = [&](BlockMask blocks) {
    return ReadFromSource(context_, *transfer_, blocks, urgency_, demanded_, source_silence_start_);
  };
  // On congested links, a report of progress is often still in transit. One block keeps this node's
  // waiters from timing out too, and the rest is read only if no report arrives.
  if (has_timed_out_ && is_bulk_) {
    const uint32_t block = GetFirstRun(GetMissingBlocks()).begin;
    if (co_await read_blocks(ToBlockMask({block, block + 1}))) {
      co_await context_.clock.Sleep(context_.hedge_policy.GetMaxStatusDelay());
    }
  }
  Finish(co_await read_blocks(blocks_));
}

void UpstreamFetch::SendRequest(Attempt& attempt) {
  const Hop& hop = attempt.hop;
  const Chunk& chunk = transfer_->chunk();
  wire::FetchRequestT request =
      MakeFetchRequest(chunk, GetMissingBlocks(), urgency_, attempt.start_time);
  route_.SetRoutingFields(hop, request);
  if (hop.kind == HopKind::kHostNode && context_.read_shared &&
      transfer_->accepts_shared_memory()) {
    request.mode = wire::FetchMode::ReadShared;
  }
  auto allocate_payload = [&chunk, buffer = ReceiveBuffer(*transfer_, request.blocks)](
                              ByteView header, size_t) mutable {
    const auto reply = ParseFetchReply(header, chunk);
    return reply && reply->block_count > 0 ? buffer.TakeBlocks(GetReplyBlocks(*reply)) : Buffer();
  };
  attempt.request.emplace(context_, chunk, hop, request, std::move(allocate_payload));
}

Task<> UpstreamFetch::RunNodeAttempt(Attempt& attempt) {
  if (!attempt.request) co_return;
  const Status status = co_await ReceiveReplies(attempt, *attempt.request);
  SampleProgress();
  attempt.request.reset();
  if (!status) {
    LogDebug("fetch from a node failed",
             {{"address", attempt.hop.address}, {"error", status.error().message}});
    context_.stats.failover_bytes.Add(CountMaskBytes(GetMissingBlocks()));
    if (IsSourceError(status.error())) {
      // Only the source itself can fail a read.
      route_.SkipToSource();
    } else {
      context_.peer_health.Suspect(attempt.hop.address);
    }
  }
  if (&attempt == &attempts_.back() || !HasNodeAttempt() || GetMissingBlocks() == 0) {
    StartNextAttempt();
  }
  transfer_->changed().NotifyAll();
}

Task<Status> UpstreamFetch::ReceiveReplies(Attempt& attempt, NodeRequest& request) {
  const Hop& hop = attempt.hop;
  const bool measures_last_reply = context_.config.hedging == HedgingMode::kPercentile;
  const auto record_latency = [&] {
    const TimePoint now = context_.clock.Now();
    context_.hedge_policy.RecordLatency(attempt.latency_class, now - attempt.start_time, now);
  };
  for (bool is_first = true; GetMissingBlocks() != 0; is_first = false) {
    auto received = co_await request.ReceiveReply();
    if (!received) co_return std::unexpected(received.error());
    std::optional<NodeReply>& reply = *received;
    if (!reply) co_return Status{};
    const wire::FetchReplyT& fields = reply->fields;
    if (fields.kind == wire::ReplyKind::Declined) {
      if (hop.kind == HopKind::kTreeParent) {
        context_.herd_tracker.RecordDecline(transfer_->chunk(), context_.clock.Now());
      }
      co_return Status{};
    }
    if (is_first && !measures_last_reply) record_latency();
    if (fields.block_count > 0) {
      const Tier tier = GetObservedTier(hop.kind, static_cast<Tier>(fields.tier));
      transfer_->AddRun({GetReplyBlocks(fields), std::move(reply->payload), tier}, hop.node_name);
    } else if (fields.kind == wire::ReplyKind::Redirect || fields.kind == wire::ReplyKind::Herd) {
      route_.FollowRedirect(hop, fields);
      co_return Status{};
    }
    HandleProgress(fields);
  }
  if (measures_last_reply) record_latency();
  context_.peer_health.RecordSuccess(hop.address);
  if (hop.kind == HopKind::kTreeParent) {
    context_.herd_tracker.RenewHerd(transfer_->chunk(), context_.clock.Now());
  }
  co_return Status{};
}

void UpstreamFetch::HandleProgress(const wire::FetchReplyT& reply) {
  const TimePoint now = context_.clock.Now();
  if (reply.kind == wire::ReplyKind::Waiting) queue_start_time_ = now;
  SampleProgress();
  // When the caches recover from a timeout, their waiters must not all keep reading the source.
  if (has_timed_out_ && progress_time_ + 2 * kStatusInterval > now) {
    has_timed_out_ = false;
    source_attempt_.CancelAll();
    attempts_changed_.NotifyAll();
  }
  transfer_->changed().NotifyAll();
}

Task<> UpstreamFetch::MonitorProgress() {
  Clock& clock = context_.clock;
  while (!is_finished_) {
    const TimePoint check_time =
        is_reading_source() ? CheckSourceAttempt(clock.Now()) : CheckCacheAttempts(clock.Now());
    co_await WaitUntil(clock, check_time, attempts_changed_);
    // The time in which this process did not run counts against no node, and the replies that
    // arrived in it are read first.
    if (const Duration lateness = clock.Now() - check_time; lateness > kMaxTimerLateness) {
      start_time_ += lateness;
      observation_time_ =
          std::min(std::max(observation_time_, progress_time_) + lateness, clock.Now());
      co_await clock.Sleep(std::min(lateness, kMaxGracePeriod));
    }
  }
}

TimePoint UpstreamFetch::CheckCacheAttempts(TimePoint now) {
  Attempt& latest = attempts_.back();
  const TimePoint progress_time = std::max(observation_time_, GetProgressTime());
  const TimePoint stall_start = GetStallStartTime();
  max_download_backlog_ = std::max(max_download_backlog_, context_.download_backlog);
  is_bulk_ |= context_.fetch_backlog >= std::min(kBulkBacklog, context_.buffer_limit / 4);
  const StallDeadlines deadlines = context_.hedge_policy.GetDeadlines(
      {.latest_class = ClassifyHop(context_, latest.hop),
       .is_latest_suspected = context_.peer_health.IsSuspected(latest.hop.address),
       .start_time = start_time_,
       .latest_start_time = latest.start_time,
       .stall_start_time = stall_start,
       .queue_start_time = std::max(observation_time_, queue_start_time_),
       .progress_time = progress_time,
       .progress_timeout = progress_timeout_,
       .download_backlog = context_.download_backlog,
       .max_download_backlog = max_download_backlog_,
       .is_bulk = is_bulk_});

  const uint64_t missing_bytes = CountMaskBytes(GetMissingBlocks());
  const TimePoint failover_time = std::min(deadlines.failover, deadlines.source);
  if (now >= failover_time) {
    context_.stats.failover_bytes.Add(missing_bytes);
  } else if (now >= deadlines.hedge && context_.hedge_policy.TrySpendBudget(missing_bytes)) {
    context_.stats.hedged_bytes.Add(missing_bytes);
    hedged_bytes_ = missing_bytes;
    const Duration queue_time = now - queue_start_time_;
    refund_deadline_ = queue_time >= kMinQueueTimeout ? now + (queue_time / 4) : now;
  } else {
    return deadlines.GetNextCheckTime(now);
  }

  LogDebug("trying another hop", {{"node", context_.node_name},
                                  {"address", latest.hop.address},
                                  {"level", latest.hop.level},
                                  {"stall_ms", (now - stall_start) / 1ms},
                                  {"no_progress_ms", (now - progress_time) / 1ms},
                                  {"skips_to_source", now >= deadlines.source}});
  // A node that answers, but whose upstream makes no progress, still serves its hits.
  if (now - stall_start >= kMinHedgeDelay) {
    RecordStall(latest, stall_start, now >= deadlines.failover);
  }
  has_timed_out_ = now >= deadlines.source;
  if (has_timed_out_) {
    StartSourceAttempt();
  } else {
    StartNextAttempt();
  }
  return now;
}

void UpstreamFetch::RecordStall(Attempt& attempt, TimePoint stall_start, bool is_failover) {
  const Hop& hop = attempt.hop;
  attempt.is_stalled = true;
  if (is_failover && context_.rpc.GetProgress(hop.address).last_receive_time <= stall_start) {
    context_.peer_health.Suspect(hop.address);
  }
  if (context_.activity == nullptr) return;
  const TimePoint now = context_.clock.Now();
  context_.activity->RecordStall(now, hop.node_name, now - stall_start);
}

TimePoint UpstreamFetch::CheckSourceAttempt(TimePoint now) {
  const TimePoint retry_time = std::max(observation_time_, GetProgressTime()) + kCacheRetryInterval;
  if (now < retry_time) return retry_time;
  if (!HasNodeAttempt()) {
    attempts_.clear();
    route_.Restart();
    StartNextAttempt();
  }
  // A fetch that depends on no other host holds up all readers of the chunk, and the alternate may
  // still reach the source.
  const bool waits_for_host = std::ranges::any_of(attempts_, [](const Attempt& attempt) {
    return attempt.request && attempt.hop.kind != HopKind::kRegional;
  });
  if (!waits_for_host && max_level_ > kRegionalLevel) {
    if (auto hop = context_.router.FindAlternateHop(transfer_->chunk().key)) {
      StartNodeAttempt(std::move(*hop));
    }
  }
  return now + kCacheRetryInterval;
}

bool UpstreamFetch::HasNodeAttempt() const {
  return std::ranges::any_of(attempts_,
                             [](const Attempt& attempt) { return attempt.request.has_value(); });
}

TimePoint UpstreamFetch::GetStallStartTime() const {
  TimePoint stall_start = observation_time_;
  for (const Attempt& attempt : attempts_) {
    if (attempt.request) stall_start = std::max(stall_start, attempt.request->GetStallStartTime());
  }
  return stall_start;
}

}  // namespace tidepool
