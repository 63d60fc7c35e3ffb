#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "cache/arena_view.h"
#include "client/manifest/manifest_reader.h"
#include "client/runtime/client_config.h"
#include "io/runtime.h"
#include "read/read_engine.h"
#include "rpc/rpc_client.h"

namespace tidepool {

// Runs a function on the event loop's thread. Any thread may call it.
using LoopPoster = std::function<void(std::move_only_function<void()>)>;

// A client's access to the memory cache of its host's node. It maps the node's arena, again after
// each restart of the node, and reports consumed chunks in batches.
class HostCache {
 public:
  HostCache(Runtime& runtime, RpcClient& rpc, ReadStats& stats, const ClientConfig& config,
            LoopPoster post);

  // `engine` is then kept informed of the node. It must outlive this object's tasks.
  void SetEngine(ReadEngine& engine);
  // Requires SetEngine.
  void SetNodeName(const std::string& name);

  // Copies the verified prefix of `slice` that is cached, and returns its length. Thread-safe. It
  // makes no system call, except to wake an idle event loop for the first report of a burst.
  size_t Read(const ChunkSlice& slice, MutableByteView output);

  // Fills `output` from `offset` of a page, or returns false. It counts no hit. Thread-safe.
  [[nodiscard]] bool ReadMetadata(const Chunk& page, uint32_t offset,
                                  MutableByteView output) const {
    const std::shared_ptr<const ArenaView> arena = arena_.load(std::memory_order_acquire);
    return arena && arena->Read(page, offset, output) == output.size();
  }

  // Like Read, for the event loop, which leaves large copies to worker threads while it is busy.
  Task<size_t> ReadAsync(ChunkSlice slice, MutableByteView output);

  [[nodiscard]] bool Contains(const ChunkSlice& slice) const;
  // Returns whether a node has read data of the dataset from the source without retaining it.
  [[nodiscard]] bool IsDatasetUncached(uint64_t dataset_id) const {
    return stats_.uncached_datasets.Contains(dataset_id);
  }

  // Hits on the blocks of `slice` are then reported, which releases their buffer.
  void RecordPrefetchStart(const ChunkSlice& slice);
  // Attributes later hits in `slice` to `tier`.
  void RecordPrefetchEnd(const ChunkSlice& slice, Tier tier);
  // Called when `slice` was read through the engine, which does its own accounting.
  void ForgetPrefetch(const ChunkSlice& slice);

  // Tells the node about the hits since the last report. Returns whether a chunk was consumed.
  bool SendReport();

 private:
  struct PrefetchedChunk {
    Tier tier = Tier::kMemory;
    BlockMask unread_blocks = 0;
  };

  Task<> MaintainConnection(std::string socket_path);
  void AttachNode(const std::string& socket_path, const PeerIdentity& node);
  Task<size_t> CopyFromArena(ChunkPtr chunk, uint32_t offset, MutableByteView output);
  Task<bool> CopyAllFromArena(ChunkPtr chunk, uint32_t offset, MutableByteView output);
  void RecordHit(const ChunkSlice& slice, size_t length);
  Task<> ReportUntilIdle();
  Task<> ReportPeriodically();

  Runtime& runtime_;
  RpcClient& rpc_;
  ReadStats& stats_;
  LoopPoster post_;
  ReadEngine* engine_ = nullptr;
  HostNodeLink link_;
  std::atomic<std::shared_ptr<const ArenaView>> arena_;
  TimePoint next_inline_copy_time_;

  std::atomic<uint64_t> unreported_bytes_ = 0;
  std::atomic<bool> has_prefetched_chunks_ = false;
  std::mutex mutex_;  // Guards the next three members.
  boost::unordered_flat_map<ChunkKey, PrefetchedChunk, std::hash<ChunkKey>> prefetched_chunks_;
  std::vector<std::pair<ChunkPtr, BlockMask>> consumed_chunks_;
  bool is_reporting_ = false;

  TaskGroup tasks_;
};

}  // namespace tidepool
