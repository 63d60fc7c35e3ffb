#include "snapshot/node/rank_session.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace tidepool {

void RankSession::MergeState(const wire::RankState& state, bool is_running) {
  wire::RankState& merged = report_.ranks.front();
  merged = {merged.rank(), state.loaded_ballot(), state.rejected_ballot(),
            std::max(merged.min_step(), state.min_step()),
            std::max(merged.min_durable_step(), state.min_durable_step())};
  report_.is_running |= is_running;
}

void RankSession::AbandonStep(uint64_t step) {
  const wire::RankState& state = report_.ranks.front();
  MergeState({state.rank(), state.loaded_ballot(), state.rejected_ballot(), step + 1, 0}, false);
}

void RankSession::Detach() {
  report_.is_detached = true;
  buffers_.clear();
}

uint64_t RankSession::FindUnusedBuffer(const wire::LeaseRequestT& request) {
  std::erase_if(buffers_, [&](const auto& entry) {
    const auto& [id, buffer] = entry;
    const bool is_suitable = buffer.memory.size() >= request.size &&
                             buffer.memory.size() / 2 <= request.size + kChunkSize;
    return buffer.use.expired() && (!is_suitable || !std::ranges::contains(request.mapped_ids, id));
  });
  const auto unused =
      std::ranges::find_if(buffers_, [](const auto& entry) { return entry.second.use.expired(); });
  return unused == buffers_.end() ? 0 : unused->first;
}

uint64_t RankSession::AddBuffer(SharedBuffer buffer) {
  buffers_[++buffer_count_] = {std::move(buffer)};
  return buffer_count_;
}

uint64_t RankSession::GetBufferSize() const {
  return buffers_.empty() ? 0 : buffers_.rbegin()->second.memory.size();
}

wire::LeaseReplyT RankSession::DescribeBuffer(uint64_t buffer_id) const {
  return {.buffer_id = buffer_id,
          .capacity = buffers_.at(buffer_id).memory.size(),
          .live_ids = {std::from_range, std::views::keys(buffers_)}};
}

Result<Buffer> RankSession::GetUnusedRange(uint64_t buffer_id, uint64_t offset,
                                           uint64_t size) const {
  const auto entry = buffers_.find(buffer_id);
  if (entry == buffers_.end() || !entry->second.use.expired() ||
      offset > entry->second.memory.size() || size > entry->second.memory.size() - offset) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the session has no unused buffer {} with {} bytes at offset {}", buffer_id,
                     size, offset);
  }
  return entry->second.memory.Slice(offset, size);
}

Result<SharedBuffer> RankSession::UseBuffer(uint64_t buffer_id, uint64_t size) {
  return GetUnusedRange(buffer_id, 0, size).transform([&](const Buffer& range) {
    StagingBuffer& buffer = buffers_.at(buffer_id);
    const auto use = std::make_shared<Buffer>(range);
    buffer.use = use;
    return SharedBuffer{Buffer(use, range.span()), buffer.file};
  });
}

}  // namespace tidepool
