#include "cache/flash_index.h"

#include <algorithm>
#include <bit>
#include <boost/align/align_up.hpp>
#include <cstddef>
#include <cstring>
#include <utility>

namespace tidepool {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr size_t kMaxSectorsPerWrite = 64;

struct StoredSlot {
  uint8_t format_version;
  uint8_t kind;
  uint8_t begin_block;
  uint8_t end_block;
  uint32_t first_page;
  uint64_t key_high;
  uint64_t key_low;
  uint64_t dataset_tag;
  uint64_t dataset_size;
  uint64_t stripe_hash;
  BlockMask absent_blocks;
  uint64_t checksum;  // Of the preceding fields.
};
static_assert(sizeof(StoredSlot) == FlashIndex::kSlotSize);
static_assert(std::endian::native == std::endian::little);

uint64_t ComputeSlotChecksum(const StoredSlot& slot) {
  return ComputeChecksum(std::as_bytes(std::span(&slot, 1)).first(offsetof(StoredSlot, checksum)));
}

void EncodeSlot(const FlashRecord& record, std::byte* output) {
  const CacheExtent& extent = record.extent;
  StoredSlot slot = {.format_version = kFormatVersion,
                     .kind = std::to_underlying(extent.kind),
                     .begin_block = static_cast<uint8_t>(extent.blocks.begin),
                     .end_block = static_cast<uint8_t>(extent.blocks.end),
                     .first_page = record.first_page,
                     .key_high = extent.key.high,
                     .key_low = extent.key.low,
                     .dataset_tag = extent.dataset_tag,
                     .dataset_size = extent.dataset_size,
                     .stripe_hash = extent.stripe_hash,
                     .absent_blocks = ToBlockMask(extent.blocks) & ~record.stored_blocks};
  slot.checksum = ComputeSlotChecksum(slot);
  std::memcpy(output, &slot, sizeof(slot));
}

std::optional<FlashRecord> DecodeSlot(const std::byte* input) {
  StoredSlot slot = {};
  std::memcpy(&slot, input, sizeof(slot));
  if (slot.format_version != kFormatVersion || slot.checksum != ComputeSlotChecksum(slot) ||
      slot.kind > std::to_underlying(ChunkKind::kMetadata) || slot.begin_block >= slot.end_block ||
      slot.end_block > kBlocksPerChunk) {
    return std::nullopt;
  }
  return FlashRecord{
      .extent = {.key = {slot.key_high, slot.key_low},
                 .dataset_tag = slot.dataset_tag,
                 .dataset_size = slot.dataset_size,
                 .stripe_hash = slot.stripe_hash,
                 .blocks = {slot.begin_block, slot.end_block},
                 .kind = static_cast<ChunkKind>(slot.kind)},
      .first_page = slot.first_page,
      .stored_blocks = ToBlockMask({slot.begin_block, slot.end_block}) & ~slot.absent_blocks};
}

}  // namespace

FlashIndex::FlashIndex(uint32_t page_count)
    : allocator_(page_count),
      max_slot_count_(boost::alignment::align_up(GetMaxExtentCount(capacity()), kSlotsPerSector)) {
  slots_by_key_.reserve(GetExpectedExtentCount(capacity()));
}

void FlashIndex::LoadSlots(ByteView bytes) {
  for (; bytes.size() >= kSlotSize && slots_.size() < max_slot_count_;
       bytes = bytes.subspan(kSlotSize)) {
    const auto slot = static_cast<uint32_t>(slots_.size());
    const std::optional<FlashRecord> record = DecodeSlot(bytes.data());
    if (record && record->stored_blocks != 0 &&
        (GetReservedBlocks(record->extent.key) & ToBlockMask(record->extent.blocks)) == 0 &&
        allocator_.TryAllocateRun(record->pages())) {
      slots_.push_back(*record);
      slots_by_key_[record->extent.key].push_back(slot);
    } else {
      slots_.emplace_back();
      free_slots_.push_back(slot);
      if (record) MarkSectorDirty(slot / kSlotsPerSector);
    }
  }
}

std::optional<FlashIndex::SectorWrite> FlashIndex::TakeDirtySectors(uint64_t min_offset) {
  const auto found = dirty_sectors_.lower_bound(min_offset / kSectorSize);
  if (found == dirty_sectors_.end()) return std::nullopt;
  const uint64_t first_sector = *found;
  size_t sector_count = 0;
  while (sector_count < kMaxSectorsPerWrite &&
         dirty_sectors_.erase(first_sector + sector_count) != 0) {
    ++sector_count;
  }
  Buffer bytes = Buffer::AllocateAligned(sector_count * kSectorSize);
  std::ranges::fill(bytes.span(), std::byte{0});
  const size_t first_slot = first_sector * kSlotsPerSector;
  const size_t slot_count = std::min(sector_count * kSlotsPerSector, slots_.size() - first_slot);
  for (size_t index = 0; index < slot_count; ++index) {
    const FlashRecord& record = slots_[first_slot + index];
    if (record.stored_blocks != 0) EncodeSlot(record, bytes.data() + (index * kSlotSize));
  }
  return SectorWrite{first_sector * kSectorSize, std::move(bytes)};
}

void FlashIndex::MarkSectorDirty(uint64_t sector) {
  dirty_sectors_.insert(sector);
  sector_dirtied_.NotifyAll();
}

Task<> FlashIndex::WaitUntilDirty() {
  while (dirty_sectors_.empty()) co_await sector_dirtied_.Wait();
}

