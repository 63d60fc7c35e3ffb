#include "source/fair_queue.h"

#include <gtest/gtest.h>

#include <array>

#include "sim/simulator.h"

namespace tidepool {
namespace {

class FairQueueTest : public ::testing::Test {
 protected:
  // Queues a request that appends `name` to the grant order.
  void AddRequest(char name, SchedulingParameters scheduling, size_t cost = 1,
                  Demand* demanded = nullptr) {
    tasks_.Spawn([=, this]() -> Task<> {
      const auto permit = co_await queue_.Acquire(scheduling, cost, demanded);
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

TEST_F(FairQueueTest, RequestsThatHaveWaitedLongAlternateWithOlderDeadlines) {
  simulator_.RunFor(10s);
  const TimePoint older_deadline = simulator_.clock().Now() - 1s;
  for (const char name : {'x', 'y'}) AddRequest(name, {});
  AddRequest('z', {Priority::kPrefetch, 0, simulator_.clock().Now() + 30s});
  simulator_.RunFor(6s);
  for (const char name : {'a', 'b', 'c'}) AddRequest(name, {.needed_at = older_deadline});
  EXPECT_EQ(DrainQueue(), "xaybcz");
}

TEST_F(FairQueueTest, OrdersPastDeadlinesByTheirTime) {
  simulator_.RunFor(10s);
  AddRequest('c', {});
  AddRequest('b', {.needed_at = simulator_.clock().Now() - 1s});
  AddRequest('a', {Priority::kPrefetch, 0, simulator_.clock().Now() - 1100ms});
  EXPECT_EQ(DrainQueue(), "abc");
}

TEST_F(FairQueueTest, AnEarlyRequestYieldsToTheDueRequestsOfOtherJobs) {
  AddRequest('c', {Priority::kPrefetch, 1, simulator_.clock().Now() + 20s});
  AddRequest('a', {.job_id = 2});
  AddRequest('b', {.job_id = 2});
  EXPECT_EQ(DrainQueue(), "abc");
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

TEST_F(FairQueueTest, AJobWithSlowRequestsDoesNotOccupyTheCapacity) {
  queue_.SetCapacity(8);
  blocker_.reset();
  std::array<size_t, 2> grant_counts{};
  const auto repeat_request = [&](uint64_t job_id, Duration duration) -> Task<> {
    while (true) {
      const auto permit = co_await queue_.Acquire({.job_id = job_id});
      ++grant_counts[job_id];
      co_await simulator_.clock().Sleep(duration);
    }
  };
  for (int index = 0; index < 16; ++index) {
    tasks_.Spawn(repeat_request(0, 1s));
    tasks_.Spawn(repeat_request(1, 10ms));
  }
  simulator_.RunFor(10s);
  // Each job holds 4 of the 8 units.
  EXPECT_NEAR(grant_counts[0], 40, 5);
  EXPECT_NEAR(grant_counts[1], 4000, 5);
}

TEST_F(FairQueueTest, PromotesADemandedPrefetch) {
  Demand demanded;
  AddRequest('b', {Priority::kPrefetch});
  AddRequest('a', {Priority::kPrefetch, 0, kNoDeadline}, 1, &demanded);
  demanded.Advance(simulator_.clock().Now());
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

TEST_F(FairQueueTest, ADueRequestDoesNotWaitForPermitsWithLaterDeadlines) {
  const TimePoint now = simulator_.clock().Now();
  for (const auto& [sharing, expected_cost] :
       {std::pair(FairQueue::Sharing::kStrict, 4), std::pair(FairQueue::Sharing::kOvertake, 12),
        std::pair(FairQueue::Sharing::kReserveShares, 6)}) {
    FairQueue queue(simulator_.clock(), 4, sharing);
    std::vector<FairQueue::Permit> permits;
    TaskGroup requests;
    // The last two deadlines are too close for either to overtake the other.
    for (const Duration delay : {900ms, 500ms, 140ms, 110ms}) {
      for (int index = 0; index < 5; ++index) {
        requests.Spawn([&, delay]() -> Task<> {
          permits.push_back(co_await queue.Acquire({.needed_at = now + delay}));
        });
      }
      simulator_.RunFor(1ms);
    }
    EXPECT_EQ(queue.used_cost(), expected_cost);
  }
}

TEST_F(FairQueueTest, ReservedSharesDoNotWaitForAJobThatHoldsTheCapacity) {
  FairQueue queue(simulator_.clock(), 8, FairQueue::Sharing::kReserveShares);
  std::vector<FairQueue::Permit> permits;
  const auto request_permits = [&](uint64_t job_id, size_t count) {
    while (count-- > 0) {
      tasks_.Spawn([&, job_id]() -> Task<> {
        auto permit = co_await queue.Acquire({.job_id = job_id});
        permits.push_back(std::move(permit));
      });
    }
    simulator_.RunFor(1ms);
    return queue.used_cost();
  };
  EXPECT_EQ(request_permits(1, 20), 8);
  EXPECT_EQ(request_permits(2, 20), 12);
  for (uint64_t job_id = 3; job_id < 20; ++job_id) request_permits(job_id, 1);
  EXPECT_EQ(queue.used_cost(), 16);
  tasks_.CancelAll();
}

}  // namespace
}  // namespace tidepool
