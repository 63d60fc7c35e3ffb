#include "cache/chunk_cache.h"

#include <algorithm>
#include <utility>

#include "cache/flash_store.h"
#include "cache/memory_store.h"
#include "cache/retained_set.h"

namespace tidepool {
namespace {

// Buffers of this fraction of the capacity cost as large a fraction of the hits, which is accepted.
constexpr uint64_t kAllowanceDivisor = 64;
// That much is always withheld, for idle blocks and pending flash writes, up to this fraction of
// memory.
constexpr uint32_t kIdleMemoryDivisor = 16;

// Returns the pages of the present `blocks`, copied only if they are not contiguous.
Buffer GatherPages(const MemoryStore& memory, const EntryPin& entry, BlockRange blocks) {
  const size_t size = size_t{blocks.size()} * kBlockSize;
  if (Buffer pages = memory.GetPages(entry, blocks); pages.size() == size) return pages;
  Buffer gathered = Buffer::AllocateAligned(size);
  for (std::byte* output = gathered.data(); !blocks.empty();) {
    const Buffer pages = memory.GetPages(entry, blocks);
    output = std::ranges::copy(pages.span(), output).out;
    blocks.begin += CountBlocks(pages.size());
  }
  return gathered;
}

}  // namespace

ChunkCache::ChunkCache(Runtime& runtime, const CacheConfig& config, CacheShard shard)
    : runtime_(runtime), config_(config), shard_(std::move(shard)) {
  if (!shard_.arena) shard_.arena = Arena::CreatePrivate(config.memory_size);
  memory_ =
      std::make_shared<MemoryStore>(shard_.arena, shard_.index, stats_,
                                    [this](const ChunkKey& key) { ReleaseAbsentBlocks(key); });
  CreateRetainedSet();
}

ChunkCache::~ChunkCache() { memory_->Detach(); }

Task<Status> ChunkCache::OpenFlash() {
  if (config_.flash_size == 0) co_return {};
  const uint32_t shard_count = shard_.arena->shard_count();
  auto flash = co_await FlashStore::Open(runtime_, config_, shard_.index, shard_count,
                                         shard_.flash_device, stats_);
  if (!flash) {
    stats_.flash_errors.Add();
    co_return std::unexpected(flash.error());
  }
  flash_ = std::move(*flash);
  CreateRetainedSet();
  flash_->index().ForEachExtent([&](const CacheExtent& extent) {
    // A record does not name its stripe, so only its key can show that it is in the wrong shard.
    if (shard_.arena->stripe_size() > kChunkSize ||
        GetShardIndex(extent.key, shard_count) == shard_.index) {
      retained_->InsertExtent(extent);
    } else {
      flash_->index().Erase(extent.key, ToBlockMask(extent.blocks));
    }
  });
  co_return {};
}

Task<Status> ChunkCache::FlushFlash() {
  if (!flash_) co_return {};
  co_await flash_writers_.Join();
  co_return co_await flash_->SaveIndex();
}

ChunkHandle ChunkCache::Open(ChunkPtr chunk) {
  EntryPin entry = memory_->PinEntry(chunk->key);
  return {*this, std::move(chunk), std::move(entry)};
}

void ChunkCache::RecordSharedMemoryHit(const ChunkKey& key, BlockMask blocks) {
  const EntryPin entry = memory_->PinEntry(key);
  const TimePoint now = runtime_.clock().Now();
  retained_->RecordHits(key, entry->recent_reads.AddRead(entry->present & blocks, now), now);
}

void ChunkCache::SetTierShare(const TierShare& share) {
  owned_fraction_ = share.owned_fraction;
  retained_->SetTierShare(share);
}

uint64_t ChunkCache::GetBufferLimit() const {
  return uint64_t{memory_->page_count()} * kBlockSize / 2;
}

// The dataset's size predicts a full cache from the first read on. Retention yields to buffers, so
// they get only half of the free space, or they would keep it free.
uint64_t ChunkCache::GetBufferAllowance(const Chunk& chunk) const {
  const uint64_t capacity = GetTotalCapacity();
  const int64_t other_checkpoint_size =
      retained_->IsRestored(chunk) ? 0 : stats_.checkpoint_bytes.value();
  const auto expected_size =
      std::max<double>(static_cast<double>(stats_.retained_bytes.value()),
                       (static_cast<double>(chunk.dataset_size) * owned_fraction_) +
                           static_cast<double>(other_checkpoint_size));
  const double free_size = std::max(static_cast<double>(capacity) - expected_size, 0.0);
  return std::min(std::max(capacity / kAllowanceDivisor, static_cast<uint64_t>(free_size / 2)),
                  GetBufferLimit());
}

uint64_t ChunkCache::GetPrefetchAllowance(const Chunk& chunk) const {
  if (!retained_->IsNearlyFull()) return GetBufferAllowance(chunk);
  return std::min(GetTotalCapacity() / kAllowanceDivisor, GetBufferLimit());
}

bool ChunkCache::IsFlashBacklogged() const {
  return flash_ && flash_->IsWritable() && flash_->index().HasSpace(kBlocksPerChunk) &&
         std::cmp_greater(stats_.retained_bytes.value() - stats_.flash_bytes.value(),
                          GetBufferLimit());
}

uint64_t ChunkCache::GetTotalCapacity() const {
  return (uint64_t{memory_->page_count()} * kBlockSize) + (flash_ ? flash_->index().capacity() : 0);
}

void ChunkCache::CreateRetainedSet() {
  const PolicyOptions options = {.capacity = GetTotalCapacity(),
                                 .seed = runtime_.random()(),
                                 .reverse_rank = shard_.role == NodeRole::kRegional};
  retained_ = std::make_unique<RetainedSet>(
      config_, options, stats_, [this](const ChunkKey& key) { SynchronizeStores(key); });
}

// Retaining data in memory that the next burst of buffers takes back would only replace extents
// that are about to be read by ones that have just been read.
void ChunkCache::UpdateRetainedCapacity() {
  const uint64_t buffer_count =
      peak_buffer_page_count_.Update(memory_->TakePeakBufferPageCount(), runtime_.clock().Now());
  const uint64_t idle_count =
      std::min<uint64_t>(memory_->page_count() / kIdleMemoryDivisor,
                         GetTotalCapacity() / kBlockSize / kAllowanceDivisor);
  const uint64_t withheld_count = std::max(buffer_count, idle_count);
  retained_->SetCapacity(GetTotalCapacity() - (withheld_count * kBlockSize));
}

// Restores the invariants: flash holds only retained blocks, and memory protects the retained
// blocks that flash lacks.
void ChunkCache::SynchronizeStores(const ChunkKey& key) {
  BlockMask blocks = retained_->GetBlocks(key);
  if (flash_) {
    flash_->index().Erase(key, ~blocks);
    blocks &= ~flash_->index().GetBlocks(key);
  }
  memory_->SetRetained(key, blocks, retained_->GetPriority(key));
  StartFlashWriter();
}

void ChunkCache::ReleaseAbsentBlocks(const ChunkKey& key) {
  const BlockMask present_blocks = memory_->GetPresentBlocks(key);
  const BlockMask flash_blocks = flash_ ? flash_->index().GetBlocks(key) : 0;
  retained_->RemoveEmptyExtents(key, present_blocks | flash_blocks);
  if (flash_ && (present_blocks & ~flash_blocks & flash_->index().GetReservedBlocks(key)) != 0) {
    reserved_writes_.insert(key);
  }
  StartFlashWriter();
}

bool ChunkCache::HasFlashWrite() const {
  if (!flash_->IsWritable()) return false;
  if (!reserved_writes_.empty()) return true;
  const MemoryEntry* entry = memory_->FindBestRetainedEntry();
  return entry != nullptr && flash_->index().HasSpace(CountSetBlocks(
                                 entry->retained & ~flash_->index().GetReservedBlocks(entry->key)));
}

void ChunkCache::StartFlashWriter() {
  if (!flash_) return;
  if (!flash_->IsWritable() && flash_write_resumption_.empty()) {
    flash_write_resumption_.Spawn(ResumeFlashWrites());
  }
  if (flash_writers_.size() < kFlashWriteConcurrency && HasFlashWrite()) {
    flash_writers_.Spawn(RunFlashWriter());
  }
}

Task<> ChunkCache::ResumeFlashWrites() {
  do {
    co_await runtime_.clock().SleepUntil(flash_->write_resume_time());
    StartFlashWriter();
  } while (!flash_->IsWritable());
}

Task<> ChunkCache::RunFlashWriter() {
  while (HasFlashWrite()) {
    const bool is_reserved = !reserved_writes_.empty();
    const ChunkKey key = is_reserved ? reserved_writes_.extract(reserved_writes_.begin()).value()
                                     : memory_->FindBestRetainedEntry()->key;
    const BlockMask blocks = is_reserved ? flash_->index().GetReservedBlocks(key) : ~BlockMask{0};
    if (!co_await WriteToFlash(memory_->PinEntry(key), blocks)) break;
  }
}

Task<Status> ChunkCache::WriteToFlash(EntryPin entry, BlockMask blocks) {
  for (BlockMask pending = blocks & entry->retained & entry->present; pending != 0;
       pending &= entry->retained) {
    const std::optional<CacheExtent> extent = retained_->FindExtent(entry->key, pending);
    if (!extent) break;
    const BlockRange run = GetFirstRun(pending & ToBlockMask(extent->blocks));
    pending &= ~ToBlockMask(run);
    const Status status = co_await flash_->Write(*extent, run, GatherPages(*memory_, entry, run));
    SynchronizeStores(entry->key);
    if (!status) co_return status;
  }
  co_return {};
}

}  // namespace tidepool
