#include "cache/arena_view.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <ranges>

#include "base/streaming_copy.h"

namespace tidepool {
namespace {

const std::byte* FindPage(const ArenaShard& shard, const ChunkKey& key, uint32_t block) {
  const std::optional<uint32_t> page = shard.index.FindPage(key, block);
  return page && *page < shard.page_count ? shard.GetPage(*page) : nullptr;
}

// The node may overwrite `page` at any time, so only the private copy is verified. `next_page`, if
// not null, is loaded from DRAM meanwhile.
bool CopyVerifiedBlock(const std::byte* page, const std::byte* next_page, uint64_t checksum,
                       MutableByteView output) {
  constexpr size_t kCacheLineSize = 64;
  std::memcpy(output.data(), page, output.size());
  for (size_t offset = 0; next_page != nullptr && offset < kBlockSize; offset += kCacheLineSize) {
    __builtin_prefetch(next_page + offset, /*rw=*/0, /*locality=*/2);
  }
  if (ComputeChecksum(output) == checksum) return true;
  std::ranges::fill(output, std::byte{0});
  return false;
}

// Like CopyVerifiedBlock(), past the CPU's caches. `snapshot` is overwritten.
bool StreamVerifiedBlock(const std::byte* page, const std::byte* next_page, uint64_t checksum,
                         MutableByteView output, std::byte* snapshot) {
  CopyStreaming({page, output.size()}, output.data(), snapshot,
                next_page != nullptr ? next_page : page);
  if (ComputeChecksum({snapshot, output.size()}) == checksum) return true;
  FinishStreamingCopies();
  std::ranges::fill(output, std::byte{0});
  return false;
}

// `find_page(block)` returns the bytes of a block, or null.
size_t CopyVerifiedBlocks(const Chunk& chunk, uint32_t offset, MutableByteView output,
                          CopyMode mode, const auto& find_page) {
  size_t copied_size = 0;
  size_t skipped_size = offset % kBlockSize;
  alignas(64) std::array<std::byte, kBlockSize> staging;  // For partial and streamed blocks.
  const std::byte* page = output.empty() ? nullptr : find_page(offset / kBlockSize);
  for (uint32_t block = offset / kBlockSize; page != nullptr; ++block) {
    const size_t block_size = chunk.GetByteCount({block, block + 1});
    const MutableByteView rest = output.subspan(copied_size);
    const size_t part_size = std::min(block_size - skipped_size, rest.size());
    const std::byte* next_page = part_size < rest.size() ? find_page(block + 1) : nullptr;
    const uint64_t checksum = chunk.checksums[block];
    const bool is_partial = part_size < block_size;
    const MutableByteView copy(is_partial ? staging.data() : rest.data(), block_size);
    const bool is_verified =
        mode == CopyMode::kStreaming && !is_partial
            ? StreamVerifiedBlock(page, next_page, checksum, copy, staging.data())
            : CopyVerifiedBlock(page, next_page, checksum, copy);
    if (!is_verified) break;
    if (is_partial) std::memcpy(rest.data(), &staging[skipped_size], part_size);
    copied_size += part_size;
    skipped_size = 0;
    page = next_page;
  }
  if (mode == CopyMode::kStreaming) FinishStreamingCopies();
  return copied_size;
}

}  // namespace

size_t CopyVerifiedChunk(const Chunk& chunk, const std::byte* bytes, uint32_t offset,
                         MutableByteView output, CopyMode mode) {
  return CopyVerifiedBlocks(chunk, offset, output, mode,
                            [&](uint32_t block) { return bytes + (size_t{block} * kBlockSize); });
}

Result<ArenaView> ArenaView::Map(int descriptor) {
  return Arena::MapReadOnly(descriptor).transform([](std::shared_ptr<const Arena> arena) {
    return ArenaView(std::move(arena));
  });
}

size_t ArenaView::Read(const Chunk& chunk, uint32_t offset, MutableByteView output,
                       CopyMode mode) const {
  const ArenaShard shard = arena_->GetShard(arena_->FindShardIndex(chunk));
  return CopyVerifiedBlocks(chunk, offset, output, mode,
                            [&](uint32_t block) { return FindPage(shard, chunk.key, block); });
}

bool ArenaView::Contains(const Chunk& chunk, BlockRange blocks) const {
  const ArenaShard shard = arena_->GetShard(arena_->FindShardIndex(chunk));
  return std::ranges::all_of(std::views::iota(blocks.begin, blocks.end), [&](uint32_t block) {
    return shard.index.FindPage(chunk.key, block).has_value();
  });
}

}  // namespace tidepool
