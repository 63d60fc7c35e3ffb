#include "client/runtime/host_cache.h"

#include <utility>

#include "base/log.h"
#include "client/runtime/worker_copy.h"

namespace tidepool {
namespace {

constexpr Duration kReportInterval = 5ms;
// Bounds the hints that are kept if prefetched chunks are never read or the event loop stalls.
constexpr size_t kMaxTrackedChunkCount = 16384;
// The event loop makes large copies itself, which saves two thread switches each, while they take
// under half of its time. It makes them for at most this long in a row.
constexpr Duration kMaxInlineCopyTime = 1ms;

}  // namespace

HostCache::HostCache(Runtime& runtime, RpcClient& rpc, ReadStats& stats, const ClientConfig& config,
                     LoopPoster post)
    : runtime_(runtime),
      rpc_(rpc),
      stats_(stats),
      post_(std::move(post)),
      link_{.name = config.node_name} {
  if (config.node_socket.empty() || config.bypasses_caches) return;
  tasks_.Spawn(MaintainConnection(config.node_socket));
}

void HostCache::SetEngine(ReadEngine& engine) {
  engine_ = &engine;
  engine_->SetHostNode(link_);
  tasks_.Spawn(ReportPeriodically());
}

void HostCache::SetNodeName(const std::string& name) {
  if (std::exchange(link_.name, name) != name) engine_->SetHostNode(link_);
}

size_t HostCache::Read(const ChunkSlice& slice, MutableByteView output) {
  const std::shared_ptr<const ArenaView> arena = arena_.load(std::memory_order_acquire);
  const size_t length = arena ? arena->Read(*slice.chunk, slice.offset, output) : 0;
  if (length > 0) RecordHit(slice, length);
  return length;
}

Task<size_t> HostCache::ReadAsync(ChunkSlice slice, MutableByteView output) {
  const size_t length = co_await CopyFromArena(slice.chunk, slice.offset, output);
  if (length > 0) RecordHit(slice, length);
  co_return length;
}

Task<bool> HostCache::CopyAllFromArena(ChunkPtr chunk, uint32_t offset, MutableByteView output) {
  co_return co_await CopyFromArena(std::move(chunk), offset, output) == output.size();
}

Task<size_t> HostCache::CopyFromArena(ChunkPtr chunk, uint32_t offset, MutableByteView output) {
  const std::shared_ptr<const ArenaView> arena = arena_.load(std::memory_order_acquire);
  if (!arena) co_return 0;
  const uint32_t first_block = offset / kBlockSize;
  if (!IsWorkerCopy(output.size()) || !arena->Contains(*chunk, {first_block, first_block + 1})) {
    co_return arena->Read(*chunk, offset, output);
  }
  if (const TimePoint start_time = runtime_.clock().Now(); start_time >= next_inline_copy_time_) {
    const size_t length = arena->Read(*chunk, offset, output, CopyMode::kStreaming);
    next_inline_copy_time_ = std::max(next_inline_copy_time_, start_time - kMaxInlineCopyTime) +
                             (2 * (runtime_.clock().Now() - start_time));
    co_return length;
  }
  const auto copy = [arena, chunk, offset](MutableByteView target, CopyMode mode) {
    return arena->Read(*chunk, offset, target, mode);
  };
  co_return co_await RunCopy(runtime_, output, copy);
}

bool HostCache::Contains(const ChunkSlice& slice) const {
  const std::shared_ptr<const ArenaView> arena = arena_.load(std::memory_order_acquire);
  return arena && arena->Contains(*slice.chunk, slice.blocks());
}

void HostCache::RecordPrefetchStart(const ChunkSlice& slice) {
  const std::scoped_lock lock(mutex_);
  if (prefetched_chunks_.size() == kMaxTrackedChunkCount) prefetched_chunks_.clear();
  prefetched_chunks_[slice.chunk->key].unread_blocks |= ToBlockMask(slice.blocks());
  has_prefetched_chunks_ = true;
}

void HostCache::RecordPrefetchEnd(const ChunkSlice& slice, Tier tier) {
  const std::scoped_lock lock(mutex_);
  const auto entry = prefetched_chunks_.find(slice.chunk->key);
  if (entry != prefetched_chunks_.end()) entry->second.tier = tier;
}

void HostCache::ForgetPrefetch(const ChunkSlice& slice) {
  const std::scoped_lock lock(mutex_);
  const auto entry = prefetched_chunks_.find(slice.chunk->key);
  if (entry == prefetched_chunks_.end()) return;
  entry->second.unread_blocks &= ~ToBlockMask(slice.blocks());
  if (entry->second.unread_blocks != 0) return;
  prefetched_chunks_.erase(entry);
  has_prefetched_chunks_ = !prefetched_chunks_.empty();
}

Task<> HostCache::MaintainConnection(std::string socket_path) {
  const Address address = GetShardSocketAddress(socket_path, 0);
  while (true) {
    Backoff backoff(20ms, 1s);
    Result<PeerIdentity> node = co_await rpc_.Connect(address);
    while (!node) {
      co_await runtime_.clock().Sleep(backoff.GetNextDelay(runtime_.random()));
      node = co_await rpc_.Connect(address);
    }
    AttachNode(socket_path, *node);
    co_await rpc_.WaitForDisconnect(address);
    co_await runtime_.clock().Sleep(backoff.GetNextDelay(runtime_.random()));
  }
}

void HostCache::AttachNode(const std::string& socket_path, const PeerIdentity& node) {
  link_.addresses = {GetShardSocketAddress(socket_path, 0)};
  link_.read_shared = nullptr;
  if (node.shared_descriptor) {
    if (const Result<ArenaView> arena = ArenaView::Map(*node.shared_descriptor)) {
      for (uint32_t shard = 1; shard < arena->shard_count(); ++shard) {
        link_.addresses.push_back(GetShardSocketAddress(socket_path, shard));
      }
      link_.stripe_size = arena->stripe_size();
      link_.read_shared = std::bind_front(&HostCache::CopyAllFromArena, this);
      arena_ = std::make_shared<const ArenaView>(*arena);
    } else {
      LogWarning("cannot map the node's memory cache", {{"error", arena.error().message}});
    }
  }
  if (engine_ != nullptr) engine_->SetHostNode(link_);
}

void HostCache::RecordHit(const ChunkSlice& slice, size_t length) {
  const size_t end = slice.offset + length;
  const BlockMask hit_blocks =
      ToBlockMask({slice.blocks().begin, static_cast<uint32_t>(CountBlocks(end))});
  // Without a prefetch, only the end of a chunk is reported, which stands for all of it.
  BlockMask consumed_blocks = end == slice.chunk->length ? ~BlockMask{0} : 0;
  bool should_start_reporting = false;
  Tier tier = Tier::kMemory;
  if (consumed_blocks != 0 || has_prefetched_chunks_.load(std::memory_order_relaxed)) {
    const std::scoped_lock lock(mutex_);
    if (const auto entry = prefetched_chunks_.find(slice.chunk->key);
        entry != prefetched_chunks_.end()) {
      tier = entry->second.tier;
      consumed_blocks = entry->second.unread_blocks & hit_blocks;
      entry->second.unread_blocks &= ~hit_blocks;
      if (entry->second.unread_blocks == 0) prefetched_chunks_.erase(entry);
      has_prefetched_chunks_.store(!prefetched_chunks_.empty(), std::memory_order_relaxed);
    }
    if (!consumed_chunks_.empty() && consumed_chunks_.back().first->key == slice.chunk->key) {
      consumed_chunks_.back().second |= consumed_blocks;
    } else if (consumed_blocks != 0 && consumed_chunks_.size() < kMaxTrackedChunkCount) {
      consumed_chunks_.emplace_back(slice.chunk, consumed_blocks);
      should_start_reporting = !std::exchange(is_reporting_, true);
    }
  }
  stats_.delivered_bytes(tier).Add(length);
  unreported_bytes_.fetch_add(length, std::memory_order_relaxed);
  if (should_start_reporting) post_([this] { tasks_.Spawn(ReportUntilIdle()); });
}

bool HostCache::SendReport() {
  std::vector<std::pair<ChunkPtr, BlockMask>> chunks;
  {
    const std::scoped_lock lock(mutex_);
    chunks.swap(consumed_chunks_);
    is_reporting_ = is_reporting_ && !chunks.empty();
  }
  const uint64_t byte_count = unreported_bytes_.exchange(0, std::memory_order_relaxed);
  if (byte_count > 0 || !chunks.empty()) engine_->ReportLocalHits(chunks, byte_count);
  return !chunks.empty();
}

Task<> HostCache::ReportUntilIdle() {
  while (SendReport()) co_await runtime_.clock().Sleep(kReportInterval);
}

// Hits that consume no chunk only feed the node's metrics, so they never wake the event loop.
Task<> HostCache::ReportPeriodically() {
  while (true) {
    co_await runtime_.clock().Sleep(1s);
    SendReport();
  }
}

}  // namespace tidepool
