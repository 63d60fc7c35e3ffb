#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/buffer_pool.h"
#include "base/sync.h"
#include "cache/chunk_handle.h"
#include "read/tier.h"

namespace tidepool {

class TransferTable;
class UpstreamFetch;

// Consecutive verified blocks.
struct BlockRun {
  BlockRange blocks;
  Buffer bytes;  // Empty if the blocks are in the shared memory of the host's node, unverified.
  Tier tier = Tier::kMemory;
  SectorRange sectors;       // Bytes outside it are not valid.
  bool is_uncached = false;  // This node read them from the source without retaining them.
};

// A chunk while requests use it: the blocks that are available, and the fetches of the others. It
// pins the chunk in the cache, and keeps on the heap the blocks for which the cache has no space,
// so an available block stays available while a request needs it, and nothing waits for memory.
class ChunkTransfer {
 public:
  ChunkTransfer(TransferTable& table, ChunkPtr chunk);
  ChunkTransfer(ChunkTransfer&&) = delete;
  ~ChunkTransfer();

  [[nodiscard]] const Chunk& chunk() const { return *chunk_; }
  [[nodiscard]] const ChunkPtr& shared_chunk() const { return chunk_; }
  // Null in a client.
  [[nodiscard]] const ChunkHandle* cache_handle() const { return handle_ ? &*handle_ : nullptr; }
  // Notified when blocks arrive, and when a fetch makes progress, changes its level or ends.
  Signal& changed() { return changed_; }

  [[nodiscard]] BlockMask GetAvailableBlocks(const SectorRange& needed = {}) const;
  [[nodiscard]] BlockMask GetFlashBlocks() const;
  // Returns a run of at most `max_block_count` of the available `blocks`, starting with the first.
  [[nodiscard]] BlockRun GetRun(BlockMask blocks, uint32_t max_block_count,
                                const SectorRange& needed) const;

  // Counts a read of `blocks` for eviction. Only owners call it, so each tier retains one copy.
  void RecordOwnerRead(BlockMask blocks);
  // Whether the cache retains any block of such a read.
  [[nodiscard]] bool is_retained() const { return is_retained_; }

  // Records that a child in a relay tree has requested blocks.
  void RecordTreeChild() { has_tree_child_ = true; }
  [[nodiscard]] bool has_tree_child() const { return has_tree_child_; }

  [[nodiscard]] bool HasUncachedBlocks() const {
    return std::ranges::any_of(runs_, &BlockRun::is_uncached);
  }
  // Returns what a new fetch of `blocks` gets: `needed`, or whole blocks if the cache retains them
  // or another read shares one.
  SectorRange SelectSectors(BlockMask blocks, const SectorRange& needed);

  // Returns memory that receives `blocks`, from the cache if possible.
  [[nodiscard]] Buffer AllocateBlocks(BlockRange blocks) const;
  void AddRun(BlockRun run, const std::string& server_name);
  // The node that delivered the latest run, or empty.
  [[nodiscard]] const std::string& server_name() const { return server_name_; }

  // After a failed read of flash or of shared memory, these exclude it from this transfer.
  void RejectFlash() { accepts_flash_ = false; }
  void RejectSharedMemory();
  [[nodiscard]] bool accepts_shared_memory() const { return accepts_shared_memory_; }

  // Each fetch is listed for its lifetime.
  std::vector<UpstreamFetch*>& fetches() { return fetches_; }

 private:
  friend class TransferTable;

  TransferTable& table_;
  ChunkPtr chunk_;
  std::optional<ChunkHandle> handle_;
  std::vector<BlockRun> runs_;
  std::array<uint32_t, kBlocksPerChunk> request_counts_{};  // By block.
  std::string server_name_;
  BlockMask fetched_blocks_ = 0;
  bool is_retained_ = false;
  bool has_tree_child_ = false;
  bool accepts_flash_ = true;
  bool accepts_shared_memory_;
  std::vector<UpstreamFetch*> fetches_;
  Signal changed_;
};

using TransferPtr = std::shared_ptr<ChunkTransfer>;

struct BlockOrigin {
  BlockMask blocks = 0;
  Tier tier = Tier::kMemory;
};

// Gives concurrent requests for one chunk the same transfer. It must outlive the transfers.
class TransferTable {
 public:
  explicit TransferTable(ChunkCache* cache) : cache_(cache) {}

  // The result and its copies keep `blocks` available. Blocks that no request needs are released,
  // or a backlog of small reads would hold the bytes of every finished read of the same chunks.
  TransferPtr OpenTransfer(ChunkPtr chunk, BlockMask blocks);

  // Returns whether a request needs any of `blocks`.
  [[nodiscard]] bool HasRequest(const ChunkKey& key, BlockMask blocks) const;

  // Called before `blocks` are loaded ahead of their read, which counts for the tier of the load.
  void TrackOrigin(const ChunkKey& key, BlockMask blocks, Tier tier = Tier::kMemory);
  // Returns and forgets the tracked ones among `blocks`.
  BlockOrigin TakeOrigin(const ChunkKey& key, BlockMask blocks);

  // Applies to later transfers.
  void set_accepts_shared_memory(bool accepts) { accepts_shared_memory_ = accepts; }

 private:
  friend class ChunkTransfer;

  ChunkCache* cache_;
  bool accepts_shared_memory_ = false;
  BufferPool heap_buffers_;  // Empty while there is no transfer.
  std::unordered_map<ChunkKey, std::weak_ptr<ChunkTransfer>> transfers_;
  std::unordered_map<ChunkKey, BlockOrigin> origins_;
};

}  // namespace tidepool
