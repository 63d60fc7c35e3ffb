#pragma once

#include <memory>
#include <optional>
#include <thread>

#include "cache/chunk_cache.h"
#include "node/node_config.h"
#include "read/activity.h"
#include "read/read_engine.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_connection_pool.h"
#include "rpc/rpc_server.h"
#include "source/source_store.h"

namespace tidepool {

// What the shards of a node share. Each member is immutable or thread-safe.
struct NodeContext {
  NodeConfig config;
  Security security;
  std::shared_ptr<Arena> arena;
  std::shared_ptr<FlashDevice> flash_device = std::make_shared<FlashDevice>();
  std::unique_ptr<RpcConnectionPool> peer_connections;
  ServerGroup peer_servers;
  ReadStats read_stats;
  ActivityRecorder activity{&read_stats.source_received_bytes};
};

// The cache, read engine and listeners for the chunks that GetShardIndex assigns to one shard. Not
// thread-safe, except that any thread may use the const methods once Start has finished.
class NodeShard {
 public:
  NodeShard(Runtime& runtime, NodeContext& context, uint32_t index);

  // Opens the source and the flash tier, and starts serving peers.
  Task<Status> Start();
  // Starts serving local clients, if the node has a socket.
  Status ListenLocally();

  // `share` is that of the whole node.
  void SetPlacement(PlacementPtr placement, TierShare share);

  // Finishes running calls and pending flash writes, each within the drain timeout.
  Task<Status> Drain();

  [[nodiscard]] RpcServer& peer_server() { return peer_server_; }
  [[nodiscard]] RpcServer& local_server() { return local_server_; }
  [[nodiscard]] const Address& advertised_address() const { return advertised_address_; }
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  void CreateEngine();
  Status ListenForPeers();

  Runtime& runtime_;
  NodeContext& context_;
  uint32_t index_;
  Address advertised_address_;
  ChunkCache cache_;
  std::unique_ptr<SourceStore> source_;
  RpcClient rpc_;
  PlacementPtr placement_ = std::make_shared<const Placement>();
  std::unique_ptr<ReadEngine> engine_;
  RpcServer peer_server_;
  RpcServer local_server_;
  std::jthread populating_thread_;
};

}  // namespace tidepool
