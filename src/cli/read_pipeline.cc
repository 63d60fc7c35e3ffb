#include "cli/read_pipeline.h"

#include <algorithm>

#include "base/units.h"

namespace tidepool {
namespace {

constexpr uint64_t kPieceSize = 4 * kMiB;
constexpr uint64_t kMaxPendingBytes = 64 * kMiB;
constexpr size_t kMaxPendingPieceCount = 512;

}  // namespace

Status ReadPipeline::Add(const std::string& key, ObjectRange range) {
  const uint64_t end = range.offset + range.length;
  uint64_t offset = range.offset;
  do {
    while (pending_bytes_ >= kMaxPendingBytes || pending_.size() >= kMaxPendingPieceCount) {
      if (Status consumed = ConsumeOldest(); !consumed) return consumed;
    }
    const Buffer bytes = Buffer::Allocate(std::min(kPieceSize, end - offset));
    pending_.push_back(
        {.piece = {.key = key, .bytes = bytes, .is_last = offset + bytes.size() == end},
         .read = version_.ReadAsync(key, offset, bytes.span())});
    pending_bytes_ += bytes.size();
    offset += bytes.size();
  } while (offset < end);
  return {};
}

Status ReadPipeline::Flush() {
  while (!pending_.empty()) {
    if (Status consumed = ConsumeOldest(); !consumed) return consumed;
  }
  return {};
}

Status ReadPipeline::ConsumeOldest() {
  PendingPiece oldest = std::move(pending_.front());
  pending_.pop_front();
  pending_bytes_ -= oldest.piece.bytes.size();
  if (const Result<size_t> size = oldest.read.Wait(); !size) {
    oldest.piece.status = std::unexpected(size.error());
  }
  return consume_(oldest.piece);
}

}  // namespace tidepool
