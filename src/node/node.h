#pragma once

#include <memory>
#include <vector>

#include "base/metrics.h"
#include "cache/cache_stats.h"
#include "control/process_identity.h"
#include "io/runtime.h"
#include "node/node_config.h"
#include "read/read_stats.h"
#include "read/routing/placement.h"
#include "stalls/delay_reporter.h"

namespace tidepool {

class EventLoop;
class HostAgent;
class RpcClient;
class ShardRunner;
class SnapshotAgent;
class SourceMonitor;
struct NodeContext;

struct NodeEnvironment {
  const ProcessTable* processes = &GetSystemProcessTable();
  // If it is set, it is the node's runtime: the arena is shared memory, and each shard after the
  // first gets a thread. Otherwise all shards run on the caller's runtime, as in a simulation.
  EventLoop* event_loop = nullptr;
};

// A host or regional cache node: independent shards that serve reads, and a HostAgent. Not
// thread-safe. Destruction without Drain() looks like a crash to the rest of the cluster.
class Node {
 public:
  // Returns once every shard is serving. It does not wait for the metadata service.
  static Task<Result<std::unique_ptr<Node>>> Start(Runtime& runtime, NodeConfig config,
                                                   NodeEnvironment environment = {});
  ~Node();

  // Waits until the member list shows this node as available.
  Task<> WaitUntilJoined();

  // Marks the node unavailable, finishes the requests in progress and saves the flash index.
  Task<> Drain();

  [[nodiscard]] const Member& member() const { return member_; }
  [[nodiscard]] const ReadStats& read_stats() const;
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  explicit Node(Runtime& runtime);

  Status CreateContext(NodeConfig config, bool is_threaded);
  Task<Status> StartShards(EventLoop* event_loop);
  void StartSnapshotAgent(EventLoop* event_loop);
  Task<Status> StartAgent(const ProcessTable* processes);
  Status ServeMetrics();
  Task<Status> ListenLocally();
  [[nodiscard]] Status CheckReadiness() const;
  void ApplyMembers(const MemberListPtr& members);

  Runtime& runtime_;
  std::unique_ptr<NodeContext> context_;
  Member member_;
  PlacementPtr placement_ = std::make_shared<const Placement>();
  std::unique_ptr<RpcClient> control_rpc_;
  std::unique_ptr<SourceMonitor> source_monitor_;
  std::unique_ptr<SnapshotAgent> snapshots_;
  std::unique_ptr<HostAgent> agent_;
  std::unique_ptr<DelayReporter> delay_reporter_;
  std::vector<std::unique_ptr<ShardRunner>> shards_;
  bool is_draining_ = false;
  TaskGroup tasks_;
};

// Runs a node until SIGINT or SIGTERM, then drains it.
Status RunNode(const NodeConfig& config);

}  // namespace tidepool
