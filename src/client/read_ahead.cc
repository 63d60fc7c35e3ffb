#include "client/read_ahead.h"

#include <algorithm>

#include "format/chunk.h"

namespace tidepool {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

}  // namespace

ByteRange ReadAheadPolicy::RecordReadStart(std::string_view key, ByteRange range,
                                           bool is_local_hit) {
  uint64_t start = range.begin;
  uint64_t window = 0;
  ByteRange prefetch{range.end, range.end};

  const uint64_t begin_hash = ComputeHash64(AsBytes(key), range.begin);
  Stream& previous = streams_[begin_hash % streams_.size()];
  if (previous.position_hash.load(kRelaxed) == begin_hash) {
    previous.position_hash.store(0, kRelaxed);
    start = previous.start.load(kRelaxed);
    window = previous.window.load(kRelaxed);
    prefetch.begin = prefetch.end = std::max(range.end, previous.prefetch_end.load(kRelaxed));
    if (!is_local_hit && !previous.is_read_pending.load(kRelaxed)) {
      window = std::max((window < kChunkSize ? 4 : 2) * window, range.size());
    } else if (!is_local_hit && window < (range.end - start) / 4) {
      window *= 2;
    }
    window = std::min(window, max_window_);
  }

  // Requests end at block or chunk boundaries, and cover at least a quarter of the window.
  const uint64_t alignment = window >= kChunkSize ? kChunkSize : kBlockSize;
  const uint64_t target = (range.end + window) / alignment * alignment;
  if (target > prefetch.begin + (window / 4)) prefetch.end = target;

  const uint64_t end_hash = ComputeHash64(AsBytes(key), range.end);
  Stream& next = streams_[end_hash % streams_.size()];
  next.position_hash.store(end_hash, kRelaxed);
  next.start.store(start, kRelaxed);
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
