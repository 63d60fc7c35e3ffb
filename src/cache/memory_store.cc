#include "cache/memory_store.h"

#include <algorithm>

namespace tidepool {
namespace {

// How many idle entries one allocation evicts only to obtain contiguous pages.
constexpr int kMaxDefragmentationCount = 16;

// Returns the index in `entry.pages` that `block` has, or would have if it were present.
uint32_t GetPagePosition(const MemoryEntry& entry, uint32_t block) {
  return CountSetBlocks(entry.present & ToBlockMask({0, block}));
}

bool ContainsBlock(BlockMask mask, uint32_t block) { return ((mask >> block) & 1) != 0; }

}  // namespace

MemoryStore::MemoryStore(std::shared_ptr<Arena> arena, uint32_t shard_index, CacheStats& stats,
                         ReleaseHandler on_release)
    : arena_(std::move(arena)),
      shard_(arena_->GetShard(shard_index)),
      stats_(stats),
      on_release_(std::move(on_release)),
      allocator_(shard_.page_count),
      page_states_(shard_.page_count) {}

EntryPin MemoryStore::PinEntry(const ChunkKey& key) {
  MemoryEntry& entry = entries_[key];
  if (entry.is_pinned) return entry.pin.lock();
  entry.key = key;
  UnlinkEntry(entry);
  entry.is_pinned = true;
  LinkEntry(entry);
  EntryPin pin(&entry,
               [store = shared_from_this()](MemoryEntry* pinned) { store->UnpinEntry(*pinned); });
  entry.pin = pin;
  return pin;
}

std::shared_ptr<const void> MemoryStore::PinBlocks(const EntryPin& entry, BlockMask blocks) {
  blocks &= entry->present;
  if (blocks == 0) return nullptr;
  ChangePinCounts(*entry, blocks, 1);
  return std::shared_ptr<MemoryEntry>(entry.get(),
                                      [store = shared_from_this(), blocks](MemoryEntry* pinned) {
                                        if (!store->on_release_) return;
                                        store->ChangePinCounts(*pinned, blocks, -1);
                                        if (!pinned->is_pinned && pinned->retained != 0)
                                          store->on_release_(ChunkKey(pinned->key));
                                      });
}

void MemoryStore::ChangePinCounts(MemoryEntry& entry, BlockMask blocks, int change) {
  UnlinkEntry(entry);
  entry.pinned_blocks |= blocks;
  for (; blocks != 0; blocks &= blocks - 1) {
    const auto block = static_cast<uint32_t>(std::countr_zero(blocks));
    const auto count = pin_counts_.try_emplace(entry.pages[GetPagePosition(entry, block)]).first;
    count->second += change;
    if (count->second > 0) continue;
    pin_counts_.erase(count);
    entry.pinned_blocks &= ~(BlockMask{1} << block);
  }
  LinkEntry(entry);
}

const MemoryEntry* MemoryStore::FindBestRetainedEntry() const {
  return retained_entries_.empty() ? nullptr : &entries_.at(retained_entries_.rbegin()->second);
}

BlockMask MemoryStore::GetPresentBlocks(const ChunkKey& key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? 0 : found->second.present;
}

Buffer MemoryStore::GetPages(const EntryPin& entry, BlockRange blocks) const {
  const BlockRange run = GetFirstRun(entry->present & ToBlockMask(blocks));
  if (run.empty() || run.begin != blocks.begin) return {};
  const std::span pages(&entry->pages[GetPagePosition(*entry, run.begin)], run.size());
  size_t count = 1;
  while (count < pages.size() && pages[count] == pages[0] + count) ++count;
  return {entry, {shard_.GetPage(pages[0]), count * kBlockSize}};
}

Buffer MemoryStore::AllocatePages(const EntryPin& entry, BlockRange blocks) {
  MakeSpace(blocks.size());
  const PageRun run = allocator_.Allocate(blocks.size());
  if (run.count == 0) return {};
  for (uint32_t index = 0; index < run.count; ++index) {
    const bool is_buffer = !ContainsBlock(entry->retained, blocks.begin + index);
    page_states_[run.first + index] =
        is_buffer ? PageState::kForBuffer : PageState::kForRetainedBlock;
    if (is_buffer) ++buffer_page_count_;
  }
  UpdateUsage();
  // The pin keeps adopted pages from being reallocated while this Buffer exists.
  std::shared_ptr<const void> owner(nullptr,
                                    [this, entry, run](const void*) { FreeUncommittedPages(run); });
  return {std::move(owner), {shard_.GetPage(run.first), size_t{run.count} * kBlockSize}};
}

bool MemoryStore::AdoptPages(MemoryEntry& entry, BlockRange blocks, const std::byte* bytes) {
  const uintptr_t offset =
      reinterpret_cast<uintptr_t>(bytes) - reinterpret_cast<uintptr_t>(shard_.pages);
  if (offset % kBlockSize != 0 || offset / kBlockSize >= shard_.page_count) return false;
  auto page = static_cast<uint32_t>(offset / kBlockSize);
  if (page_states_[page] == PageState::kFreeOrCommitted) return false;
  UnlinkEntry(entry);
  for (uint32_t block = blocks.begin; block < blocks.end; ++block, ++page) {
    if (ContainsBlock(entry.present, block)) continue;
    entry.pages.insert(entry.pages.begin() + GetPagePosition(entry, block), page);
    entry.present |= BlockMask{1} << block;
    ResetPageState(page);
    shard_.index.Insert(entry.key, block, page);
  }
  LinkEntry(entry);
  return true;
}

void MemoryStore::SetRetained(const ChunkKey& key, BlockMask retained, RetentionPriority priority) {
  const auto found = entries_.find(key);
  if (found == entries_.end()) return;
  MemoryEntry& entry = found->second;
  UnlinkEntry(entry);
  entry.retained = retained;
  entry.priority = priority;
  LinkEntry(entry);
}

uint32_t MemoryStore::TakePeakBufferPageCount() {
  return std::exchange(peak_buffer_page_count_, buffer_page_count_);
}

void MemoryStore::UnpinEntry(MemoryEntry& entry) {
  entry.pin.reset();  // It keeps the pin's deleter, and so the store, alive.
  if (!on_release_) return;
  const ChunkKey key = entry.key;
  const bool has_retained_blocks = entry.retained != 0;
  UnlinkEntry(entry);
  entry.is_pinned = false;
  LinkEntry(entry);
  if (has_retained_blocks) on_release_(key);
}

// Every change to an entry happens between UnlinkEntry and LinkEntry.
void MemoryStore::UnlinkEntry(MemoryEntry& entry) {
  if (entry.is_pinned) {
    buffer_page_count_ -= CountSetBlocks(entry.present & ~entry.retained);
    return;
  }
  buffer_page_count_ -= CountSetBlocks(entry.pinned_blocks & ~entry.retained);
  entry.unlink();
  if ((entry.GetEvictableBlocks() & entry.retained) != 0)
    retained_entries_.erase({entry.priority, entry.key});
}

// Destroys `entry` if it is empty and unpinned.
void MemoryStore::LinkEntry(MemoryEntry& entry) {
  if (entry.is_pinned) {
    buffer_page_count_ += CountSetBlocks(entry.present & ~entry.retained);
  } else if (entry.present == 0) {
    entries_.erase(ChunkKey(entry.key));
  } else {
    buffer_page_count_ += CountSetBlocks(entry.pinned_blocks & ~entry.retained);
    const BlockMask evictable = entry.GetEvictableBlocks();
    if ((evictable & ~entry.retained) != 0) idle_entries_.push_back(entry);
    if ((evictable & entry.retained) != 0) retained_entries_.emplace(entry.priority, entry.key);
  }
  UpdateUsage();
}

void MemoryStore::MakeSpace(uint32_t page_count) {
  const auto has_free_run = [&] { return allocator_.GetLongestFreeRun() >= page_count; };
  while (allocator_.free_count() < page_count && !idle_entries_.empty()) EvictIdleEntry();
  for (int count = 0; count < kMaxDefragmentationCount && !idle_entries_.empty() && !has_free_run();
       ++count) {
    EvictIdleEntry();
  }
  // Without a free run, the bytes arrive on the heap and Commit copies them to scattered pages.
  while (!retained_entries_.empty() && allocator_.free_count() < page_count) {
    // An announced block would be read again at once, and one of the policy only in the next epoch.
    const auto lowest = retained_entries_.lower_bound({{RetentionPool::kPolicy}, {}});
    const bool has_policy_entry =
        lowest != retained_entries_.end() && lowest->first.pool == RetentionPool::kPolicy;
    const ChunkKey key = (has_policy_entry ? lowest : retained_entries_.begin())->second;
    MemoryEntry& entry = entries_.at(key);
    stats_.reclaimed_bytes.Add(uint64_t{CountSetBlocks(entry.GetEvictableBlocks())} * kBlockSize);
    EvictBlocks(entry, entry.GetEvictableBlocks());
    on_release_(key);
  }
}

void MemoryStore::EvictIdleEntry() {
  MemoryEntry& entry = idle_entries_.front();
  EvictBlocks(entry, entry.GetEvictableBlocks() & ~entry.retained);
}

void MemoryStore::EvictBlocks(MemoryEntry& entry, BlockMask blocks) {
  UnlinkEntry(entry);
  PageRun freed;
  size_t kept_count = 0;
  size_t position = 0;
  for (BlockMask rest = entry.present; rest != 0; rest &= rest - 1) {
    const auto block = static_cast<uint32_t>(std::countr_zero(rest));
    const uint32_t page = entry.pages[position++];
    if (!ContainsBlock(blocks, block)) {
      entry.pages[kept_count++] = page;
      continue;
    }
    shard_.index.Erase(entry.key, block, page);
    if (page != freed.first + freed.count || page % PageAllocator::kSlabPageCount == 0) {
      if (freed.count > 0) allocator_.Free(freed);
      freed = {page, 0};
    }
    ++freed.count;
  }
  allocator_.Free(freed);
  entry.pages.resize(kept_count);
  entry.present &= ~blocks;
  LinkEntry(entry);
}

void MemoryStore::FreeUncommittedPages(PageRun run) {
  if (!on_release_) return;
  for (uint32_t page = run.first; page < run.first + run.count; ++page) {
    if (ResetPageState(page)) allocator_.Free({page, 1});
  }
  UpdateUsage();
}

bool MemoryStore::ResetPageState(uint32_t page) {
  const PageState state = std::exchange(page_states_[page], PageState::kFreeOrCommitted);
  if (state == PageState::kForBuffer) --buffer_page_count_;
  return state != PageState::kFreeOrCommitted;
}

void MemoryStore::UpdateUsage() {
  peak_buffer_page_count_ = std::max(peak_buffer_page_count_, buffer_page_count_);
  stats_.buffer_bytes.Set(int64_t{buffer_page_count_} * kBlockSize);
  stats_.memory_bytes.Set(int64_t{allocator_.used_count()} * kBlockSize);
}

}  // namespace tidepool
