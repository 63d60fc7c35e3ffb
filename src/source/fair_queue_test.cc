#include "source/fair_queue.h"

#include <gtest/gtest.h>

#include "sim/simulator.h"

namespace tidepool {
namespace {

class FairQueueTest : public ::testing::Test {
 protected:
  // Queues a request that appends `name` to the grant order.
  void AddRequest(char name, Urgency urgency, size_t cost = 1, Event* demanded = nullptr) {
    tasks_.Spawn([=, this]() -> Task<> {
      const auto permit = co_await queue_.Acquire(urgency, cost, demanded);
      grant_order_ += name;
      co_await simulator_.clock().Sleep(1ms);
    });
    simulator_.RunFor(1ms);
  }

  std::string DrainQueue() {
    blocker_.reset();
    simulator_.Run(tasks_.Join());
    EXPECT_EQ(queue_.used_cost(), 0);
    EXPECT_EQ(queue_.waiting_count(), 0);
    return grant_order_;
  }

  Simulator simulator_;
  FairQueue queue_{simulator_.clock(), 1};
  FairQueue::Permit blocker_ = simulator_.Run(queue_.Acquire({}));
  std::string grant_order_;
  TaskGroup tasks_;
};

TEST_F(FairQueueTest, OrdersByPriorityAndDeadline) {
  AddRequest('d', {Priority::kPublish});
  AddRequest('c', {Priority::kPrefetch, 0, simulator_.clock().Now() + 2s});
  AddRequest('b', {Priority::kPrefetch, 0, simulator_.clock().Now() + 1s});
  AddRequest('a', {Priority::kDemand});
  EXPECT_EQ(DrainQueue(), "abcd");
}

TEST_F(FairQueueTest, AnOldPublishPrecedesNewDemandReads) {
  AddRequest('a', {Priority::kPublish});
  simulator_.RunFor(10s);
  AddRequest('b', {Priority::kDemand});
  EXPECT_EQ(DrainQueue(), "ab");
}

TEST_F(FairQueueTest, SharesCostEquallyBetweenJobs) {
  for (int index = 0; index < 10; ++index) AddRequest('L', {.job_id = 1}, 4);
  for (int index = 0; index < 40; ++index) AddRequest('s', {.job_id = 2}, 1);
  EXPECT_EQ(std::ranges::count(DrainQueue().substr(0, 25), 'L'), 5);
}

TEST_F(FairQueueTest, PromotesADemandedPrefetch) {
  Event demanded;
  AddRequest('b', {Priority::kPrefetch});
  AddRequest('a', {Priority::kPrefetch, 0, kNoDeadline}, 1, &demanded);
  demanded.Set();
  simulator_.RunFor(1ms);
  EXPECT_EQ(DrainQueue(), "ab");
}

TEST_F(FairQueueTest, CancellationReturnsAGrantThatWasNotYetDelivered) {
  AddRequest('x', {});
  AddRequest('y', {.job_id = 1});
  blocker_.reset();
  tasks_.CancelAll();
  AddRequest('a', {});
  EXPECT_EQ(DrainQueue(), "a");
}

TEST_F(FairQueueTest, ALargeRequestDelaysOnlyTheNextRequestOfItsJob) {
  for (int index = 0; index < 12; ++index) AddRequest('a', {.job_id = 1}, 100);
  blocker_.reset();
  tasks_.Spawn([this]() -> Task<> {
    for (int index = 0; index < 2; ++index) {
      const auto permit = co_await queue_.Acquire({.job_id = 2}, 750);
      grant_order_ += 'B';
    }
  });
  EXPECT_EQ(DrainQueue(), "aBaaaaaaaBaaaa");
}

TEST_F(FairQueueTest, AStreamOfNewJobsDoesNotStarveAWaitingJob) {
  AddRequest('a', {.job_id = 1}, 80);
  AddRequest('b', {.job_id = 1}, 80);
  uint64_t next_job_id = 2;
  for (int index = 0; index < 2; ++index) {
    tasks_.Spawn([&]() -> Task<> {
      while (next_job_id < 100) {
        const auto permit = co_await queue_.Acquire({.job_id = next_job_id++}, 80);
        grant_order_ += 'n';
        co_await simulator_.clock().Sleep(1ms);
      }
    });
  }
  EXPECT_LT(DrainQueue().find('b'), 20);
}

}  // namespace
}  // namespace tidepool
