#include "read/serve/announcement_loader.h"

#include <algorithm>
#include <bit>

#include "read/fetch/source_reader.h"
#include "read/flow/read_window.h"
#include "read/routing/router.h"

namespace tidepool {
namespace {

// Beyond it, the latest announcement is dropped. Each takes about 1 KiB.
constexpr size_t kMaxWaitingChunkCount = 16384;
// One stripe loads while the next is requested. More would only queue ahead of later reads.
constexpr uint64_t kBaseWindowSize = uint64_t{2} * kMaxStripeSize;
// The window grows in proportion if even the fastest load from the source takes longer than this.
constexpr Duration kBaseLatency = 15ms;
// An announcement that is this late was served by another node, or its job has ended.
constexpr Duration kMaxLateness = 10s;

// The chunks of a blob that have one deadline are adjacent, so that their requests merge.
auto GetOrderKey(const auto& entry) {
  const Chunk& chunk = *entry.chunk;
  return std::tuple(entry.pieces.front().first_use, chunk.blob_hash, chunk.offset, chunk.key);
}

bool SavesRequests(BlockMask loaded, BlockMask read) {
  return (read & ~loaded) == 0 && CountSetBlocks(loaded) > 2 * CountSetBlocks(read);
}

// Adds those of `pieces` to `merged` that one request can cover with it at little cost.
AnnouncedBlocks MergePieces(AnnouncedBlocks merged, std::span<const AnnouncedBlocks> pieces) {
  for (BlockMask previous = 0; std::exchange(previous, merged.blocks) != merged.blocks;) {
    for (const AnnouncedBlocks& piece : pieces) {
      const BlockMask blocks = merged.blocks | piece.blocks;
      const uint32_t span = std::bit_width(blocks) - std::countr_zero(blocks);
      if (!IsWorthMerging(CountSetBlocks(blocks), span)) continue;
      merged = {blocks, merged.first_use, std::max(merged.last_use, piece.last_use)};
    }
  }
  return merged;
}

}  // namespace

AnnouncementLoader::AnnouncementLoader(const FetchDependencies& dependencies, ChunkCache* cache,
                                       uint64_t max_window_size)
    : clock_(dependencies.clock),
      cache_(cache),
      dependencies_(dependencies),
      max_window_size_(max_window_size) {}

uint64_t AnnouncementLoader::GetWindowSize() const {
  const uint64_t factor = std::max<int64_t>(min_latency_.value_or(0s) / kBaseLatency, 1);
  return std::min(factor * kBaseWindowSize, max_window_size_);
}

void AnnouncementLoader::UpdatePieces(WaitingChunks::iterator entry, const auto& change) {
  WaitingChunk& waiting = entry->second;
  if (!waiting.pieces.empty()) order_.erase(GetOrderKey(waiting));
  change(waiting.pieces);
  if (!waiting.pieces.empty()) order_.insert(GetOrderKey(waiting));
  if (waiting.pieces.empty()) waiting_.erase(entry);
}

void AnnouncementLoader::RemovePieces(WaitingChunks::iterator entry, BlockMask blocks) {
  UpdatePieces(entry, [&](auto& pieces) {
    std::erase_if(pieces, [&](const auto& piece) { return (piece.blocks & ~blocks) == 0; });
  });
}

void AnnouncementLoader::AddAnnouncement(const Announcement& announcement) {
  const auto& [chunk, blocks, scheduling] = announcement;
  const AnnouncedBlocks added{blocks, scheduling.needed_at, scheduling.needed_at};
  const ChunkHandle handle = cache_->Open(chunk);
  handle.RecordAnnouncement(added);
  if ((blocks & ~handle.GetResidentBlocks()) == 0) return;
  // A load would read whole blocks for one use, where the read itself needs only their sectors.
  if (chunk->sectors.HasPartialBlock() && handle.IsTransient(GetFirstRun(blocks))) return;

  UpdatePieces(waiting_.try_emplace(chunk->key, chunk, scheduling.job_id).first, [&](auto& pieces) {
    const auto position =
        std::ranges::upper_bound(pieces, added.first_use, {}, &AnnouncedBlocks::first_use);
    const auto covers = [&](const auto& piece) { return (added.blocks & ~piece.blocks) == 0; };
    if (std::any_of(pieces.begin(), position, covers)) return;
    pieces.insert(position, added);
    if (pieces.size() > kBlocksPerChunk) pieces.pop_back();
  });
  if (waiting_.size() > kMaxWaitingChunkCount) {
    waiting_.erase(std::get<ChunkKey>(order_.extract(std::prev(order_.end())).value()));
  }
  if (scheduler_.empty()) scheduler_.Spawn(LoadInDeadlineOrder());
}

void AnnouncementLoader::RecordOwnerRead(const Subscription& subscription) {
  const BlockMask blocks = subscription.blocks();
  const auto entry = waiting_.find(subscription.chunk().key);
  if (entry != waiting_.end()) {
    const TimePoint now = clock_.Now();
    // A large announcement that jobs read in pieces is loaded by the first of them, or each piece
    // would be a source request. Otherwise only a prefetch has the time to load its neighbors.
    const auto& pieces = entry->second.pieces;
    const auto containing = std::ranges::find_if(
        pieces, [&](const AnnouncedBlocks& piece) { return SavesRequests(piece.blocks, blocks); });
    const SchedulingParameters& scheduling = subscription.scheduling();
    const bool is_loading =
        !subscription.IsCovered() &&
        (containing != pieces.end()
             ? TryLoad(entry, *containing, scheduling, AnnouncedSpace::kDisplacing)
             : scheduling.priority != Priority::kDemand &&
                   TryLoad(entry, {blocks, now, now}, scheduling, AnnouncedSpace::kSpare));
    if (!is_loading) RemovePieces(entry, blocks);
  }
  subscription.transfer()->RecordOwnerRead(blocks);
}

bool AnnouncementLoader::TryLoad(WaitingChunks::iterator entry, AnnouncedBlocks seed,
                                 SchedulingParameters scheduling, AnnouncedSpace space) {
  const AnnouncedBlocks merged =
      space == AnnouncedSpace::kSpare ? MergePieces(seed, entry->second.pieces) : seed;
  if (SavesRequests(merged.blocks, seed.blocks)) space = AnnouncedSpace::kAllowance;
  const ChunkHandle handle = cache_->Open(entry->second.chunk);
  const BlockMask blocks = merged.blocks & ~handle.GetResidentBlocks();
  if (blocks != 0 && !handle.RetainAnnounced(merged, space)) return false;
  RemovePieces(entry, merged.blocks);
  if (blocks == 0) return true;

  dependencies_.transfers.TrackOrigin(handle.chunk()->key, blocks);
  auto load = std::make_unique<Subscription>(dependencies_, handle.chunk(), blocks, kOwnerLevel,
                                             scheduling);
  const uint64_t cost = std::max(CountMaskBytes(blocks), kMinRequestCost);
  loading_bytes_ += cost;
  std::ignore = load->StartMissingFetches();  // At once, so that a read which follows joins them.
  loads_.Spawn([this, cost, load = std::move(load)]() -> Task<> {
    const TimePoint start_time = clock_.Now();
    // The read itself reports an error.
    const Status status = co_await load->WaitForBlocks();
    if (status && load->GetSlowestTier() == Tier::kSource) {
      min_latency_ = std::min(min_latency_.value_or(Duration::max()), clock_.Now() - start_time);
    }
    loading_bytes_ -= cost;
    load_ended_.NotifyAll();
  });
  return true;
}

Task<> AnnouncementLoader::LoadInDeadlineOrder() {
  while (!order_.empty()) {
    // The window is refilled in large parts, so that the chunks of a stripe start together.
    const uint64_t refill_size = std::min<uint64_t>(max_window_size_ / 2, kMaxStripeSize);
    while (loading_bytes_ + refill_size > GetWindowSize()) co_await load_ended_.Wait();
    bool has_space = true;
    while (has_space && !order_.empty() && loading_bytes_ < GetWindowSize()) {
      const auto entry = waiting_.find(std::get<ChunkKey>(*order_.begin()));
      const AnnouncedBlocks next = entry->second.pieces.front();
      if (next.first_use + kMaxLateness < clock_.Now()) {
        UpdatePieces(entry, [](auto& pieces) { pieces.erase(pieces.begin()); });
        continue;
      }
      // If the job is late, so is its announcement, which must not overtake the job's reads.
      const SchedulingParameters scheduling{Priority::kPrefetch, entry->second.job_id,
                                            std::max(next.first_use, clock_.Now() + kDueLeadTime)};
      has_space = TryLoad(entry, next, scheduling, AnnouncedSpace::kSpare);
    }
    if (!has_space) co_await clock_.Sleep(kStatusInterval);
  }
}

}  // namespace tidepool
