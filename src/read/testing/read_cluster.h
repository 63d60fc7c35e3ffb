#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "base/units.h"
#include "cache/chunk_cache.h"
#include "read/activity.h"
#include "read/read_engine.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "sim/simulator.h"
#include "source/source_store.h"
#include "source_server/shared_limiter.h"
#include "source_server/source_server.h"

namespace tidepool {

struct ReadClusterOptions {
  uint64_t seed = 1;
  size_t host_count = 8;
  std::vector<double> link_rates = {100 * kMiB};  // Of equally large groups of consecutive hosts.
  uint64_t memory_size = 32 * kMiB;
  uint64_t flash_size = 0;
  double flash_bandwidth = 0;
  uint64_t reported_capacity = 0;  // Of every member. It determines the stripe size.
  size_t regional_count = 1;
  uint64_t regional_size = 64 * kMiB;
  double regional_rate = 600 * kMiB;
  Address regional_source_address;  // If set, regional nodes read this server instead.
  bool nodes_use_s3 = false;        // Nodes then read the source through its S3 interface.
  SourceLimits source_limits = {
      .read_rate = 200 * kMiB, .latency_median = 10ms, .latency_p99 = 40ms};
  ReadEngineConfig engine;
  SimNetworkOptions network;
  // Hosts are in equally large racks, in an order that is unrelated to their names.
  size_t rack_count = 1;
  bool has_rack_labels = true;
  // Gives all blocks the same content and maps all hosts' arenas to the same physical memory, so
  // that thousands of hosts fit in one process. A misplaced block then goes undetected.
  bool shares_host_memory = false;
  bool records_activity = false;
};

// A ReadEngine and its dependencies: a client, or a node if `arena` is set.
struct EngineProcess {
  EngineProcess(SimProcess& process, const ReadClusterOptions& options, const Member& member,
                ReadStats& stats, std::shared_ptr<Arena> arena);

  SimProcess& process;
  RpcClient rpc;
  std::unique_ptr<SourceStore> source;
  std::unique_ptr<ChunkCache> cache;
  ActivityRecorder activity;
  ReadEngine engine;
  RpcServer server;
};

struct ClusterMachine {
  SimMachine& machine;
  Member member;
  size_t rack_index = 0;
  ReadStats node_stats;
  ReadStats client_stats;
  std::shared_ptr<Arena> arena;
  std::unique_ptr<EngineProcess> node;    // Reset it to kill the node.
  std::unique_ptr<EngineProcess> client;  // Null on a regional machine.
  std::vector<Method> unknown_methods;    // Its next node refuses them, as an earlier release does.
};

// Connections and bytes between hosts.
struct PeerTraffic {
  // For each host, in ascending order: how many hosts it contacted, and how many contacted it.
  std::vector<size_t> fan_outs;
  std::vector<size_t> fan_ins;
  uint64_t byte_count = 0;
  uint64_t cross_rack_byte_count = 0;
};

// Real engines, caches and a source server in the simulator, with a fixed member list. The machines
// are named "source", "host-NNNNN" and "regional-N".
class ReadCluster {
 public:
  explicit ReadCluster(const ReadClusterOptions& options);

  // Stores `size` random bytes in the source, in blobs of 64 MiB, and returns their chunks.
  std::vector<ChunkPtr> AddDataset(uint64_t size);
  // Stores `count` metadata pages of one block in the version of `chunk`, and returns them.
  std::vector<ChunkPtr> AddMetadataPages(const Chunk& chunk, size_t count);
  // Replaces the source's copy of the blob with `key`.
  void PutBlob(const std::string& key, Buffer content);
  [[nodiscard]] const Buffer& GetBlob(const std::string& key) const { return blobs_.at(key); }

  // Starts or restarts a node, with empty memory.
  Task<> StartNode(ClusterMachine& machine);
  void StartClient(ClusterMachine& host);

  // Reads through the client of `host`, and fails with kInternal if the bytes are wrong.
  Task<Status> Read(ClusterMachine& host, ChunkPtr chunk, uint32_t offset = 0,
                    uint32_t length = kChunkSize, SchedulingParameters scheduling = {});

  ClusterMachine& GetOwner(const Chunk& chunk);
  [[nodiscard]] uint64_t SumCounter(Counter ReadStats::* counter) const;
  [[nodiscard]] PeerTraffic GetPeerTraffic() const;
  uint64_t GetSourceBytes() { return source_limiter().counters().read_bytes.value(); }

  Simulator& simulator() { return simulator_; }
  Clock& clock() { return simulator_.clock(); }
  std::deque<ClusterMachine>& hosts() { return hosts_; }
  ClusterMachine& regional() { return regional_nodes_.front(); }
  SimMachine& source_machine() { return source_machine_; }
  SharedLimiter& source_limiter() { return source_server_->limiter(); }

 private:
  void AddMachine(const std::string& name, NodeRole role, double link_rate);
  void AssignRacks();
  std::shared_ptr<Arena> CreateArena(NodeRole role);
  Buffer GenerateContent(size_t size);

  ReadClusterOptions options_;
  Simulator simulator_;
  SimMachine& source_machine_ = simulator_.AddMachine("source");
  std::unique_ptr<SourceServer> source_server_;
  std::unique_ptr<SourceStore> publisher_;
  std::map<std::string, Buffer> blobs_;
  FileDescriptor shared_pages_;
  Buffer shared_destination_;
  PlacementPtr placement_;
  std::deque<ClusterMachine> hosts_;
  std::deque<ClusterMachine> regional_nodes_;
};

}  // namespace tidepool
