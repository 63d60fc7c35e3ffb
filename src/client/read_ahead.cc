#include "client/read_ahead.h"

#include <algorithm>

#include "format/chunk.h"

namespace tidepool {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
// Shuffled reads are adjacent by chance, the more often the larger they are. A window therefore
// opens only after several reads, and a stream ends once many large reads have passed it.
constexpr uint64_t kMinReadCount = 4;
constexpr uint64_t kMaxInterveningLargeReads = 32;
// Covers the tail latency of a source tier.
constexpr Duration kLeadTime = 250ms;

// Returns what a reader consumes in kLeadTime, or one chunk if that is more.
uint64_t GetUsefulWindow(uint64_t consumed_bytes, Duration elapsed) {
  const uint64_t bytes_per_millisecond = consumed_bytes / (std::max<Duration>(elapsed, 1ms) / 1ms);
  return std::max<uint64_t>(kChunkSize, bytes_per_millisecond * (kLeadTime / 1ms));
}

}  // namespace

ByteRange ReadAheadPolicy::RecordReadStart(std::string_view key, ByteRange range, bool is_local_hit,
                                           TimePoint now) {
  uint64_t start = range.begin;
  TimePoint start_time = now;
  uint64_t window = 0;
  uint64_t read_count = 1;
  if (range.size() > kChunkSize) large_read_count_.fetch_add(1, kRelaxed);
  const uint64_t large_read_count = large_read_count_.load(kRelaxed);
  ByteRange prefetch{range.end, range.end};

  const uint64_t begin_hash = ComputeHash64(AsBytes(key), range.begin);
  Stream& previous = streams_[begin_hash % streams_.size()];
  if (previous.position_hash.load(kRelaxed) == begin_hash &&
      large_read_count <= previous.large_read_count.load(kRelaxed) + kMaxInterveningLargeReads) {
    previous.position_hash.store(0, kRelaxed);
    start = previous.start.load(kRelaxed);
    start_time = previous.start_time.load(kRelaxed);
    read_count += previous.read_count.load(kRelaxed);
    window = previous.window.load(kRelaxed);
    prefetch.begin = prefetch.end = std::max(range.end, previous.prefetch_end.load(kRelaxed));
    if (!is_local_hit && read_count >= kMinReadCount && !previous.is_read_pending.load(kRelaxed)) {
      window = std::max((window < kChunkSize ? 4 : 2) * window, range.size());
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
  next.is_read_pending.store(!is_local_hit, kRelaxed);
  return prefetch;
}

void ReadAheadPolicy::RecordReadEnd(std::string_view key, ByteRange range) {
  const uint64_t end_hash = ComputeHash64(AsBytes(key), range.end);
  Stream& stream = streams_[end_hash % streams_.size()];
  if (stream.position_hash.load(kRelaxed) == end_hash)
    stream.is_read_pending.store(false, kRelaxed);
}

}  // namespace tidepool
