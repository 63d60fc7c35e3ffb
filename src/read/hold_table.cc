#include "read/hold_table.h"

#include <algorithm>
#include <ranges>

namespace tidepool {

std::shared_ptr<HoldTable::Hold> HoldTable::AddHold(const ChunkKey& key, BlockMask blocks,
                                                    TimePoint expiry_time) {
  auto hold = std::make_shared<Hold>(blocks);
  holds_.emplace(key, hold.get());
  tasks_.Spawn(KeepUntilReleased(key, hold, expiry_time));
  return hold;
}

void HoldTable::RecordRead(const ChunkKey& key, BlockMask blocks) {
  const auto [begin, end] = holds_.equal_range(key);
  for (Hold* hold : std::ranges::subrange(begin, end) | std::views::values) {
    hold->unread_blocks &= ~blocks;
    if (hold->unread_blocks == 0) hold->released.Set();
  }
}

Task<> HoldTable::KeepUntilReleased(ChunkKey key, std::shared_ptr<Hold> hold,
                                    TimePoint expiry_time) {
  co_await WaitUntil(clock_, expiry_time, hold->released);
  hold->released.Set();
  const auto [begin, end] = holds_.equal_range(key);
  holds_.erase(
      std::find_if(begin, end, [&](const auto& entry) { return entry.second == hold.get(); }));
}

}  // namespace tidepool
