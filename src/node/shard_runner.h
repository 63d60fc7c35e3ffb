#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "io/event_loop.h"
#include "node/node_shard.h"

namespace tidepool {

// Owns a NodeShard and runs functions on its thread, which is the caller's or one of its own. Only
// the thread that created the runner may use it.
class ShardRunner {
 public:
  using Function = std::function<Task<Status>(NodeShard&)>;

  // Runs the shard on the caller's `runtime`.
  static std::unique_ptr<ShardRunner> CreateInline(Runtime& runtime, NodeContext& context,
                                                   uint32_t index);
  // Runs the shard on a new thread. `caller_loop` must outlive the runner.
  static std::unique_ptr<ShardRunner> CreateThreaded(EventLoop& caller_loop, NodeContext& context,
                                                     uint32_t index);
  // Destroys the shard on its thread, and joins that thread.
  ~ShardRunner();

  // On another thread, `function` continues if the returned task is cancelled.
  Task<Status> Call(Function function);
  // Runs `function` without waiting for it.
  void Post(std::function<void(NodeShard&)> function);

  [[nodiscard]] const NodeShard& shard() const { return *shard_; }

 private:
  ShardRunner() = default;

  EventLoop* caller_loop_ = nullptr;
  std::unique_ptr<EventLoop> loop_;  // Null for an inline shard.
  // These three belong to the shard's thread.
  std::unique_ptr<NodeShard> shard_;
  Event stop_requested_;
  TaskGroup calls_;
  std::jthread thread_;
};

// Returns an event loop with enough worker threads for a shard's flash operations.
std::unique_ptr<EventLoop> CreateShardEventLoop();

}  // namespace tidepool
