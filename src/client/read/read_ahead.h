#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace tidepool {

// The bytes [begin, end) of an object.
struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  [[nodiscard]] uint64_t size() const { return end - begin; }
  [[nodiscard]] bool empty() const { return begin >= end; }
  bool operator==(const ByteRange&) const = default;
};

// Detects sequential reads and chooses how far to read ahead of them. The window grows only when a
// read misses and is limited by the reader's rate, since it displaces cached data. It stays closed
// for a reader that pipelines its own reads, which is likely to stop at a boundary that only it
// knows. A reader that skips short gaps, like a scan of an archive's headers, gets a window only
// if its reads are slow, because the window also fetches the gaps.
//
// Lock-free. A race or a hash collision can only misjudge a window.
class ReadAheadPolicy {
 public:
  explicit ReadAheadPolicy(uint64_t max_window) : max_window_(max_window) {}

  // Returns the range to prefetch, which may be empty or extend beyond the object.
  ByteRange RecordReadStart(std::string_view key, ByteRange range, bool is_local_hit,
                            TimePoint now);
  // Called when a read that was not a local hit ends.
  void RecordReadEnd(std::string_view key, ByteRange range, TimePoint now);

 private:
  enum class ReadState : uint8_t { kLocalHit, kPending, kFastMiss, kSlowMiss };

  // A sequence of reads, stored under the hash of the position that would continue it.
  struct Stream {
    std::atomic<uint64_t> position_hash;
    std::atomic<uint64_t> start;
    std::atomic<TimePoint> start_time;
    std::atomic<uint64_t> read_count;
    std::atomic<uint64_t> large_read_count;  // The policy's count at the stream's last read.
    std::atomic<uint64_t> window;
    std::atomic<uint64_t> prefetch_end;
    std::atomic<TimePoint> read_time;  // The start of its last read.
    std::atomic<ReadState> read_state;
  };

  // Removes and returns the stream of `key` that ends at `position`, or null.
  Stream* TakeStream(std::string_view key, uint64_t position, uint64_t large_read_count);

  uint64_t max_window_;
  std::atomic<uint64_t> large_read_count_ = 0;
  std::array<Stream, 256> streams_;
  std::array<std::atomic<uint64_t>, 256> last_read_ends_{};  // By the hash of the key.
};

}  // namespace tidepool
