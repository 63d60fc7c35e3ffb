#include "client/read/prefetcher.h"

#include <algorithm>
#include <ranges>

#include "format/stripe.h"

namespace tidepool {
namespace {

constexpr size_t kMaxActivePrefetchCount = 64;
constexpr size_t kMetadataLookahead = 32;
constexpr uint64_t kMaxSmallRangeSize = kChunkSize / 16;
// A job that issues this many bytes ahead keeps its host busy without prefetches.
constexpr uint64_t kBulkBacklog = 128 << 20;
constexpr TimePoint kReadAheadPosition = TimePoint::min();

}  // namespace

Prefetcher::Prefetcher(const ClientContext& context, ManifestReader& manifest,
                       PrefetchSchedule& schedule, uint64_t job_id, const uint64_t& read_backlog)
    : context_(context),
      manifest_(manifest),
      schedule_(schedule),
      job_id_(job_id),
      read_backlog_(read_backlog) {
  dispatcher_.Spawn(DispatchRanges());
}

void Prefetcher::Announce(std::string key, ByteRange range, TimePoint needed_at) {
  const TimePoint position = schedule_.RecordAnnouncement(GetRangeId(key, range.begin), needed_at);
  QueueRange(position, {.key = std::move(key), .range = range});
}

void Prefetcher::ReadAhead(std::string key, ByteRange range, std::optional<ResolvedExtent> extent) {
  QueueRange(kReadAheadPosition,
             {.key = std::move(key), .range = range, .extent = std::move(extent)});
}

void Prefetcher::QueueRange(TimePoint position, QueuedRange range) {
  if (range.range.empty() || queue_.size() == kMaxQueuedRangeCount) return;
  const Rank rank(position, next_sequence_++);
  const QueuedRange& queued = queue_[rank] = std::move(range);
  queue_by_position_.emplace(queued.key_hash, queued.range.begin, rank);
  state_changed_.NotifyAll();
}

void Prefetcher::DiscardQueuedRange(const std::string& key, ByteRange range) {
  const uint64_t key_hash = ComputeHash64(AsBytes(key));
  // A range that is announced several times, as for several epochs, loses only its first turn.
  while (!range.empty()) {
    const auto entry =
        queue_by_position_.lower_bound({key_hash, range.begin, {TimePoint::min(), 0}});
    if (entry == queue_by_position_.end()) return;
    const auto [queued_hash, begin, rank] = *entry;
    if (queued_hash != key_hash || begin >= range.end) return;
    range.begin = queue_.at(rank).range.end;
    AdvanceRange(rank, range.end);
  }
}

void Prefetcher::CancelPrefetch(const ChunkSlice& slice) {
  active_prefetches_.erase(active_prefetches_.upper_bound({slice.chunk->key, slice.offset}),
                           active_prefetches_.upper_bound({slice.chunk->key, slice.end()}));
  if (!queue_.empty()) state_changed_.NotifyAll();
}

TimePoint Prefetcher::GetDispatchTime(bool is_inside_stripe) const {
  if (queue_.empty()) return kNoDeadline;
  const TimePoint position = queue_.begin()->first.first;
  const bool is_read_ahead = position == kReadAheadPosition;
  // Early prefetches can all be waiting for memory, which must not block read-ahead.
  const size_t max_count = (is_read_ahead ? 2 : 1) * kMaxActivePrefetchCount;
  if (!is_inside_stripe && active_prefetches_.size() >= max_count) return kNoDeadline;
  if (is_read_ahead) return position;
  // No queue orders the work of processors, which the job's first step or its bulk reads would have
  // to share.
  const bool is_starting = read_backlog_ > 0 && !schedule_.HasReadAnnouncedRange();
  const bool is_busy =
      peak_backlog_ >= kBulkBacklog && schedule_.GetDueTime(position) == kNoDeadline;
  const TimePoint start_time = schedule_.GetStartTime(position);
  return is_starting || is_busy
             ? std::max(start_time, context_.runtime.clock().Now() + kPollInterval)
             : start_time;
}

Task<> Prefetcher::DispatchRanges() {
  Clock& clock = context_.runtime.clock();
  // The chunks of a stripe start together, which lets their source reads merge.
  for (bool is_inside_stripe = false;;) {
    peak_backlog_ = recent_backlog_.Update(read_backlog_, clock.Now());
    if (const TimePoint time = GetDispatchTime(is_inside_stripe); time > clock.Now()) {
      // The schedule can advance at any moment.
      co_await WaitUntil(clock, time == kNoDeadline ? time : std::min(time, clock.Now() + 1s),
                         state_changed_);
      continue;
    }
    const Rank rank = queue_.begin()->first;
    const QueuedRange next = queue_.begin()->second;
    // Among small ranges, looking ahead pays only while their metadata has to be loaded.
    std::optional<ResolvedExtent> cached = ResolveSmallRange(next);
    if (!cached) RequestUpcomingMetadata();
    ResolvedExtent resolved = cached ? *std::move(cached) : next.extent.value_or(ResolvedExtent());
    const Status status =
        co_await manifest_.SeekExtent(next.key, resolved, next.range.begin, next.range.end);
    if (!queue_.contains(rank) || queue_.at(rank).range != next.range) continue;
    if (!status) {
      AdvanceRange(rank, next.range.end);
      continue;
    }
    ChunkSlice slice = resolved.GetSlice(next.range.begin, next.range.end);
    queue_.at(rank).range.end = std::min(next.range.end, resolved.extent.object_size);
    AdvanceRange(rank, next.range.begin + slice.length);
    is_inside_stripe =
        queue_.contains(rank) && (slice.chunk->offset + slice.end()) % kMaxStripeSize != 0;
    if (context_.host_cache.Contains(slice)) continue;
    TaskGroup& prefetch = active_prefetches_[{slice.chunk->key, slice.end()}];
    if (prefetch.empty())
      prefetch.Spawn(PrefetchSlice(std::move(slice), rank.first, next.extent.has_value()));
  }
}

std::optional<ResolvedExtent> Prefetcher::ResolveSmallRange(const QueuedRange& queued) const {
  const ByteRange range = queued.range;
  if (queued.extent || range.size() > kMaxSmallRangeSize) return std::nullopt;
  std::optional<ResolvedExtent> resolved = manifest_.FindCachedExtent(queued.key, range.begin);
  const bool is_cached = resolved && resolved->Contains(range.begin) &&
                         manifest_.FindCachedChecksums(*resolved, range.begin);
  return is_cached ? std::move(resolved) : std::nullopt;
}

void Prefetcher::RequestUpcomingMetadata() {
  for (auto& [rank, queued] : queue_ | std::views::take(kMetadataLookahead)) {
    if (metadata_loads_.size() == kMetadataLookahead) return;
    if (queued.extent || std::exchange(queued.is_metadata_requested, true)) continue;
    metadata_loads_.Spawn(LoadMetadata(rank));
  }
}

Task<> Prefetcher::LoadMetadata(Rank rank) {
  // With cached metadata, the dispatcher has usually finished the range before this task starts.
  if (!queue_.contains(rank)) co_return;
  const QueuedRange queued = queue_.at(rank);
  if (ResolveSmallRange(queued)) co_return;
  ResolvedExtent resolved;
  const Status status =
      co_await manifest_.SeekExtent(queued.key, resolved, queued.range.begin, queued.range.end);
  if (status && queue_.contains(rank)) queue_.at(rank).extent = std::move(resolved);
}

void Prefetcher::AdvanceRange(Rank rank, uint64_t begin) {
  QueuedRange& queued = queue_.at(rank);
  queue_by_position_.erase({queued.key_hash, queued.range.begin, rank});
  queued.range.begin = begin;
  if (queued.range.empty()) {
    queue_.erase(rank);
  } else {
    queue_by_position_.emplace(queued.key_hash, begin, rank);
  }
}

Task<> Prefetcher::PrefetchSlice(ChunkSlice slice, TimePoint position, bool is_in_pack) {
  Clock& clock = context_.runtime.clock();
  if (position != kReadAheadPosition && manifest_.ShouldSelectSectors(slice)) {
    slice.chunk = co_await manifest_.SelectSectors(clock, slice);
  }
  // Reads of objects often overtake the read-ahead in their pack, which then stays pinned unread.
  Task<Result<Tier>> prefetch =
      position == kReadAheadPosition
          ? context_.engine.Prefetch(slice.chunk, slice.blocks(),
                                     {.priority = Priority::kPrefetch, .job_id = job_id_},
                                     /*is_early=*/is_in_pack)
          : PrefetchOnSchedule(context_.engine, clock, schedule_, position, slice.chunk,
                               slice.blocks(), job_id_);
  context_.host_cache.RecordPrefetchStart(slice);
  const Result<Tier> tier = co_await std::move(prefetch);
  if (tier) context_.host_cache.RecordPrefetchEnd(slice, *tier);
  active_prefetches_.erase({slice.chunk->key, slice.end()});
  state_changed_.NotifyAll();
}

}  // namespace tidepool
