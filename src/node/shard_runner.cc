#include "node/shard_runner.h"

#include <pthread.h>

#include <utility>

#include "cache/flash_store.h"

namespace tidepool {

std::unique_ptr<EventLoop> CreateShardEventLoop() {
  // The remaining workers keep a directory source and the state files usable when flash hangs.
  return EventLoop::Create({.worker_count = kSmallFlashReadConcurrency + kFlashWriteConcurrency +
                                            EventLoopOptions().worker_count});
}

std::unique_ptr<ShardRunner> ShardRunner::CreateInline(Runtime& runtime, NodeContext& context,
                                                       uint32_t index) {
  std::unique_ptr<ShardRunner> runner(new ShardRunner);
  runner->shard_ = std::make_unique<NodeShard>(runtime, context, index);
  return runner;
}

std::unique_ptr<ShardRunner> ShardRunner::CreateThreaded(EventLoop& caller_loop,
                                                         NodeContext& context, uint32_t index) {
  std::unique_ptr<ShardRunner> runner(new ShardRunner);
  runner->caller_loop_ = &caller_loop;
  runner->loop_ = CreateShardEventLoop();
  runner->thread_ = std::jthread([self = runner.get(), &context, index] {
    pthread_setname_np(pthread_self(), std::format("shard-{}", index).c_str());
    self->shard_ = std::make_unique<NodeShard>(*self->loop_, context, index);
    self->loop_->Run(self->stop_requested_.Wait());
    self->calls_.CancelAll();
    self->shard_.reset();
  });
  return runner;
}

ShardRunner::~ShardRunner() {
  if (loop_) loop_->Post([this] { stop_requested_.Set(); });
}

Task<Status> ShardRunner::Call(Function function) {
  if (!loop_) co_return co_await function(*shard_);
  struct PendingCall {
    Function function;
    Status status;
    Event finished;
  };
  const auto call = std::make_shared<PendingCall>(std::move(function));
  loop_->Post([this, call] {
    calls_.Spawn([this, call]() -> Task<> {
      call->status = co_await call->function(*shard_);
      caller_loop_->Post([call] { call->finished.Set(); });
    });
  });
  co_await call->finished.Wait();
  co_return call->status;
}

void ShardRunner::Post(std::function<void(NodeShard&)> function) {
  if (loop_) {
    loop_->Post([this, function = std::move(function)] { function(*shard_); });
  } else {
    function(*shard_);
  }
}

}  // namespace tidepool
