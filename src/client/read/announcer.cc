#include "client/read/announcer.h"

#include "client/read/prefetcher.h"
#include "client/runtime/task_pool.h"

namespace tidepool {
namespace {

// Ranges whose metadata is loaded concurrently.
constexpr size_t kResolveConcurrency = 32;
// At most so many chunks are announced in each interval, which bounds the node's work.
constexpr size_t kMaxBatchSize = 256;
constexpr Duration kBatchInterval = 2ms;
constexpr uint64_t kMaxSkippedRangeSize = kChunkSize / 16;

}  // namespace

Announcer::Announcer(const ClientContext& context, ManifestReader& manifest, uint64_t job_id,
                     const uint64_t& read_backlog)
    : context_(context), manifest_(manifest), job_id_(job_id), read_backlog_(read_backlog) {}

void Announcer::Announce(std::string key, ByteRange range, TimePoint needed_at) {
  if (range.empty() || queue_.size() == Prefetcher::kMaxQueuedRangeCount) return;
  const TimePoint now = context_.runtime.clock().Now();
  const Duration max_delay = std::min((needed_at - now) / 2, kDueLeadTime);
  queue_.emplace(needed_at, QueuedRange{std::move(key), range, now + max_delay});
  queue_changed_.NotifyAll();
  if (resolver_.empty()) resolver_.Spawn(ResolveRanges());
}

Task<> Announcer::ResolveRanges() {
  Clock& clock = context_.runtime.clock();
  TaskPool pool(kResolveConcurrency);
  while (true) {
    const TimePoint send_time = queue_.empty() ? kNoDeadline : queue_.begin()->first - kMaxLeadTime;
    if (send_time > clock.Now()) {
      co_await WaitUntil(clock, send_time, queue_changed_);
      continue;
    }
    // No queue orders the work of processors, which the job's first step would have to share.
    if (read_backlog_ > 0 && clock.Now() < queue_.begin()->second.latest_start_time) {
      co_await clock.Sleep(kPollInterval);
      continue;
    }
    auto next = queue_.extract(queue_.begin());
    std::ignore = co_await pool.Submit(ResolveRange(std::move(next.mapped()), next.key()));
  }
}

Task<Status> Announcer::ResolveRange(QueuedRange range, TimePoint needed_at) {
  Clock& clock = context_.runtime.clock();
  auto add_slice = [&](ChunkSlice slice) -> Task<Status> {
    while (batch_.size() >= kMaxBatchSize) co_await batch_sent_.Wait();
    // The read may have started, and the owner would then load the blocks a second time.
    if (needed_at <= clock.Now()) co_return MakeError(ErrorCode::kCancelled, "the range is due");
    // A few local blocks are rarely evicted so soon, and a prefetch or the read would fetch them.
    if (range.range.size() <= kMaxSkippedRangeSize && needed_at < clock.Now() + 2 * kDueLeadTime &&
        context_.host_cache.Contains(slice)) {
      co_return {};
    }
    const BlockMask blocks = ToBlockMask(slice.blocks());
    // The ends of a large range are loaded with the rest of it.
    const bool is_whole_range =
        slice.object_offset == range.range.begin && slice.end() < slice.chunk->length;
    batch_.push_back({is_whole_range ? manifest_.DescribeSectors(slice) : slice.chunk,
                      blocks,
                      {Priority::kPrefetch, job_id_, needed_at}});
    if (sender_.empty()) sender_.Spawn(SendBatches());
    co_return {};
  };
  // The read itself reports an error.
  std::ignore = co_await manifest_.VisitSlices(range.key, range.range.begin, range.range.size(), 1,
                                               add_slice);
  co_return {};
}

Task<> Announcer::SendBatches() {
  while (!batch_.empty()) {
    co_await context_.runtime.clock().Sleep(kBatchInterval);
    context_.engine.Announce(std::exchange(batch_, {}));
    batch_sent_.NotifyAll();
  }
}

}  // namespace tidepool
