#include "base/task.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <memory>
#include <thread>

#include "base/sync.h"
#include "base/task_group.h"

namespace tidepool {
namespace {

using ::testing::ElementsAre;

Task<int> ReturnAfter(Event& event, int value) {
  co_await event.Wait();
  co_return value;
}

TEST(TaskTest, SynchronousCompletionsUseConstantStack) {
  Event event;
  event.Set();
  int sum = 0;
  TaskGroup group;
  group.Spawn([&]() -> Task<> {
    for (int index = 0; index < 1'000'000; ++index) sum += co_await ReturnAfter(event, 1);
  });
  RunReadyTasks();
  EXPECT_EQ(sum, 1'000'000);
  EXPECT_TRUE(group.empty());
}

TEST(TaskTest, CancellationDestroysAWokenTaskWithoutResumingIt) {
  Event event;
  auto counter = std::make_shared<int>(0);
  TaskGroup group;
  group.Spawn([&event, counter]() -> Task<> { *counter = co_await ReturnAfter(event, 1); });
  RunReadyTasks();
  event.Set();
  group.CancelAll();
  RunReadyTasks();
  EXPECT_EQ(*counter, 0);
  EXPECT_EQ(counter.use_count(), 1);
}

TEST(TaskTest, TaskThatDestroysItsGroupRunsUntilItSuspends) {
  Event event;
  auto counter = std::make_shared<int>(0);
  auto group = std::make_unique<TaskGroup>();
  group->Spawn([&, counter]() -> Task<> {
    group.reset();
    *counter = 1;
    *counter = co_await ReturnAfter(event, 2);
  });
  RunReadyTasks();
  event.Set();
  RunReadyTasks();
  EXPECT_EQ(*counter, 1);
  EXPECT_EQ(counter.use_count(), 1);
}

TEST(TaskTest, WhenAnyReturnsTheFirstResultAndWhenAllKeepsOrder) {
  Event first;
  Event second;
  std::vector<int> results;
  int winner = 0;
  TaskGroup group;
  group.Spawn([&]() -> Task<> {
    winner = co_await WhenAny(ReturnAfter(first, 1), ReturnAfter(second, 2));
  });
  group.Spawn([&]() -> Task<> {
    std::vector<Task<int>> tasks;
    tasks.push_back(ReturnAfter(first, 1));
    tasks.push_back(ReturnAfter(second, 2));
    results = co_await WhenAll(std::move(tasks));
  });
  RunReadyTasks();
  second.Set();
  first.Set();
  RunReadyTasks();
  EXPECT_EQ(winner, 2);
  EXPECT_THAT(results, ElementsAre(1, 2));
}

TEST(TaskTest, ForEachConcurrentlyStopsAtTheFirstError) {
  Event never;
  std::vector<size_t> started;
  Status status;
  TaskGroup group;
  group.Spawn([&]() -> Task<> {
    status = co_await ForEachConcurrently(10, 2, [&](size_t index) -> Task<Status> {
      started.push_back(index);
      if (index == 0) co_await never.Wait();
      if (index == 2) co_return MakeError(ErrorCode::kIoError, "index {}", index);
      co_return Status{};
    });
  });
  RunReadyTasks();
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().message, "index 2");
  EXPECT_THAT(started, ElementsAre(0, 1, 2));
}

TEST(SemaphoreTest, CancelledRequestsReleaseTheirPositionAndUnits) {
  Semaphore semaphore(4);
  auto held = semaphore.TryAcquire(3);
  std::vector<size_t> granted;
  auto acquire = [&](size_t count) -> Task<> {
    const Permit permit = co_await semaphore.Acquire(count);
    granted.push_back(count);
  };
  TaskGroup cancelled;
  TaskGroup kept;
  cancelled.Spawn(acquire(2));
  kept.Spawn(acquire(1));
  RunReadyTasks();
  EXPECT_THAT(granted, ElementsAre());
  cancelled.CancelAll();
  cancelled.Spawn(acquire(4));
  kept.Spawn(acquire(9));
  RunReadyTasks();
  held.reset();
  cancelled.CancelAll();
  RunReadyTasks();
  EXPECT_THAT(granted, ElementsAre(1, 9));
  EXPECT_EQ(semaphore.used_count(), 0);
}

TEST(TaskTest, FramesCanBeFreedOnAnotherThreadThatThenExits) {
  const auto owner = std::make_shared<int>(7);
  const auto get_value = [](std::shared_ptr<int> value) -> Task<int> { co_return *value; };
  std::vector<Task<int>> tasks;
  // Their frames exceed the capacity of one thread's pool.
  std::generate_n(std::back_inserter(tasks), 20'000, [&] { return get_value(owner); });
  std::jthread([&] { tasks.clear(); }).join();
  EXPECT_EQ(owner.use_count(), 1);
}

}  // namespace
}  // namespace tidepool
