#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/task.h"
#include "cache/block_mask.h"
#include "format/chunk.h"
#include "format/members.h"
#include "read/protocol.h"
#include "read/read_config.h"
#include "read/read_stats.h"
#include "read/routing/placement.h"
#include "read/snapshot_source.h"
#include "rpc/message.h"
#include "source/scheduling_parameters.h"

namespace tidepool {

class ActivityRecorder;
class ChunkCache;
class RpcClient;
class RpcServer;
class Runtime;
class SourceStore;
class StartupQueue;

// Everything referenced here must outlive the engine.
struct ReadEngineDependencies {
  RpcClient& rpc;
  SourceStore& source;
  ReadStats& stats;
  ChunkCache* cache = nullptr;  // Null in a client.
  // In a node, its member name. In a client, that of its host's node, if known.
  std::string node_name;
  NodeRole role = NodeRole::kHost;
  ActivityRecorder* activity = nullptr;
  size_t shard_index = 0;
  size_t shard_count = 1;
};

// Copies and verifies the bytes at `offset` of a chunk, and returns false on a miss.
using SharedMemoryReader =
    std::function<Task<bool>(ChunkPtr, uint32_t offset, MutableByteView destination)>;

// How a client reaches the node of its own host.
struct HostNodeLink {
  std::string name;                   // The member name; empty if unknown.
  std::vector<Address> addresses;     // One per shard; empty if there is no node.
  uint32_t stripe_size = kChunkSize;  // With which the node selects a shard.
  // If it is set, the node sends no payload for blocks that are in its shared memory.
  SharedMemoryReader read_shared;
};

struct RouteHop {
  Tier tier = Tier::kSource;  // kMemory stands for the host's own node.
  std::string node_name;      // Empty for the source.
  Address address;
};

// Gets verified chunk bytes from the cheapest tier that holds them. The client library and every
// node shard each run one. See docs/read-path.md.
//
// Not thread-safe. Its tasks have no timeout: they fail only with an error of the source that is
// not retryable, and are cancelled by destruction, which must precede that of the engine.
class ReadEngine {
 public:
  ReadEngine(Runtime& runtime, const ReadEngineConfig& config,
             const ReadEngineDependencies& dependencies);
  ~ReadEngine();

  // Requests in progress keep their route.
  void SetPlacement(PlacementPtr placement);
  void SetHostNode(HostNodeLink link);
  void SetSnapshotSource(SnapshotSource source);

  // Serves clients and peers through `server`, which must be destroyed before the engine.
  void RegisterMethods(RpcServer& server);

  // Shared by all versions of a client, whose reads belong to the same steps.
  [[nodiscard]] StartupQueue& startup_queue();

  // Fills `destination` from byte `offset` of `chunk`. It writes only verified bytes.
  // Overlapping reads share one fetch.
  Task<Status> Read(ChunkPtr chunk, uint32_t offset, MutableByteView destination,
                    SchedulingParameters scheduling = {});

  // Buffers `blocks` in the host's node, or in this engine if no node is configured. It first waits
  // for buffer space, and returns the tier that held the blocks. They are kept until they are read
  // or some seconds after `scheduling.needed_at`. With `is_early`, it waits for space that the
  // node's cache can spare.
  Task<Result<Tier>> Prefetch(ChunkPtr chunk, BlockRange blocks, SchedulingParameters scheduling,
                              bool is_early = false);

  // Tells the owners of future reads to load them into their caches. A loss only costs time.
  void Announce(std::span<const Announcement> announcements);

  // Tells the host's node which hosts are about to read the same bytes as this client, so that they
  // use relay trees from the first chunk. A wrong or lost declaration only costs time.
  void DeclareReaderGroup(const wire::ReaderGroupT& group);

  // Tells the host's node that these blocks were read from its shared memory, so that it releases
  // their prefetch buffers. `byte_count` is added to the node's count of memory hits.
  void ReportLocalHits(std::span<const std::pair<ChunkPtr, BlockMask>> hits,
                       uint64_t byte_count = 0);

  // Makes the owner of `chunk` fetch it, without sending the bytes here.
  Task<Status> Warm(ChunkPtr chunk);

  // Returns the blocks of `chunk` that its owner or its regional node retains. A node that does not
  // answer counts as empty. It does not count as a read.
  Task<BlockMask> GetResidentBlocks(ChunkPtr chunk);

  // Sends the `bytes` of a newly published chunk to its owner. It gives up quickly on a slow owner,
  // and an error only means that the chunk is not cached. The optional `send` makes the call
  // of kFillMethod in place of this engine's RpcClient.
  Task<Status> Fill(ChunkPtr chunk, Buffer bytes,
                    std::function<Task<Status>(Address, Message)> send = {});

  // Returns the hops that a read of `chunk` tries, in order, when it is not relayed.
  [[nodiscard]] std::vector<RouteHop> GetRoute(const Chunk& chunk) const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace tidepool
