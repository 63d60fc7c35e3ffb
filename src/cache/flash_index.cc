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
  uint64_t reserved;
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
                     .stripe_hash = extent.stripe_hash};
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
  return FlashRecord{.extent = {.key = {slot.key_high, slot.key_low},
                                .dataset_tag = slot.dataset_tag,
                                .dataset_size = slot.dataset_size,
                                .stripe_hash = slot.stripe_hash,
                                .blocks = {slot.begin_block, slot.end_block},
                                .kind = static_cast<ChunkKind>(slot.kind)},
                     .first_page = slot.first_page};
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
    if (record && !OverlapsStoredBlocks(record->extent) &&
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

std::optional<FlashIndex::SectorWrite> FlashIndex::TakeDirtySectors() {
  if (dirty_sectors_.empty()) return std::nullopt;
  const uint64_t first_sector = *dirty_sectors_.begin();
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
    if (!record.extent.blocks.empty()) EncodeSlot(record, bytes.data() + (index * kSlotSize));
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

std::optional<FlashRecord> FlashIndex::Reserve(CacheExtent extent) {
  if (!HasSpace(extent.blocks.size())) return std::nullopt;
  const PageRun pages = allocator_.Allocate(extent.blocks.size());
  extent.blocks.end = extent.blocks.begin + pages.count;
  return FlashRecord{extent, pages.first};
}

void FlashIndex::Insert(const FlashRecord& record) {
  if (!HasSpace(0) || OverlapsStoredBlocks(record.extent)) {
    CancelReservation(record);
    return;
  }
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = record;
  slots_by_key_[record.extent.key].push_back(slot);
  MarkSectorDirty(slot / kSlotsPerSector);
}

void FlashIndex::Erase(const ChunkKey& key, BlockMask blocks) {
  const auto found = slots_by_key_.find(key);
  if (found == slots_by_key_.end()) return;
  for (const uint32_t slot : std::exchange(found->second, {})) {
    if ((ToBlockMask(slots_[slot].extent.blocks) & blocks) == 0) {
      found->second.push_back(slot);
      continue;
    }
    allocator_.Free(std::exchange(slots_[slot], {}).pages());
    free_slots_.push_back(slot);
    MarkSectorDirty(slot / kSlotsPerSector);
  }
  if (found->second.empty()) slots_by_key_.erase(found);
}

BlockMask FlashIndex::GetBlocks(const ChunkKey& key) const {
  const auto found = slots_by_key_.find(key);
  if (found == slots_by_key_.end()) return 0;
  BlockMask blocks = 0;
  for (const uint32_t slot : found->second) blocks |= ToBlockMask(slots_[slot].extent.blocks);
  return blocks;
}

PageRun FlashIndex::FindPages(const ChunkKey& key, BlockRange blocks) const {
  PageRun run;
  while (run.count < blocks.size()) {
    const uint32_t block = blocks.begin + run.count;
    const FlashRecord* record = FindRecord(key, block);
    if (record == nullptr) break;
    const uint32_t page = record->first_page + (block - record->extent.blocks.begin);
    if (run.count == 0) run.first = page;
    if (page != run.first + run.count) break;
    run.count = std::min(record->extent.blocks.end, blocks.end) - blocks.begin;
  }
  return run;
}

void FlashIndex::ForEachExtent(const std::function<void(CacheExtent)>& visit) const {
  for (const FlashRecord& record : slots_) {
    if (!record.extent.blocks.empty()) visit(record.extent);
  }
}

bool FlashIndex::OverlapsStoredBlocks(const CacheExtent& extent) const {
  return (GetBlocks(extent.key) & ToBlockMask(extent.blocks)) != 0;
}

const FlashRecord* FlashIndex::FindRecord(const ChunkKey& key, uint32_t block) const {
  const auto found = slots_by_key_.find(key);
  if (found == slots_by_key_.end()) return nullptr;
  for (const uint32_t slot : found->second) {
    const BlockRange blocks = slots_[slot].extent.blocks;
    if (blocks.begin <= block && block < blocks.end) return &slots_[slot];
  }
  return nullptr;
}

}  // namespace tidepool
