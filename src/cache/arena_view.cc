#include "cache/arena_view.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <ranges>

namespace tidepool {
namespace {

// The node may overwrite `page` at any time, so only the private copy is verified.
bool CopyVerifiedBlock(const std::byte* page, uint64_t checksum, MutableByteView output) {
  std::memcpy(output.data(), page, output.size());
  if (ComputeChecksum(output) == checksum) return true;
  std::ranges::fill(output, std::byte{0});
  return false;
}

}  // namespace

Result<ArenaView> ArenaView::Map(const FileDescriptor& descriptor) {
  return Arena::MapReadOnly(descriptor.get()).transform([](std::shared_ptr<const Arena> arena) {
    return ArenaView(std::move(arena));
  });
}

size_t ArenaView::Read(const Chunk& chunk, uint32_t offset, MutableByteView output) const {
  const ArenaShard shard = arena_->GetShard(GetShardIndex(chunk.key, shard_count()));
  size_t copied_size = 0;
  size_t skipped_size = offset % kBlockSize;
  for (uint32_t block = offset / kBlockSize; copied_size < output.size(); ++block) {
    const std::optional<uint32_t> page = shard.index.FindPage(chunk.key, block);
    if (!page || *page >= shard.page_count) break;
    const size_t block_size = chunk.GetByteCount({block, block + 1});
    const MutableByteView part = output.subspan(
        copied_size, std::min(block_size - skipped_size, output.size() - copied_size));
    if (part.size() == block_size) {
      if (!CopyVerifiedBlock(shard.GetPage(*page), chunk.checksums[block], part)) break;
    } else {
      alignas(64) std::array<std::byte, kBlockSize> staging;
      if (!CopyVerifiedBlock(shard.GetPage(*page), chunk.checksums[block],
                             {staging.data(), block_size})) {
        break;
      }
      std::memcpy(part.data(), &staging[skipped_size], part.size());
    }
    copied_size += part.size();
    skipped_size = 0;
  }
  return copied_size;
}

bool ArenaView::Contains(const Chunk& chunk, BlockRange blocks) const {
  const ArenaShard shard = arena_->GetShard(GetShardIndex(chunk.key, shard_count()));
  return std::ranges::all_of(std::views::iota(blocks.begin, blocks.end), [&](uint32_t block) {
    return shard.index.FindPage(chunk.key, block).has_value();
  });
}

}  // namespace tidepool
