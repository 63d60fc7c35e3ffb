#include "read/fetch/upstream_fetch.h"

#include <algorithm>
#include <bit>
#include <boost/scope/defer.hpp>
#include <utility>

#include "base/log.h"
#include "base/serialization.h"
#include "read/fetch/receive_buffer.h"
#include "read/fetch/source_reader.h"
#include "read/routing/routing.h"
#include "rpc/hint_sender.h"

namespace tidepool {
namespace {

// A timer that fires later than this shows that this process was paused or starved of CPU.
constexpr Duration kMaxTimerLateness = 2ms;
constexpr Duration kMaxGracePeriod = 50ms;
// A smaller change of a deadline is not worth a message on every hop.
constexpr Duration kMinDeadlineAdvance = 20ms;
// While the source does not answer, the cache tiers are tried again at this interval.
constexpr Duration kCacheRetryInterval = 2s;
// How long a fetch waits for a degraded node. In a restore, every link is busy.
constexpr Duration kDegradedNodeTimeout = 200ms;
constexpr Duration kDegradedNodeRestoreTimeout = 1600ms;
// Longer than a usual source read, whose records would displace other delays.
constexpr Duration kMinCompleteHopWait = 100ms;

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

UpstreamFetch::UpstreamFetch(const FetchDependencies& dependencies, TransferPtr transfer,
                             BlockRange blocks, const SectorRange& needed, int max_level,
                             SchedulingParameters scheduling)
    : dependencies_(dependencies),
      transfer_(std::move(transfer)),
      blocks_(ToBlockMask(blocks)),
      sectors_(transfer_->SelectSectors(blocks_, needed)),
      scheduling_(scheduling),
      route_(dependencies.routing, transfer_->chunk(), blocks_, max_level),
      monitor_(dependencies.stalls, IsOnFlash() ? 0 : CountMaskBytes(blocks_)) {
  transfer_->fetches().push_back(this);
  if (IsOnFlash()) {
    is_reading_flash_ = true;
    tasks_.Spawn(ReadFlash());
    return;
  }
  StartNextAttempt();
  tasks_.Spawn(MonitorProgress());
}

UpstreamFetch::~UpstreamFetch() {
  if (!is_finished_) RecordHopWait();
  std::erase(transfer_->fetches(), this);
}

// A read that times out has no reply that names its tier, so each hop records the next one. An
// owner's fetch continues after that timeout, so long complete fetches are recorded too.
void UpstreamFetch::RecordHopWait() {
  if (scheduling_.priority != Priority::kDemand) return;
  const bool is_complete = GetMissingBlocks() == 0;
  const Duration min_duration = is_complete ? kMinCompleteHopWait : kMinRecordedDelay;
  if (is_reading_flash_ || is_reading_source()) {
    monitor_.RecordHopWait(is_reading_flash_ ? Tier::kFlash : Tier::kSource, {}, min_duration);
    return;
  }
  if (attempts_.empty()) return;
  const Hop& hop = attempts_.back().hop;
  const Tier tier = GetObservedTier(hop.kind, Tier::kMemory);
  if (tier == Tier::kRegional || (tier == Tier::kPeer && !is_complete)) {
    monitor_.RecordHopWait(tier, hop.node_name, min_duration);
  }
}

int UpstreamFetch::GetLevel() const {
  int level = attempts_.empty() || is_reading_source() ? kSourceLevel : kReaderLevel;
  for (const Attempt& attempt : attempts_) {
    // A stalled attempt may never deliver, so it cannot break a cycle through a later one.
    const bool is_superseded = attempt.is_stalled && &attempt != &attempts_.back();
    if (attempt.request && !is_superseded) level = std::min(level, attempt.hop.level);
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
  if (is_reading_flash_) return transfer_->cache_handle()->GetFlashProgressTime();
  SampleProgress();
  if (!is_reading_source()) return progress_time_;
  if (is_probing_source_ && source_silence_start_ == nullptr) {
    return std::max(progress_time_, dependencies_.source.last_block_time());
  }
  const TimePoint response_time = dependencies_.source.GetLastResponseTime(transfer_->chunk());
  return std::max(progress_time_,
                  std::min(response_time, source_silence_start_ != nullptr ? *source_silence_start_
                                                                           : kNoDeadline));
}

bool UpstreamFetch::IsDegraded() const {
  if (is_reading_source()) return dependencies_.source.IsDegraded(transfer_->chunk());
  return !attempts_.empty() && attempts_.back().request &&
         dependencies_.rpc.GetProgress(attempts_.back().hop.address).is_link_slow;
}

void UpstreamFetch::RaiseToDemand(TimePoint deadline) {
  if (scheduling_.priority == Priority::kDemand &&
      scheduling_.needed_at < deadline + kMinDeadlineAdvance) {
    return;
  }
  scheduling_.RaiseToDemand(deadline);
  demanded_.Advance(deadline);
  for (Attempt& attempt : attempts_) {
    if (attempt.request) attempt.request->RaiseToDemand(deadline);
  }
}

void UpstreamFetch::ShortenTimeout() {
  monitor_.RecordTimeoutNotice();
  attempts_changed_.NotifyAll();
}

BlockMask UpstreamFetch::GetMissingBlocks() const {
  return blocks_ & ~transfer_->GetAvailableBlocks(sectors_);
}

void UpstreamFetch::StartNextAttempt() {
  if (GetMissingBlocks() == 0) {
    Finish({});
    return;
  }
  if (StartNextNodeAttempt()) return;
  // In a restore, a node that is merely late would read a second copy.
  has_timed_out_ = HasNodeAttempt() && route_.IsHot();
  StartSourceAttempt();
}

bool UpstreamFetch::StartNextNodeAttempt() {
  StallDetector& stalls = dependencies_.stalls;
  while (std::optional<Hop> hop = route_.PopHop(stalls.download_backlog())) {
    if (stalls.health().IsSuspected(hop->address)) {
      if (hop->kind == HopKind::kOwner && !IsRestore()) tasks_.Spawn(RetrySlowNode(*hop));
      continue;
    }
    StartNodeAttempt(std::move(*hop));
    return true;
  }
  return false;
}

void UpstreamFetch::StartNodeAttempt(Hop hop, bool is_retry) {
  Attempt& attempt = attempts_.emplace_back(std::move(hop), dependencies_.clock.Now(), is_retry);
  attempt.latency_class = dependencies_.stalls.ClassifyHop(attempt.hop);
  monitor_.RecordQueueStart(attempt.hop, attempt.start_time);
  if (attempts_.size() == 1) {
    monitor_.InheritWait(
        dependencies_.stalls.batch_failures().GetWaitStartTime(attempt.hop.address));
  }
  SendRequest(attempt);
  tasks_.Spawn(RunNodeAttempt(attempt));
  attempts_changed_.NotifyAll();
}

void UpstreamFetch::StartSourceAttempt() {
  if (!is_reading_source()) source_attempt_.Spawn(ReadSource());
}

void UpstreamFetch::Finish(Status status) {
  RecordHopWait();
  tasks_.CancelAll();
  source_attempt_.CancelAll();
  monitor_.RecordFetchEnd();
  for (Attempt& attempt : attempts_) {
    if (attempt.request && status) InformUnreachedOwner(attempt.hop);
    if (attempt.request && attempt.is_stalled) {
      attempt.request->SampleConnection();
      monitor_.RecordLostAttempt(attempt.hop, attempt.request->GetStallStartTime());
    }
    if (attempt.failover) {
      dependencies_.stalls.failover_window().RecordEnd(*attempt.failover, status && attempt.request,
                                                       dependencies_.clock.Now());
    }
    attempt.failover.reset();
    attempt.request.reset();
  }
  is_finished_ = true;
  status_ = std::move(status);
  transfer_->changed().NotifyAll();
}

// An owner completes the misses that it retains, but only if their request reaches it.
void UpstreamFetch::InformUnreachedOwner(const Hop& hop) {
  if (hop.kind != HopKind::kOwner || dependencies_.rpc.GetProgress(hop.address).is_connected ||
      route_.IsHot()) {
    return;
  }
  wire::FetchRequestT request = MakeFetchRequest(
      transfer_->chunk(), blocks_, {.priority = Priority::kPrefetch, .job_id = scheduling_.job_id},
      dependencies_.clock.Now());
  request.mode = wire::FetchMode::Warm;
  request.level = kOwnerLevel;
  request.chunk->sectors = {};
  dependencies_.hints.SendHint(hop.address, kFetchMethod, Serialize(request));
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

Task<Status> UpstreamFetch::ReadSourceBlocks(BlockMask blocks) {
  return dependencies_.source.ReadBlocks(*transfer_, blocks, sectors_, scheduling_, demanded_,
                                         source_silence_start_);
}

Task<Status> UpstreamFetch::ReadFirstMissingBlock() {
  const uint32_t block = GetFirstRun(GetMissingBlocks()).begin;
  const BlockMask mask = ToBlockMask({block, block + 1});
  probed_blocks_ |= mask;
  return ReadSourceBlocks(mask);
}

Task<> UpstreamFetch::ReadSource() {
  if (has_timed_out_ && (monitor_.is_bulk() || route_.IsHot())) co_await WaitForDelayedProgress();
  const uint64_t missing_bytes = CountMaskBytes(GetMissingBlocks());
  const Status status = co_await ReadSourceBlocks(blocks_);
  if (status) dependencies_.stalls.RecordReceivedBytes(missing_bytes);
  Finish(status);
}

// On congested links and hosts that are short of CPU, a report of progress is often still in
// transit, and all hosts of a subtree time out. Each engine then reads only single blocks, which
// keep its own waiters from timing out, until a report could have crossed the tree.
Task<> UpstreamFetch::WaitForDelayedProgress() {
  Clock& clock = dependencies_.clock;
  const int tree_height = std::bit_width(dependencies_.routing.router().host_count());
  const TimePoint start_time = clock.Now();
  const auto is_report_expected = [&](const Attempt& attempt) {
    return attempt.request &&
           clock.Now() < std::min(start_time + (tree_height * attempt.request->status_delay()),
                                  attempt.request->GetStallStartTime() + kFailoverDelay);
  };
  is_probing_source_ = true;
  const boost::scope::defer_guard on_exit([&] { is_probing_source_ = false; });
  do {
    if (route_.IsHot() && std::ranges::none_of(attempts_, is_report_expected)) SkipSilentNodes();
    if (dependencies_.source.TryStartProbe()) {
      if (!co_await ReadFirstMissingBlock()) co_return;
    }
    const Duration latency = dependencies_.stalls.GetNormalLatency(LatencyClass::kPeer);
    co_await clock.Sleep(std::clamp(latency * 3 / 2, kPollInterval, kMaxProgressGap));
  } while (GetMissingBlocks() != 0 && std::ranges::any_of(attempts_, is_report_expected));

  // Where first contacts are slow, the first host of a chain may still be connecting to its
  // upstream.
  if (!has_timed_out_ || !monitor_.is_bulk() || !route_.IsHot()) co_return;
  const TimePoint end_time = clock.Now() + dependencies_.stalls.GetFirstContactTimeout();
  for (TimePoint read_time = clock.Now() + kMaxProgressGap;
       read_time <= end_time && GetMissingBlocks() != 0 && HasNodeAttempt();
       read_time = clock.Now() + kMaxProgressGap) {
    SkipSilentNodes();
    const Status status = co_await ReadFirstMissingBlock();
    if (!status || GetMissingBlocks() == 0) co_return;
    co_await clock.SleepUntil(read_time);
  }
}

// Two silent hops use up the timeout, although a later one may have the chunk. Its first block
// cancels the source attempt.
void UpstreamFetch::SkipSilentNodes() {
  SampleProgress();
  const auto is_responsive = [now = dependencies_.clock.Now()](const Attempt& attempt) {
    return attempt.request && now < attempt.request->GetStallStartTime() + kPollInterval;
  };
  if (std::ranges::none_of(attempts_, is_responsive)) StartNextNodeAttempt();
}

void UpstreamFetch::SendRequest(Attempt& attempt) {
  const Hop& hop = attempt.hop;
  const Chunk& chunk = transfer_->chunk();
  wire::FetchRequestT request =
      MakeFetchRequest(chunk, GetMissingBlocks(), scheduling_, attempt.start_time);
  request.chunk->sectors = EncodeSectors(sectors_);
  route_.PrepareRequest(hop, request);
  // A tree has its own rule for a slow edge, and a root that is declined costs a second copy.
  if (!attempt.is_retry && !route_.uses_tree()) {
    request.min_rate = static_cast<float>(dependencies_.stalls.GetMinNodeRate());
    request.normal_latency_ms = static_cast<uint16_t>(
        std::min(dependencies_.stalls.GetNormalLatency(LatencyClass::kPeer), kFaultMemoryTime) /
        1ms);
  }
  if (hop.kind == HopKind::kHostNode && transfer_->accepts_shared_memory()) {
    request.mode = wire::FetchMode::ReadShared;
  }
  auto allocate_payload = [&chunk, buffer = ReceiveBuffer(*transfer_, request.blocks)](
                              ByteView header, size_t) mutable {
    const auto reply = ParseFetchReply(header, chunk);
    return reply && reply->block_count > 0 ? buffer.TakeBlocks(GetReplyBlocks(*reply)) : Buffer();
  };
  attempt.request.emplace(dependencies_, chunk, hop, request, std::move(allocate_payload),
                          sectors_);
}

Task<> UpstreamFetch::RunNodeAttempt(Attempt& attempt) {
  if (!attempt.request) co_return;
  const Status status = co_await ReceiveReplies(attempt, *attempt.request);
  SampleProgress();
  attempt.request.reset();
  if (!status) {
    LogDebug("fetch from a node failed",
             {{"address", attempt.hop.address}, {"error", status.error().message}});
    dependencies_.stats.failover_bytes.Add(CountMaskBytes(GetMissingBlocks()));
    if (IsSourceError(status.error())) {
      // Only the source itself can fail a read.
      route_.SkipToSource();
    } else {
      dependencies_.stalls.health().Suspect(attempt.hop.address);
    }
  }
  if (&attempt == &attempts_.back() || !HasNodeAttempt() || GetMissingBlocks() == 0) {
    StartNextAttempt();
  }
  transfer_->changed().NotifyAll();
}

Task<Status> UpstreamFetch::ReceiveReplies(Attempt& attempt, NodeRequest& request) {
  const Hop& hop = attempt.hop;
  for (bool is_first = true; GetMissingBlocks() != 0; is_first = false) {
    auto received = co_await request.ReceiveReply();
    if (!received) co_return std::unexpected(received.error());
    std::optional<NodeReply>& reply = *received;
    if (!reply) co_return Status{};
    const wire::FetchReplyT& fields = reply->fields;
    if (is_first && fields.kind != wire::ReplyKind::Declined) {
      dependencies_.stalls.RecordFirstReply(attempt.latency_class, attempt.start_time);
    }
    if (fields.is_late && hop.kind != HopKind::kAlternate) tasks_.Spawn(RetrySlowNode(hop));
    if (route_.HandleReply(hop, fields)) co_return Status{};
    if (fields.kind == wire::ReplyKind::Waiting) {
      monitor_.RecordQueueStart(hop, request.GetStallStartTime());
    }
    if (fields.block_count > 0) {
      HandleReturnedProbes(ToBlockMask(GetReplyBlocks(fields)));
      dependencies_.stalls.RecordReceivedBytes(
          transfer_->chunk().GetByteCount(GetReplyBlocks(fields)));
      const Tier tier = GetObservedTier(hop.kind, static_cast<Tier>(fields.tier));
      transfer_->AddRun({GetReplyBlocks(fields), std::move(reply->payload), tier, reply->sectors},
                        hop.node_name);
    }
    HandleProgress();
  }
  dependencies_.stalls.health().RecordSuccess(hop.address);
  if (attempt.is_retry) dependencies_.stalls.SuspendDeclines();
  route_.RecordCompletion(hop);
  co_return Status{};
}

// The next tier may be slower than a node that declined or was skipped, as when all links are slow.
Task<> UpstreamFetch::RetrySlowNode(Hop hop) {
  do {
    co_await dependencies_.clock.Sleep(dependencies_.stalls.GetNextTierTimeout());
  } while (dependencies_.clock.Now() < scheduling_.needed_at);
  if (dependencies_.stalls.health().IsSuspected(hop.address)) co_return;
  StartNodeAttempt(std::move(hop), /*is_retry=*/true);
}

// If the chunk's owner is below this host in the tree, this fetch's probes return to it through its
// upstream. That upstream's progress is then this fetch's own, and must not cancel the source read.
void UpstreamFetch::HandleReturnedProbes(BlockMask received_blocks) {
  const BlockMask own_blocks = probed_blocks_ & ~GetMissingBlocks();
  if (!transfer_->has_tree_child() || (received_blocks & ~own_blocks) != 0) return;
  has_timed_out_ = false;
  StartSourceAttempt();
}

void UpstreamFetch::HandleProgress() {
  SampleProgress();
  // When the caches recover from a timeout, their waiters must not all keep reading the source.
  if (has_timed_out_ && progress_time_ + 2 * kStatusInterval > dependencies_.clock.Now()) {
    has_timed_out_ = false;
    source_attempt_.CancelAll();
    attempts_changed_.NotifyAll();
  }
  transfer_->changed().NotifyAll();
}

Task<> UpstreamFetch::MonitorProgress() {
  Clock& clock = dependencies_.clock;
  while (!is_finished_) {
    const TimePoint check_time =
        is_reading_source() ? CheckSourceAttempt(clock.Now()) : CheckCacheAttempts();
    co_await WaitUntil(clock, check_time, attempts_changed_);
    // The time in which this process did not run counts against no node, and the replies that
    // arrived in it are read first.
    if (const Duration lateness = clock.Now() - check_time; lateness > kMaxTimerLateness) {
      monitor_.RecordOwnPause(lateness, progress_time_);
      co_await clock.Sleep(std::min(lateness, kMaxGracePeriod));
    }
  }
}

TimePoint UpstreamFetch::CheckCacheAttempts() {
  AttemptProgress progress{.progress_time = GetProgressTime(),
                           .missing_bytes = CountMaskBytes(GetMissingBlocks()),
                           .is_restore = IsRestore()};
  for (const Attempt& attempt : attempts_) {
    if (!attempt.request) continue;
    progress.stall_start_time =
        std::max(progress.stall_start_time, attempt.request->GetStallStartTime());
  }
  const StallDecision decision = monitor_.GetNextAction(attempts_.back().hop, progress);
  if (decision.check_time) {
    const TimePoint now = dependencies_.clock.Now();
    return std::min({*decision.check_time, CheckTimeoutNotice(now), CheckDegradedNode(now)});
  }

  attempts_.back().is_stalled |= decision.is_stalled;
  has_timed_out_ = decision.has_timed_out;
  if (decision.has_timed_out) {
    StartSourceAttempt();
  } else {
    StartNextAttempt();
  }
  return dependencies_.clock.Now();
}

TimePoint UpstreamFetch::CheckTimeoutNotice(TimePoint now) {
  // The notice also raises the request to a demand read that is due now.
  if (scheduling_.priority != Priority::kDemand || scheduling_.IsEarly(now)) return kNoDeadline;
  const TimePoint notice_time = monitor_.GetTimeoutNoticeTime(progress_time_);
  if (now < notice_time) return notice_time;
  for (Attempt& attempt : attempts_) {
    if (attempt.request) attempt.request->SendTimeoutNotice();
  }
  return kNoDeadline;
}

// A degraded node reports progress however slow it is, so no timeout passes it. The host's own node
// has the same link as its clients, and a restore's relays have their own rule for a slow edge.
TimePoint UpstreamFetch::CheckDegradedNode(TimePoint now) {
  Attempt& attempt = attempts_.back();
  if (!attempt.request || !attempt.request->is_degraded() || scheduling_.IsEarly(now) ||
      attempt.hop.kind == HopKind::kHostNode ||
      (IsRestore() && attempt.hop.kind != HopKind::kRegional)) {
    return kNoDeadline;
  }
  const TimePoint failover_time =
      attempt.start_time + (IsRestore() ? kDegradedNodeRestoreTimeout : kDegradedNodeTimeout);
  if (now < failover_time) return failover_time;
  // If this engine's own source reads are slow too, a duplicate would only take capacity from them.
  if (dependencies_.source.IsLinkCongested(transfer_->chunk())) return now + kPollInterval;
  FailoverWindow& window = dependencies_.stalls.failover_window();
  if (!window.CanStart(now)) return now + kPollInterval;
  attempt.failover.emplace(window, now, now - attempt.start_time);
  dependencies_.stats.failover_bytes.Add(CountMaskBytes(GetMissingBlocks()));
  StartNextAttempt();
  return now;
}

TimePoint UpstreamFetch::CheckSourceAttempt(TimePoint now) {
  const TimePoint retry_time =
      std::max(monitor_.observation_time(), GetProgressTime()) + kCacheRetryInterval;
  if (now < retry_time) return retry_time;
  if (!HasNodeAttempt()) {
    attempts_.clear();
    route_.Restart();
    StartNextAttempt();
  } else if (attempts_.back().hop.kind == HopKind::kHostNode) {
    // The request may be queued behind reads that wait for the source, while a peer has its blocks.
    StartNextNodeAttempt();
  }
  // A fetch that depends on no other host holds up all readers of the chunk, and the alternate may
  // still reach the source.
  const bool waits_for_host = std::ranges::any_of(attempts_, [](const Attempt& attempt) {
    return attempt.request && attempt.hop.kind != HopKind::kRegional;
  });
  if (!waits_for_host) {
    if (auto hop = route_.FindAlternateHop()) StartNodeAttempt(std::move(*hop));
  }
  return now + kCacheRetryInterval;
}

bool UpstreamFetch::HasNodeAttempt() const {
  return std::ranges::any_of(attempts_,
                             [](const Attempt& attempt) { return attempt.request.has_value(); });
}

}  // namespace tidepool
