#include "cache/chunk_handle.h"

#include <algorithm>

#include "base/log.h"
#include "cache/chunk_cache.h"
#include "cache/flash_store.h"
#include "cache/memory_store.h"
#include "cache/retained_set.h"

namespace tidepool {
namespace {

// Returns at most the first `size` bytes of `buffer`.
Buffer TruncateBuffer(const Buffer& buffer, size_t size) {
  return buffer.Slice(0, std::min(buffer.size(), size));
}

}  // namespace

BlockMask ChunkHandle::GetPresentBlocks() const { return entry_->present; }

BlockMask ChunkHandle::GetFlashBlocks() const {
  FlashStore* flash = cache_->flash_.get();
  return flash != nullptr && flash->IsReadable() ? flash->index().GetBlocks(chunk_->key) : 0;
}

BlockMask ChunkHandle::GetResidentBlocks() const {
  return cache_->retained_->GetBlocks(chunk_->key) & (GetPresentBlocks() | GetFlashBlocks());
}

Buffer ChunkHandle::GetBytes(BlockRange blocks) const {
  return TruncateBuffer(cache_->memory_->GetPages(entry_, blocks), chunk_->GetByteCount(blocks));
}

std::shared_ptr<const void> ChunkHandle::PinBlocks(BlockMask blocks) const {
  return cache_->memory_->PinBlocks(entry_, blocks);
}

Task<Result<Buffer>> ChunkHandle::LoadFromFlash(BlockRange blocks) const {
  if ((ToBlockMask(blocks) & ~GetFlashBlocks()) != 0) {
    co_return MakeError(ErrorCode::kNotFound, "blocks [{}, {}) are not on flash", blocks.begin,
                        blocks.end);
  }
  FlashStore& flash = *cache_->flash_;
  Result<Buffer> bytes = co_await flash.Read(chunk_->key, blocks, [&] {
    Buffer pages = AllocatePages(blocks);
    return pages.empty() ? Buffer::AllocateAligned(size_t{blocks.size()} * kBlockSize) : pages;
  });
  if (bytes) {
    *bytes = bytes->Slice(0, chunk_->GetByteCount(blocks));
    const Status verified = chunk_->VerifyBlocks(blocks, bytes->span());
    if (verified) {
      Commit(blocks, *bytes);
      co_return bytes;
    }
    bytes = std::unexpected(verified.error());
    // Blocks that were evicted during the read may have been overwritten, which is no corruption.
    if ((ToBlockMask(blocks) & ~flash.index().GetBlocks(chunk_->key)) == 0) {
      cache_->stats_.flash_checksum_errors.Add();
      LogDebug("dropping a corrupt flash extent", {{"error", verified.error().message}});
      flash.index().Erase(chunk_->key, ToBlockMask(blocks));
    }
  }
  // Dropped blocks stay retained while the chunk is pinned, so fetching them again repairs flash.
  cache_->SynchronizeStores(chunk_->key);
  co_return bytes;
}

TimePoint ChunkHandle::GetFlashProgressTime() const {
  return cache_->shard_.flash_device->progress_time.load(std::memory_order_relaxed);
}

Buffer ChunkHandle::TryAllocate(BlockRange blocks) const {
  return TruncateBuffer(AllocatePages(blocks), chunk_->GetByteCount(blocks));
}

void ChunkHandle::Commit(BlockRange blocks, const Buffer& bytes) const {
  MemoryStore& memory = *cache_->memory_;
  if (memory.AdoptPages(*entry_, blocks, bytes.data())) return;
  for (;;) {
    BlockRange absent = GetFirstRun(ToBlockMask(blocks) & ~entry_->present);
    if (absent.empty()) return;
    const Buffer pages = memory.AllocatePages(entry_, absent);
    if (pages.empty()) return;
    absent.end = absent.begin + CountBlocks(pages.size());
    std::ranges::copy(bytes.span().subspan(absent.byte_offset() - blocks.byte_offset(),
                                           chunk_->GetByteCount(absent)),
                      pages.data());
    memory.AdoptPages(*entry_, absent, pages.data());
  }
}

bool ChunkHandle::RecordRead(BlockRange blocks) const {
  const TimePoint now = cache_->runtime_.clock().Now();
  const BlockMask mask = ToBlockMask(blocks);
  if (const BlockMask uncounted = entry_->recent_reads.AddRead(mask, now); uncounted != 0) {
    cache_->UpdateRetainedCapacity();
    cache_->retained_->RecordRead(*chunk_, uncounted, now);
  }
  // Memory has no state for the blocks of a retained extent that have never arrived.
  if ((mask & ~(entry_->present | entry_->retained)) != 0) cache_->SynchronizeStores(chunk_->key);
  return (mask & ~cache_->retained_->GetBlocks(chunk_->key)) == 0;
}

void ChunkHandle::RecordAnnouncement(const AnnouncedBlocks& announced) const {
  cache_->retained_->RecordAnnouncement(*chunk_, announced, cache_->runtime_.clock().Now());
}

bool ChunkHandle::RetainAnnounced(const AnnouncedBlocks& announced, AnnouncedSpace space) const {
  cache_->UpdateRetainedCapacity();
  return cache_->retained_->RetainAnnounced(*chunk_, announced, space,
                                            cache_->GetBufferAllowance(*chunk_),
                                            cache_->runtime_.clock().Now());
}

bool ChunkHandle::IsTransient(BlockRange blocks) const {
  return cache_->retained_->IsTransient(MakeCacheExtent(*chunk_, blocks));
}

void ChunkHandle::RecordSourceRead(BlockRange blocks) const {
  if (chunk_->kind != ChunkKind::kData || !cache_->retained_->IsRestored(*chunk_)) return;
  const TimePoint now = cache_->runtime_.clock().Now();
  std::ignore = RetainAnnounced({ToBlockMask(blocks), now, now}, AnnouncedSpace::kDisplacing);
}

void ChunkHandle::MakeSpaceForWarm() const {
  cache_->UpdateRetainedCapacity();
  cache_->retained_->MakeSpaceForWarm(*chunk_, cache_->runtime_.clock().Now());
}

bool ChunkHandle::RetainPublished() const {
  cache_->UpdateRetainedCapacity();
  return cache_->retained_->AddPublished(*chunk_, cache_->runtime_.clock().Now());
}

// Returns whole pages for all of `blocks`, or none.
Buffer ChunkHandle::AllocatePages(BlockRange blocks) const {
  Buffer pages = cache_->memory_->AllocatePages(entry_, blocks);
  if (CountBlocks(pages.size()) == blocks.size()) return pages;
  cache_->stats_.allocation_failures.Add();
  return {};
}

}  // namespace tidepool
