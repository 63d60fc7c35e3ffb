#include "cache/retained_set.h"

#include <utility>

#include "cache/recent_reads.h"

namespace tidepool {
namespace {

// Metadata is about 0.05% of large objects, but each small page of it takes a whole cache page.
constexpr double kMetadataShare = 0.25;

// Above this share of the capacity, free space is mostly what buffers have just returned.
constexpr double kNearlyFullShare = 0.85;

// Bounds the time of one call. Each call admits far less, so expired extents delay no eviction.
constexpr int kMaxExpiredCountPerCall = 32;

// A job's first steps and its stalls pause its reads for longer than it has paused them before.
constexpr Duration kPauseMargin = 1500ms;

uint64_t GetShareSize(uint64_t capacity, double share) {
  return static_cast<uint64_t>(static_cast<double>(capacity) * share);
}

}  // namespace

RetainedSet::RetainedSet(const CacheConfig& config, PolicyOptions options, CacheStats& stats,
                         ChangeHandler on_change)
    : checkpoint_share_size_(GetShareSize(options.capacity, config.checkpoint_share)),
      reverse_rank_(options.reverse_rank),
      capacity_(options.capacity),
      max_extent_count_(GetMaxExtentCount(options.capacity)),
      extent_alignment_(GetExtentAlignment(options.capacity)),
      stats_(stats),
      on_change_(std::move(on_change)) {
  chunks_.reserve(GetExpectedExtentCount(options.capacity));
  options.has_announced_read = [this](const CacheExtent& extent) {
    return chunks_.at(extent.key).last_announced_use > latest_read_time_;
  };
  policy_ = CreateEvictionPolicy(config.eviction_policy, std::move(options));
}

void RetainedSet::SetCapacity(uint64_t capacity) {
  capacity_ = capacity;
  MakeSpace(0, nullptr);
}

void RetainedSet::SetTierShare(const TierShare& share) {
  owned_fraction_ = share.owned_fraction;
  policy_->SetTierShare(share);
}

void RetainedSet::RecordRead(const Chunk& chunk, BlockMask blocks, TimePoint now) {
  latest_read_time_ = now;
  ExpireCheckpoints(now);
  ExpireAnnounced(now);
  if (const auto found = chunks_.find(chunk.key); found != chunks_.end()) {
    // Versions share chunks, and a chunk ranks with the version that read it last.
    found->second.dataset_tag = GetDatasetTag(chunk);
    found->second.dataset_size = chunk.dataset_size;
    found->second.stripe_hash = GetStripeHash(chunk);
    RecordHits(chunk.key, blocks, now);
  }
  blocks &= ~GetBlocks(chunk.key);
  if (chunk.kind == ChunkKind::kData) active_datasets_.RecordRead(GetDatasetTag(chunk), now);
  for (BlockMask candidates = GetAdmissibleBlocks(chunk, blocks); candidates != 0;) {
    const BlockRange run = PopFirstRun(candidates);
    const double read_block_count = CountSetBlocks(blocks & ToBlockMask(run));
    if (read_block_count > 0)
      AdmitExtent(MakeCacheExtent(chunk, run), read_block_count / run.size());
  }
}

void RetainedSet::RecordHits(const ChunkKey& key, BlockMask blocks, TimePoint now) {
  while (const std::optional<CacheExtent> extent = FindExtent(key, blocks)) {
    const double read_block_count = CountSetBlocks(blocks & ToBlockMask(extent->blocks));
    const BlockMask read_blocks = std::exchange(blocks, blocks & ~ToBlockMask(extent->blocks));
    if (metadata_.MoveToBack(extent->id())) continue;
    active_datasets_.RecordRead(extent->dataset_tag, now);
    if (checkpoints_.RecordRead(*extent, DoesVersionFit(extent->dataset_size))) continue;
    if (read_block_count < extent->blocks.size() && IsAnnounced(*extent, now)) {
      RecordAnnouncedUse(key, now);  // More pieces of it follow.
    }
    // The policy sees the reads as if nothing had been announced.
    if (announced_.RecordRead(extent->id(), read_blocks, now)) {
      policy_->RecordMiss(*extent, read_block_count / extent->blocks.size());
    } else {
      policy_->RecordHit(*extent, read_block_count / extent->blocks.size());
    }
  }
}

BlockMask RetainedSet::GetAdmissibleBlocks(const Chunk& chunk, BlockMask blocks) const {
  const BlockMask retained = GetBlocks(chunk.key);
  const uint32_t alignment = chunk.kind == ChunkKind::kData ? extent_alignment_ : 1;
  const BlockMask aligned =
      AlignRuns(blocks & ~retained, alignment) & ToBlockMask(chunk.all_blocks());
  return (blocks | aligned) & ~retained;
}

void RetainedSet::RecordAnnouncement(const Chunk& chunk, const AnnouncedBlocks& announced,
                                     TimePoint now) {
  announced_datasets_.RecordRead(GetDatasetTag(chunk), now, announced.last_use);
  for (BlockMask blocks = announced.blocks; const auto extent = FindExtent(chunk.key, blocks);) {
    blocks &= ~ToBlockMask(extent->blocks);
    RecordAnnouncedUse(chunk.key, announced.last_use);
    if (announced_.Contains(extent->id())) announced_.Add(*extent, announced);
  }
}

bool RetainedSet::RetainAnnounced(const Chunk& chunk, const AnnouncedBlocks& announced,
                                  AnnouncedSpace space, uint64_t allowance, TimePoint now) {
  ExpireCheckpoints(now);
  ExpireAnnounced(now);
  const bool is_required = space == AnnouncedSpace::kDisplacing;
  // The misses of a running scan are spread evenly, so an early load avoids no burst at the source.
  // It would add a hop, and a miss for each extent that it displaces.
  const bool is_scanned = space == AnnouncedSpace::kSpare &&
                          active_datasets_.IsActive(GetDatasetTag(chunk), now - kPauseMargin);
  const bool may_displace =
      !is_scanned && announced_.byte_count() < (is_required ? capacity_ / 2 : allowance);
  // In a first pass every read is a miss, and a load costs no hit but absorbs the source's delays.
  const bool may_replace =
      announced_.byte_count() <
      std::min(capacity_ / 2, policy_->GetReplaceableSize(GetDatasetTag(chunk)));
  // Buffers take the free space of a nearly full cache back, at the expense of the policy.
  const bool is_free_space_reserved = is_scanned && !may_replace && IsNearlyFull();
  const uint64_t reserved_size =
      is_free_space_reserved ? capacity_ - std::min(byte_count_, capacity_) : 0;
  BlockMask added = GetAdmissibleBlocks(chunk, announced.blocks);
  while (!HasSpace((uint64_t{CountSetBlocks(added)} * kBlockSize) + reserved_size)) {
    std::optional<CacheExtent> victim = checkpoints_.PopStale().or_else(
        [&] { return PopFinished(GetDatasetTag(chunk), announced.first_use, now); });
    if (!victim && may_replace) victim = PopReplaceable(GetDatasetTag(chunk), now);
    if (!victim && may_displace) {
      victim =
          policy_->EvictIf([&](const CacheExtent& extent) { return !IsAnnounced(extent, now); });
    }
    // Otherwise each piece that jobs read from these blocks would be a source request.
    if (!victim && is_required) {
      victim = policy_->Evict(nullptr).or_else([&] { return announced_.PopFarthest(); });
    }
    if (!victim) return false;
    FinishEviction(*victim);
  }
  while (added != 0) {
    const CacheExtent extent = MakeCacheExtent(chunk, PopFirstRun(added));
    announced_.Add(extent, announced);
    TrackExtent(extent, Pool::kAnnounced);
    stats_.admitted_bytes.Add(extent.size());
  }
  on_change_(chunk.key);
  return true;
}

void RetainedSet::RecordAnnouncedUse(const ChunkKey& key, TimePoint use_time) {
  TimePoint& last_use = chunks_.at(key).last_announced_use;
  last_use = std::max(last_use, use_time);
}

bool RetainedSet::IsAnnounced(const CacheExtent& extent, TimePoint now) const {
  return chunks_.at(extent.key).last_announced_use >= now - RecentReads::kWindow;
}

// A dataset is finished if it has been idle for long, or if its job has moved on: it has stopped
// announcing it, and announces later reads of another.
std::optional<CacheExtent> RetainedSet::PopFinished(uint64_t dataset_tag, TimePoint use_time,
                                                    TimePoint now) {
  if (now < next_search_time_) return std::nullopt;
  std::optional<CacheExtent> victim = policy_->EvictIf([&](const CacheExtent& extent) {
    const uint64_t tag = extent.dataset_tag;
    if (tag == dataset_tag) return false;
    const std::optional<TimePoint> last_use = announced_datasets_.FindLastUseTime(tag);
    if (!last_use) return !active_datasets_.FindLastUseTime(tag);
    return !announced_datasets_.IsActive(tag, now - kPauseMargin) && *last_use < use_time &&
           !IsAnnounced(extent, now);
  });
  if (!victim) next_search_time_ = now + 1s;
  return victim;
}

// An extent from before the node's restart still awaits its read in this pass.
std::optional<CacheExtent> RetainedSet::PopReplaceable(uint64_t dataset_tag, TimePoint now) {
  return policy_->EvictIf([&](const CacheExtent& extent) {
    return extent.dataset_tag == dataset_tag && policy_->WasRead(extent) &&
           chunks_.at(extent.key).last_announced_use <= now;
  });
}

// An extent that was read now competes as the miss that it would have been.
void RetainedSet::ExpireAnnounced(TimePoint now) {
  for (int count = 0; count < kMaxExpiredCountPerCall; ++count) {
    const std::optional<CacheExtent> extent = announced_.PopExpired(now);
    if (!extent) break;
    if (!HasSpace(extent->size())) {
      const std::optional<CacheExtent> victim = policy_->Evict(&*extent);
      FinishEviction(victim.value_or(*extent));
      if (!victim) continue;
    } else if (IsTransient(*extent)) {
      FinishEviction(*extent);
      continue;
    }
    policy_->Insert(*extent);
    chunks_.at(extent->key).pool = Pool::kPolicy;
    on_change_(extent->key);
  }
}

bool RetainedSet::AddPublished(const Chunk& chunk, TimePoint now) {
  ExpireCheckpoints(now);
  RemoveBlocks(chunk.key, ~BlockMask{0});
  const CacheExtent extent = MakeCacheExtent(chunk, chunk.all_blocks());
  while (ExceedsCheckpointShare(extent.size()) &&
         (checkpoint_share_size_ == 0 || !HasSpace(extent.size()))) {
    std::optional<CacheExtent> victim =
        checkpoints_.PopStale().or_else([&] { return checkpoints_.PopOldest(extent.dataset_tag); });
    // A restart stalls every host, while data that was read once may never be read again.
    if (!victim && checkpoint_share_size_ > 0) {
      victim =
          policy_->EvictIf([&](const CacheExtent& other) { return !policy_->WasReadTwice(other); });
    }
    if (!victim) return false;
    FinishEviction(*victim);
  }
  MakeSpace(extent.size(), nullptr);
  checkpoints_.Add(extent, chunk.dataset_id, now);
  TrackExtent(extent, Pool::kCheckpoint);
  stats_.admitted_bytes.Add(extent.size());
  on_change_(chunk.key);
  return true;
}

// A node does not learn that a version was collected, only that nobody reads it any more.
void RetainedSet::MakeSpaceForWarm(const Chunk& chunk, TimePoint now) {
  const uint64_t dataset_tag = GetDatasetTag(chunk);
  const auto is_unused = [&](const CacheExtent& extent) {
    return extent.dataset_tag != dataset_tag && !active_datasets_.IsActive(extent.dataset_tag, now);
  };
  const uint64_t size =
      uint64_t{CountSetBlocks(ToBlockMask(chunk.all_blocks()) & ~GetBlocks(chunk.key))} *
      kBlockSize;
  while (!HasSpace(size)) {
    std::optional<CacheExtent> victim =
        checkpoints_.PopStale().or_else([&] { return policy_->EvictIf(is_unused); });
    if (!victim && DoesVersionFit(chunk.dataset_size) &&
        !active_datasets_.HasOtherThan(dataset_tag, now)) {
      victim = checkpoints_.PopOldest(std::nullopt);
    }
    if (!victim) return;
    FinishEviction(*victim);
  }
}

void RetainedSet::RemoveBlocks(const ChunkKey& key, BlockMask blocks) {
  while (const std::optional<CacheExtent> extent = FindExtent(key, blocks)) {
    const uint64_t id = extent->id();
    if (!policy_->Remove(id) && !metadata_.Remove(id) && !announced_.Remove(id)) {
      checkpoints_.Remove(id);
    }
    UntrackExtent(*extent);
  }
}

void RetainedSet::RemoveEmptyExtents(const ChunkKey& key, BlockMask stored_blocks) {
  for (BlockMask unchecked = ~stored_blocks; const auto extent = FindExtent(key, unchecked);) {
    const BlockMask blocks = ToBlockMask(extent->blocks);
    unchecked &= ~blocks;
    if ((blocks & stored_blocks) == 0) RemoveBlocks(key, blocks);
  }
}

BlockMask RetainedSet::GetBlocks(const ChunkKey& key) const {
  const auto found = chunks_.find(key);
  return found == chunks_.end() ? 0 : found->second.blocks;
}

std::optional<CacheExtent> RetainedSet::FindExtent(const ChunkKey& key, BlockMask blocks) const {
  const auto found = chunks_.find(key);
  if (found == chunks_.end() || (found->second.blocks & blocks) == 0) return std::nullopt;
  const RetainedChunk& chunk = found->second;
  const BlockMask up_to_block = ToBlockMask({0, GetFirstRun(chunk.blocks & blocks).begin + 1});
  const BlockMask later_boundaries = (chunk.extent_starts | ~chunk.blocks) & ~up_to_block;
  return CacheExtent{
      .key = key,
      .dataset_tag = chunk.dataset_tag,
      .dataset_size = chunk.dataset_size,
      .stripe_hash = chunk.stripe_hash,
      .blocks = {static_cast<uint32_t>(std::bit_width(chunk.extent_starts & up_to_block) - 1),
                 static_cast<uint32_t>(std::countr_zero(later_boundaries))},
      .kind = chunk.pool == Pool::kMetadata ? ChunkKind::kMetadata : ChunkKind::kData};
}

RetentionPriority RetainedSet::GetPriority(const ChunkKey& key) const {
  const auto found = chunks_.find(key);
  if (found == chunks_.end()) return {};
  return {found->second.pool, GetStableRank(found->second.stripe_hash, reverse_rank_)};
}

bool RetainedSet::IsNearlyFull() const {
  return byte_count_ > GetShareSize(capacity_, kNearlyFullShare);
}

bool RetainedSet::IsTransient(const CacheExtent& extent) {
  return IsNearlyFull() && !policy_->IsLikelyToStay(extent);
}

void RetainedSet::AdmitExtent(const CacheExtent& extent, double read_fraction) {
  const bool is_metadata = extent.kind == ChunkKind::kMetadata;
  if (is_metadata) {
    while (metadata_.byte_count() + extent.size() > GetShareSize(capacity_, kMetadataShare)) {
      const std::optional<CacheExtent> victim = metadata_.PopOldest();
      if (!victim) break;
      FinishEviction(*victim);
    }
  } else {
    policy_->RecordMiss(extent, read_fraction);
  }
  const bool is_transient = !is_metadata && HasSpace(extent.size()) && IsTransient(extent);
  if (is_transient || extent.size() > capacity_ ||
      !MakeSpace(extent.size(), is_metadata ? nullptr : &extent)) {
    stats_.rejected_bytes.Add(extent.size());
    return;
  }
  InsertExtent(extent);
  stats_.admitted_bytes.Add(extent.size());
  on_change_(extent.key);
}

// Expired extents stay until the policy needs their space.
void RetainedSet::ExpireCheckpoints(TimePoint now) {
  for (int count = 0; count < kMaxExpiredCountPerCall; ++count) {
    const std::optional<CacheExtent> extent = checkpoints_.PopExpired(now);
    if (!extent) break;
    policy_->Insert(*extent);
    chunks_.at(extent->key).pool = Pool::kPolicy;
    on_change_(extent->key);
  }
  UpdateGauges();
}

bool RetainedSet::HasSpace(uint64_t size) const {
  return byte_count_ + size <= capacity_ && (size == 0 || extent_count_ < max_extent_count_);
}

bool RetainedSet::DoesVersionFit(uint64_t version_size) const {
  return static_cast<double>(version_size) * owned_fraction_ <= static_cast<double>(capacity_);
}

bool RetainedSet::ExceedsCheckpointShare(uint64_t added_size) const {
  return checkpoints_.GetByteCount() + added_size > checkpoint_share_size_;
}

// Evicts until an extent of `size` bytes fits. With a `candidate`, it evicts only extents that the
// policy values less; without one, it takes from the other pools once the policy has none left.
bool RetainedSet::MakeSpace(uint64_t size, const CacheExtent* candidate) {
  while (!HasSpace(size)) {
    std::optional<CacheExtent> victim =
        checkpoints_.PopStale().or_else([&] { return policy_->Evict(candidate); });
    if (!victim && candidate != nullptr && ExceedsCheckpointShare(0) &&
        policy_->WasReadTwice(*candidate)) {
      victim = checkpoints_.PopOldest(std::nullopt);
    }
    if (!victim && candidate == nullptr) {
      victim = announced_.PopFarthest()
                   .or_else([&] { return checkpoints_.PopOldest(std::nullopt); })
                   .or_else([&] { return metadata_.PopOldest(); });
    }
    if (!victim) return false;
    FinishEviction(*victim);
  }
  return true;
}

void RetainedSet::InsertExtent(const CacheExtent& extent) {
  if (extent.kind == ChunkKind::kMetadata) {
    metadata_.Push(extent);
    TrackExtent(extent, Pool::kMetadata);
  } else {
    policy_->Insert(extent);
    TrackExtent(extent, Pool::kPolicy);
  }
}

// TrackExtent and UntrackExtent follow the change to the extent's pool.
void RetainedSet::TrackExtent(const CacheExtent& extent, Pool pool) {
  RetainedChunk& chunk = chunks_[extent.key];
  chunk.blocks |= ToBlockMask(extent.blocks);
  chunk.extent_starts |= BlockMask{1} << extent.blocks.begin;
  chunk.dataset_tag = extent.dataset_tag;
  chunk.dataset_size = extent.dataset_size;
  chunk.stripe_hash = extent.stripe_hash;
  chunk.pool = pool;
  byte_count_ += extent.size();
  ++extent_count_;
  UpdateGauges();
}

void RetainedSet::UntrackExtent(const CacheExtent& extent) {
  RetainedChunk& chunk = chunks_.at(extent.key);
  chunk.blocks &= ~ToBlockMask(extent.blocks);
  chunk.extent_starts &= chunk.blocks;
  if (chunk.blocks == 0) chunks_.erase(extent.key);
  byte_count_ -= extent.size();
  --extent_count_;
  UpdateGauges();
  on_change_(extent.key);
}

void RetainedSet::FinishEviction(const CacheExtent& extent) {
  stats_.evicted_bytes.Add(extent.size());
  UntrackExtent(extent);
}

void RetainedSet::UpdateGauges() {
  stats_.retained_bytes.Set(static_cast<int64_t>(byte_count_));
  stats_.checkpoint_bytes.Set(static_cast<int64_t>(checkpoints_.GetByteCount()));
}

}  // namespace tidepool
