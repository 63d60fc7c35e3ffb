#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/units.h"

namespace tidepool {

struct FileRange {
  uint64_t offset = 0;
  uint64_t length = 0;

  bool operator==(const FileRange&) const = default;
};

// Finds sequential streams among the page cache misses of a mount, and sizes their read-ahead. The
// kernel reports no hits, so a stream's next miss is expected at the end of its window. It does no
// I/O and is not thread-safe.
class SequentialReadDetector {
 public:
  // A stream gets a window once it is this long. The window then equals the stream's length, up to
  // kMaxWindowSize, which bounds the bytes that are loaded and never read.
  static constexpr uint64_t kMinStreamLength = 512 * kKiB;
  static constexpr uint64_t kMaxWindowSize = 16 * kMiB;

  // Returns the range to load after `miss`, if any. `file_id` distinguishes files.
  std::optional<FileRange> RecordMiss(uint64_t file_id, FileRange miss);

 private:
  struct Stream {
    uint64_t file_id = 0;
    uint64_t length = 0;
    uint64_t last_miss_offset = 0;
    uint64_t end_offset = 0;  // Of its last miss or window.
  };

  std::vector<Stream> streams_;  // Most recently used first.
};

}  // namespace tidepool
