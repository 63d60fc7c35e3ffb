#include "mount/sequential_read_detector.h"

#include <algorithm>

namespace tidepool {
namespace {

constexpr size_t kMaxStreamCount = 128;
// The kernel's own read-ahead, by which its requests can overtake each other.
constexpr uint64_t kMaxReorderDistance = 128 * kKiB;

}  // namespace

std::optional<FileRange> SequentialReadDetector::RecordMiss(uint64_t file_id, FileRange miss) {
  const uint64_t end_offset = miss.offset + miss.length;
  const auto found = std::ranges::find_if(streams_, [&](const Stream& stream) {
    return stream.file_id == file_id &&
           miss.offset + kMaxReorderDistance >= stream.last_miss_offset &&
           miss.offset <= stream.end_offset + kMaxReorderDistance;
  });
  if (found == streams_.end()) {
    if (streams_.size() == kMaxStreamCount) streams_.pop_back();
    streams_.insert(streams_.begin(), {file_id, miss.length, miss.offset, end_offset});
    return std::nullopt;
  }
  std::rotate(streams_.begin(), found, found + 1);
  Stream& stream = streams_.front();
  if (end_offset <= stream.end_offset) return std::nullopt;  // The reader overtook the window.
  stream.length += miss.length;
  const uint64_t window_size =
      stream.length < kMinStreamLength ? 0 : std::min(stream.length, kMaxWindowSize);
  stream = {file_id, stream.length + window_size, miss.offset, end_offset + window_size};
  if (window_size == 0) return std::nullopt;
  return FileRange{end_offset, window_size};
}

}  // namespace tidepool
