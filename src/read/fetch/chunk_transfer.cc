#include "read/fetch/chunk_transfer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "cache/chunk_cache.h"

namespace tidepool {
namespace {

constexpr size_t kMaxOriginCount = 65536;

BlockRun SliceRun(const Chunk& chunk, BlockRun run, BlockRange blocks) {
  const size_t offset = blocks.byte_offset() - run.blocks.byte_offset();
  if (!run.bytes.empty()) run.bytes = run.bytes.Slice(offset, chunk.GetByteCount(blocks));
  run.blocks = blocks;
  return run;
}

}  // namespace

ChunkTransfer::ChunkTransfer(TransferTable& table, ChunkPtr chunk)
    : table_(table),
      chunk_(std::move(chunk)),
      accepts_shared_memory_(table.accepts_shared_memory_) {
  if (table.cache_ != nullptr) handle_ = table.cache_->Open(chunk_);
}

ChunkTransfer::~ChunkTransfer() {
  table_.transfers_.erase(chunk_->key);
  if (table_.transfers_.empty()) table_.heap_buffers_.Clear();
}

BlockMask ChunkTransfer::GetAvailableBlocks(const SectorRange& needed) const {
  BlockMask blocks = handle_ ? handle_->GetPresentBlocks() : 0;
  for (const BlockRun& run : runs_) {
    if (run.sectors.Contains(needed)) blocks |= ToBlockMask(run.blocks);
  }
  return blocks;
}

BlockMask ChunkTransfer::GetFlashBlocks() const {
  return handle_ && accepts_flash_ ? handle_->GetFlashBlocks() : 0;
}

BlockRun ChunkTransfer::GetRun(BlockMask blocks, uint32_t max_block_count,
                               const SectorRange& needed) const {
  BlockRange range = GetFirstRun(blocks);
  range.end = std::min(range.end, range.begin + max_block_count);
  for (const BlockRun& run : runs_) {
    if (!run.sectors.Contains(needed)) continue;
    if (range.begin < run.blocks.begin) {
      range.end = std::min(range.end, run.blocks.begin);
    } else if (range.begin < run.blocks.end) {
      range.end = std::min(range.end, run.blocks.end);
      return SliceRun(*chunk_, run, range);
    }
  }
  Buffer bytes = cache_handle()->GetBytes(range);
  range.end = range.begin + CountBlocks(bytes.size());
  return {range, std::move(bytes), Tier::kMemory};
}

void ChunkTransfer::RecordOwnerRead(BlockMask blocks) {
  while (handle_ && blocks != 0) is_retained_ |= handle_->RecordRead(PopFirstRun(blocks));
}

SectorRange ChunkTransfer::SelectSectors(BlockMask blocks, const SectorRange& needed) {
  const bool is_shared = (std::exchange(fetched_blocks_, fetched_blocks_ | blocks) & blocks) != 0;
  return is_retained_ || is_shared ? SectorRange() : needed;
}

Buffer ChunkTransfer::AllocateBlocks(BlockRange blocks) const {
  if (Buffer bytes = handle_ ? handle_->TryAllocate(blocks) : Buffer(); !bytes.empty())
    return bytes;
  const size_t size = chunk_->GetByteCount(blocks);
  return size > kChunkSize / 2 ? table_.heap_buffers_.Allocate(size) : Buffer::Allocate(size);
}

void ChunkTransfer::AddRun(BlockRun run, const std::string& server_name) {
  run.is_uncached = run.tier == Tier::kSource && server_name.empty() && !is_retained_;
  if (handle_ && run.is_uncached) handle_->RecordSourceRead(run.blocks);
  const auto origin = table_.origins_.find(chunk_->key);
  if (origin != table_.origins_.end())
    origin->second.tier = std::max(origin->second.tier, run.tier);
  const BlockRange whole = run.sectors.GetWholeBlocks(run.blocks);
  if (whole != run.blocks) runs_.push_back(run);
  if (!whole.empty()) {
    run.sectors = {};
    const BlockRun& added = runs_.emplace_back(SliceRun(*chunk_, std::move(run), whole));
    if (handle_) handle_->Commit(whole, added.bytes);
  }
  server_name_ = server_name;
  changed_.NotifyAll();
}

void ChunkTransfer::RejectSharedMemory() {
  accepts_shared_memory_ = false;
  std::erase_if(runs_, [](const BlockRun& run) { return run.bytes.empty(); });
  changed_.NotifyAll();
}

TransferPtr TransferTable::OpenTransfer(ChunkPtr chunk, BlockMask blocks) {
  std::weak_ptr<ChunkTransfer>& entry = transfers_[chunk->key];
  TransferPtr transfer = entry.lock();
  if (!transfer) entry = transfer = std::make_shared<ChunkTransfer>(*this, std::move(chunk));
  for (BlockMask rest = blocks; rest != 0; rest &= rest - 1) {
    ++transfer->request_counts_.at(std::countr_zero(rest));
  }
  auto release_blocks = [transfer, blocks](ChunkTransfer*) mutable {
    auto& counts = transfer->request_counts_;
    for (; blocks != 0; blocks &= blocks - 1) --counts.at(std::countr_zero(blocks));
    std::erase_if(transfer->runs_, [&](const BlockRun& run) {
      return std::ranges::max(std::span(counts).subspan(run.blocks.begin, run.blocks.size())) == 0;
    });
  };
  return {transfer.get(), std::move(release_blocks)};
}

bool TransferTable::HasRequest(const ChunkKey& key, BlockMask blocks) const {
  const auto entry = transfers_.find(key);
  const TransferPtr transfer = entry == transfers_.end() ? nullptr : entry->second.lock();
  for (; transfer && blocks != 0; blocks &= blocks - 1) {
    if (transfer->request_counts_.at(std::countr_zero(blocks)) > 0) return true;
  }
  return false;
}

void TransferTable::TrackOrigin(const ChunkKey& key, BlockMask blocks, Tier tier) {
  if (origins_.size() >= kMaxOriginCount) origins_.clear();
  BlockOrigin& origin = origins_[key];
  origin = {origin.blocks | blocks, std::max(origin.tier, tier)};
}

BlockOrigin TransferTable::TakeOrigin(const ChunkKey& key, BlockMask blocks) {
  const auto entry = origins_.find(key);
  if (entry == origins_.end() || (entry->second.blocks & blocks) == 0) return {};
  const BlockOrigin origin{entry->second.blocks & blocks, entry->second.tier};
  entry->second.blocks &= ~blocks;
  if (entry->second.blocks == 0) origins_.erase(entry);
  return origin;
}

}  // namespace tidepool