void FlashIndex::MarkDirty(const SectorWrite& failed_write) {
  for (size_t offset = 0; offset < failed_write.bytes.size(); offset += kSectorSize) {
    MarkSectorDirty((failed_write.offset + offset) / kSectorSize);
  }
}

bool FlashIndex::HasSpace(uint32_t page_count) const {
  return allocator_.free_count() >= page_count &&
         (!free_slots_.empty() || slots_.size() < max_slot_count_);
}

std::optional<FlashIndex::BlockWrite> FlashIndex::StartWrite(const CacheExtent& extent,
                                                             BlockRange blocks) {
  const std::optional<uint32_t> slot =
      FindSlot(extent.key, blocks.begin).or_else([&] { return AddRecord(extent, blocks.begin); });
  if (!slot) return std::nullopt;
  FlashRecord& record = slots_[*slot];
  ++record.write_count;
  return BlockWrite{.slot = *slot,
                    .first_page = record.first_page + (blocks.begin - record.extent.blocks.begin),
                    .blocks = {blocks.begin, std::min(blocks.end, record.extent.blocks.end)}};
}

void FlashIndex::FinishWrite(const BlockWrite& write, bool has_succeeded) {
  FlashRecord& record = slots_[write.slot];
  const ChunkKey key = record.extent.key;
  --record.write_count;
  if (!std::ranges::contains(GetSlots(key), write.slot)) {
    FreeSlot(write.slot);  // It was erased during the write.
  } else if (has_succeeded) {
    record.stored_blocks |= ToBlockMask(write.blocks);
    MarkSectorDirty(write.slot / kSlotsPerSector);
  } else if (record.stored_blocks == 0) {
    Erase(key, ToBlockMask(write.blocks));
  }
}

// Reserves pages for as much of `extent` around `block` as has none and fits in one run.
std::optional<uint32_t> FlashIndex::AddRecord(CacheExtent extent, uint32_t block) {
  BlockMask unreserved = ToBlockMask(extent.blocks) & ~GetReservedBlocks(extent.key);
  do {
    extent.blocks = PopFirstRun(unreserved);
  } while (extent.blocks.end <= block);
  if (!HasSpace(extent.blocks.size())) return std::nullopt;
  const PageRun pages = allocator_.Allocate(extent.blocks.size());
  extent.blocks.begin = std::min(block, extent.blocks.end - pages.count);
  extent.blocks.end = extent.blocks.begin + pages.count;
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = {.extent = extent, .first_page = pages.first};
  slots_by_key_[extent.key].push_back(slot);
  return slot;
}

void FlashIndex::Erase(const ChunkKey& key, BlockMask blocks) {
  const auto found = slots_by_key_.find(key);
  if (found == slots_by_key_.end()) return;
  for (const uint32_t slot : std::exchange(found->second, {})) {
    if ((ToBlockMask(slots_[slot].extent.blocks) & blocks) == 0) {
      found->second.push_back(slot);
      continue;
    }
    slots_[slot].stored_blocks = 0;
    MarkSectorDirty(slot / kSlotsPerSector);
    FreeSlot(slot);
  }
  if (found->second.empty()) slots_by_key_.erase(found);
}

// While the erased record has writes in progress, the last of them frees it.
void FlashIndex::FreeSlot(uint32_t slot) {
  if (slots_[slot].write_count > 0) return;
  allocator_.Free(std::exchange(slots_[slot], {}).pages());
  free_slots_.push_back(slot);
}

BlockMask FlashIndex::GetBlocks(const ChunkKey& key) const {
  BlockMask blocks = 0;
  for (const uint32_t slot : GetSlots(key)) blocks |= slots_[slot].stored_blocks;
  return blocks;
}

BlockMask FlashIndex::GetReservedBlocks(const ChunkKey& key) const {
  BlockMask blocks = 0;
  for (const uint32_t slot : GetSlots(key)) blocks |= ToBlockMask(slots_[slot].extent.blocks);
  return blocks;
}

PageRun FlashIndex::FindPages(const ChunkKey& key, BlockRange blocks) const {
  const BlockRange stored = GetFirstRun(GetBlocks(key) & ToBlockMask(blocks));
  PageRun run;
  while (stored.begin == blocks.begin && run.count < stored.size()) {
    const uint32_t block = stored.begin + run.count;
    const std::optional<uint32_t> slot = FindSlot(key, block);
    if (!slot) break;
    const FlashRecord& record = slots_[*slot];
    const uint32_t page = record.first_page + (block - record.extent.blocks.begin);
    if (run.count == 0) run.first = page;
    if (page != run.first + run.count) break;
    run.count = std::min(record.extent.blocks.end, stored.end) - stored.begin;
  }
  return run;
}

void FlashIndex::ForEachExtent(const std::function<void(CacheExtent)>& visit) const {
  for (const FlashRecord& record : slots_) {
    if (record.stored_blocks != 0) visit(record.extent);
  }
}

std::span<const uint32_t> FlashIndex::GetSlots(const ChunkKey& key) const {
  const auto found = slots_by_key_.find(key);
  if (found == slots_by_key_.end()) return {};
  return {found->second.data(), found->second.size()};
}

std::optional<uint32_t> FlashIndex::FindSlot(const ChunkKey& key, uint32_t block) const {
  for (const uint32_t slot : GetSlots(key)) {
    const BlockRange blocks = slots_[slot].extent.blocks;
    if (blocks.begin <= block && block < blocks.end) return slot;
  }
  return std::nullopt;
}

}  // namespace tidepool
