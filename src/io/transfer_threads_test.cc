#include "io/transfer_threads.h"

#include <gtest/gtest.h>

#include <set>
#include <thread>

namespace tidepool {
namespace {

class TransferThreadsTest : public ::testing::Test {
 protected:
  // Returns the thread on which a transfer of `size` bytes has slept for 10 ms.
  Task<std::thread::id> RunTransfer(size_t size) {
    std::thread::id id;
    const auto transfer = [&id](Runtime& runtime) -> Task<Status> {
      id = std::this_thread::get_id();
      co_await runtime.clock().Sleep(10ms);
      co_return {};
    };
    auto remote = [&](TransferThread& thread) { return transfer(thread.runtime()); };
    EXPECT_TRUE(co_await threads_.RunTransfer(size, transfer(*loop_), remote));
    co_return id;
  }

  std::set<std::thread::id> RunConcurrentTransfers(size_t size) {
    std::vector<Task<std::thread::id>> tasks;
    while (tasks.size() < 4) tasks.push_back(RunTransfer(size));
    return {std::from_range, loop_->Run(WhenAll(std::move(tasks)))};
  }

  static constexpr size_t kHugeSize = size_t{1} << 40;
  std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  TransferThreads threads_{*loop_, 3};
};

TEST_F(TransferThreadsTest, LowRateStartsNoThread) {
  for (int round = 0; round < 3; ++round) RunConcurrentTransfers(TransferThreads::kMinTransferSize);
  EXPECT_EQ(threads_.thread_count(), 0);
}

TEST_F(TransferThreadsTest, HighRateUsesThreadsUpToTheLimit) {
  EXPECT_EQ(RunConcurrentTransfers(kHugeSize), std::set{std::this_thread::get_id()});
  const std::set<std::thread::id> ids = RunConcurrentTransfers(kHugeSize);
  EXPECT_EQ(ids.size(), 3);
  EXPECT_FALSE(ids.contains(std::this_thread::get_id()));
}

TEST_F(TransferThreadsTest, CancellationDestroysTheRemoteTransfer) {
  RunConcurrentTransfers(kHugeSize);
  Event destroyed;
  std::shared_ptr<void> guard(this, [&](void*) { loop_->Post([&] { destroyed.Set(); }); });
  auto remote = [guard = std::move(guard)](TransferThread& thread) -> Task<Status> {
    co_await thread.runtime().clock().Sleep(1h);
    co_return {};
  };
  const auto local = []() -> Task<Status> { co_return {}; };
  Task<Status> transfer = threads_.RunTransfer(kHugeSize, local(), std::move(remote));
  EXPECT_FALSE(loop_->Run(WithTimeout(loop_->clock(), 20ms, std::move(transfer))));
  EXPECT_TRUE(loop_->Run(WaitUntil(loop_->clock(), loop_->clock().Now() + 60s, destroyed)));
}

}  // namespace
}  // namespace tidepool
