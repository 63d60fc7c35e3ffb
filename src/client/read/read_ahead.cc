#include "client/read/read_ahead.h"

#include <algorithm>

#include "format/chunk.h"

namespace tidepool {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
// Shuffled reads are adjacent by chance, the more often the larger they are. A window therefore
// opens only after several reads, and a stream ends once many large reads have passed it.
constexpr uint64_t kMinReadCount = 4;
constexpr uint64_t kMaxInterveningLargeReads = 32;
// A larger gap takes about as long to transfer as a request to the source.
constexpr uint64_t kMaxGapSize = kChunkSize / 2;
// Several times the latency of a peer's hit.
constexpr Duration kSlowReadTime = 1ms;
// Covers the tail latency of a source tier.
constexpr Duration kLeadTime = 250ms;

// Returns what a reader consumes in kLeadTime, or one chunk if that is more.
uint64_t GetUsefulWindow(uint64_t consumed_bytes, Duration elapsed) {
  const uint64_t bytes_per_millisecond = consumed_bytes / (std::max<Duration>(elapsed, 1ms) / 1ms);
  return std::max<uint64_t>(kChunkSize, bytes_per_millisecond * (kLeadTime / 1ms));
}

}  // namespace

ReadAheadPolicy::Stream* ReadAheadPolicy::TakeStream(std::string_view key, uint64_t position,
                                                     uint64_t large_read_count) {
  const uint64_t hash = ComputeHash64(AsBytes(key), position);
  Stream& stream = streams_[hash % streams_.size()];
  if (stream.position_hash.load(kRelaxed) != hash ||
      large_read_count > stream.large_read_count.load(kRelaxed) + kMaxInterveningLargeReads) {
    return nullptr;
  }
  stream.position_hash.store(0, kRelaxed);
  return &stream;
}

ByteRange ReadAheadPolicy::RecordReadStart(std::string_view key, ByteRange range, bool is_local_hit,
                                           TimePoint now) {
  uint64_t start = range.begin;
  TimePoint start_time = now;
  uint64_t window = 0;
  uint64_t read_count = 1;
  if (range.size() > kChunkSize) large_read_count_.fetch_add(1, kRelaxed);
  const uint64_t large_read_count = large_read_count_.load(kRelaxed);
  ByteRange prefetch{range.end, range.end};

  auto& last_read_end = last_read_ends_[ComputeHash64(AsBytes(key)) % last_read_ends_.size()];
  const uint64_t gap_begin = last_read_end.load(kRelaxed);
  last_read_end.store(range.end, kRelaxed);
  const Stream* previous = TakeStream(key, range.begin, large_read_count);
  const bool skips_gap =
      previous == nullptr && gap_begin < range.begin && range.begin - gap_begin <= kMaxGapSize;
  if (skips_gap) previous = TakeStream(key, gap_begin, large_read_count);
  if (previous != nullptr) {
    const ReadState state = previous->read_state.load(kRelaxed);
    start = previous->start.load(kRelaxed);
    start_time = previous->start_time.load(kRelaxed);
    read_count += previous->read_count.load(kRelaxed);
    window = previous->window.load(kRelaxed);
    if (skips_gap && window == 0 && state != ReadState::kSlowMiss) {
      read_count = state == ReadState::kLocalHit ? std::min(read_count, kMinReadCount) - 1 : 1;
    }
    prefetch.begin = prefetch.end = std::max(range.end, previous->prefetch_end.load(kRelaxed));
    if (!is_local_hit && read_count >= kMinReadCount && state != ReadState::kPending) {
      window = std::max((window < kChunkSize ? 4 : 2) * window,
                        skips_gap ? range.end - gap_begin : range.size());
    } else if (!is_local_hit && window < (range.end - start) / 4) {
      window *= 2;
    }
    const uint64_t useful_window = GetUsefulWindow(range.begin - start, now - start_time);
    window = std::min({window, max_window_, std::max(useful_window, range.size())});
  }

  // Requests end at block or chunk boundaries, and cover at least a quarter of the window.
  const uint64_t alignment = window >= kChunkSize ? kChunkSize : kBlockSize;
  const uint64_t target = (range.end + window) / alignment * alignment;
  if (target > prefetch.begin + (window / 4)) prefetch.end = target;

  const uint64_t end_hash = ComputeHash64(AsBytes(key), range.end);
  Stream& next = streams_[end_hash % streams_.size()];
  next.position_hash.store(end_hash, kRelaxed);
  next.start.store(start, kRelaxed);
  next.start_time.store(start_time, kRelaxed);
  next.read_count.store(read_count, kRelaxed);
  next.large_read_count.store(large_read_count, kRelaxed);
  next.window.store(window, kRelaxed);
  next.prefetch_end.store(prefetch.end, kRelaxed);
  next.read_time.store(now, kRelaxed);
  next.read_state.store(is_local_hit ? ReadState::kLocalHit : ReadState::kPending, kRelaxed);
  return prefetch;
}

void ReadAheadPolicy::RecordReadEnd(std::string_view key, ByteRange range, TimePoint now) {
  const uint64_t end_hash = ComputeHash64(AsBytes(key), range.end);
  Stream& stream = streams_[end_hash % streams_.size()];
  if (stream.position_hash.load(kRelaxed) != end_hash) return;
  const bool is_slow = now - stream.read_time.load(kRelaxed) >= kSlowReadTime;
  stream.read_state.store(is_slow ? ReadState::kSlowMiss : ReadState::kFastMiss, kRelaxed);
}

}  // namespace tidepool
