// Several hosts, each with its own window, read from one store that serves requests in order.
#include "source/congestion_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <deque>
#include <numeric>
#include <random>

#include "base/units.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

constexpr size_t kLargeSize = 128 * kKiB;
constexpr size_t kSmallSize = 16 * kKiB;

class CongestionWindowTest : public ::testing::Test {
 protected:
  struct Request {
    size_t byte_count = kLargeSize;
    SchedulingParameters scheduling;
    Duration lateness{};
    Demand* demanded = nullptr;
  };

  CongestionWindow& AddHost() { return windows_.emplace_back(clock_); }

  // Returns the latency.
  Task<Duration> RunRead(CongestionWindow& window, Request request) {
    const TimePoint start_time = clock_.Now();
    CongestionWindow::Read read(window, request.scheduling, request.demanded, request.byte_count,
                                request.lateness);
    co_await read.AcquireSlot();
    read.RecordSend();
    ++pending_count_;
    const Permit permit = co_await workers_.Acquire();
    co_await clock_.Sleep(service_time_);
    --pending_count_;
    ++completed_count_;
    read.RecordHead();
    if (body_duration_ > 0s) co_await clock_.Sleep(body_duration_);
    read.RecordReceive();
    read.RecordCompletion(request.byte_count);
    co_return clock_.Now() - start_time;
  }

  void StartReaders(CongestionWindow& window, int count, Request request) {
    for (int index = 0; index < count; ++index) {
      tasks_.Spawn([this, &window, request]() -> Task<> {
        while (true) co_await RunRead(window, request);
      });
    }
  }

  // Returns a host that has measured the idle store.
  CongestionWindow& AddWarmHost() {
    CongestionWindow& window = AddHost();
    simulator_.Run(RunRead(window, {}));
    return window;
  }

  double MeasureReadRate(Duration duration) {
    completed_count_ = 0;
    simulator_.RunFor(duration);
    return completed_count_ / ToSeconds(duration);
  }

  Simulator simulator_;
  Clock& clock_ = simulator_.clock();
  Duration service_time_ = 5ms;
  Duration body_duration_{};
  Semaphore workers_{SIZE_MAX / 2};
  int pending_count_ = 0;
  int completed_count_ = 0;
  std::deque<CongestionWindow> windows_;
  TaskGroup tasks_;
};

TEST_F(CongestionWindowTest, ALowRateJobKeepsItsRateBesideABacklogOnEveryHost) {
  for (int index = 0; index < 16; ++index) AddWarmHost();
  workers_.SetCapacity(1);
  service_time_ = 100ms;
  for (CongestionWindow& window : windows_) StartReaders(window, 16, {});
  simulator_.RunFor(30s);

  Duration max_latency{};
  int low_rate_count = 0;
  completed_count_ = 0;
  for (int index = 0; index < 600; ++index) {
    tasks_.Spawn([&]() -> Task<> {
      const Duration latency = co_await RunRead(windows_[0], {kSmallSize, {.job_id = 2}});
      max_latency = std::max(max_latency, latency);
      ++low_rate_count;
    });
    simulator_.RunFor(500ms);
  }
  EXPECT_GE(low_rate_count, 595);
  // Two requests of each host, without pacing, would take 3.2 s.
  EXPECT_LT(max_latency, 3200ms);
  EXPECT_GT(completed_count_, 0.95 * (300s / service_time_));
}

TEST_F(CongestionWindowTest, HostsGetSimilarSharesOfAStoreWhoseDelayIsNearTheTarget) {
  std::array<int, 5> read_counts{};
  for (int& read_count : read_counts) {
    CongestionWindow& window = AddWarmHost();
    for (int index = 0; index < 16; ++index) {
      tasks_.Spawn([this, &window, &read_count]() -> Task<> {
        for (;; ++read_count) co_await RunRead(window, {});
      });
    }
  }
  workers_.SetCapacity(4);
  std::mt19937_64 random(1);
  std::lognormal_distribution service_time_s(std::log(0.3), 0.5);
  for (int minute = 0; minute < 10; ++minute) {
    for (int step = 0; step < 6000; ++step) {
      service_time_ = FromSeconds(service_time_s(random));
      simulator_.RunFor(10ms);
      // The windows have fallen from their initial size.
      if (minute == 0) read_counts = {};
    }
    const double mean_count = std::reduce(read_counts.begin(), read_counts.end(), 0.0) / 5;
    EXPECT_GE(std::ranges::min(read_counts), mean_count / 2) << minute;
    read_counts = {};
  }
}

TEST_F(CongestionWindowTest, UnansweredRequestsLowerTheWindowButExplainNoSilence) {
  CongestionWindow& window = AddWarmHost();
  service_time_ = 1h;
  StartReaders(window, 1, {});
  CongestionWindow::Read read(window, {}, nullptr, kLargeSize, 0s);
  simulator_.Run(read.AcquireSlot());
  read.RecordSend();
  simulator_.RunFor(5s);
  read.RecordAge();
  StartReaders(window, 16, {.scheduling = {.priority = Priority::kPrefetch}});
  simulator_.RunFor(1s);
  EXPECT_EQ(pending_count_, 1 + 2);
  EXPECT_LT(window.congestion_end_time(), clock_.Now());
}

TEST_F(CongestionWindowTest, ABacklogKeepsThreeReadsOnASlowLink) {
  CongestionWindow& window = AddWarmHost();
  body_duration_ = 6s;
  StartReaders(window, 32, {});
  simulator_.RunFor(7s);
  EXPECT_EQ(MeasureReadRate(6s), 3 / ToSeconds(6s));
}

TEST_F(CongestionWindowTest, ASlowResponseExplainsSilenceUntilAFastOneArrives) {
  CongestionWindow& window = AddWarmHost();
  service_time_ = 3s;
  simulator_.Run(RunRead(window, {}));
  EXPECT_GT(window.congestion_end_time(), clock_.Now() + (2 * service_time_));
  service_time_ = 5ms;
  simulator_.Run(RunRead(window, {}));
  EXPECT_LT(window.congestion_end_time(), clock_.Now());
}

TEST_F(CongestionWindowTest, OnlyReadsThatArriveOnTimeHaveAReserve) {
  CongestionWindow& window = AddWarmHost();
  service_time_ = 2s;
  StartReaders(window, 8, {.lateness = 10s});
  simulator_.RunFor(10s);
  EXPECT_LT(MeasureReadRate(10s), 0.5);
  StartReaders(window, 8, {.scheduling = {.job_id = 2}});
  EXPECT_GE(MeasureReadRate(10s + 1ms), 4);
}

TEST_F(CongestionWindowTest, ADemandedPrefetchPassesTheOtherPrefetches) {
  CongestionWindow& window = AddWarmHost();
  service_time_ = 5s;
  const SchedulingParameters prefetch{.priority = Priority::kPrefetch};
  StartReaders(window, 32, {.scheduling = prefetch});
  simulator_.RunFor(12s);
  Demand demanded;
  tasks_.Spawn([&]() -> Task<> {
    co_await clock_.Sleep(1s);
    demanded.Advance(clock_.Now());
  });
  EXPECT_EQ(simulator_.Run(RunRead(window, {.scheduling = prefetch, .demanded = &demanded})),
            1s + service_time_);
}

TEST_F(CongestionWindowTest, AnOverdueReadDoesNotWaitForOlderOnesThatArriveAfterIt) {
  CongestionWindow& window = AddWarmHost();
  workers_.SetCapacity(1);
  service_time_ = 200ms;
  StartReaders(window, 32, {.scheduling = {.needed_at = clock_.Now()}});
  simulator_.RunFor(10s);
  EXPECT_LE(simulator_.Run(RunRead(window, {})), 33 * service_time_);
}

TEST_F(CongestionWindowTest, AdaptsToAStoreThatStaysSlowAtTheMinimumWindow) {
  CongestionWindow& window = AddWarmHost();
  service_time_ = 1500ms;
  StartReaders(window, 64, {});
  simulator_.RunFor(2min);
  EXPECT_GT(MeasureReadRate(30s), 0.9 * 64 / ToSeconds(service_time_));
}

TEST_F(CongestionWindowTest, ASharedQueueStaysShortForAnHour) {
  for (int index = 0; index < 16; ++index) AddWarmHost();
  workers_.SetCapacity(2);  // Reads then end together, as they do without a queue.
  service_time_ = 200ms;
  for (CongestionWindow& window : windows_) StartReaders(window, 16, {});
  int pending_sum = 0;  // Of one sample for each second.
  for (int minute = 0; minute < 60; ++minute) {
    for (int second = 0; second < 60; ++second) {
      simulator_.RunFor(1s);
      pending_sum += pending_count_;
    }
    EXPECT_LT(pending_count_, 2 * std::ssize(windows_)) << minute;
  }
  // The queue oscillates. DelayTarget::kMinRelaxedTarget corresponds to a length of 20.
  EXPECT_LT(pending_sum / ToSeconds(1h), 25);
}

TEST_F(CongestionWindowTest, OneReadWithinTheOrdinaryTargetRestoresIt) {
  CongestionWindow& window = AddWarmHost();
  service_time_ = 1500ms;
  StartReaders(window, 64, {});
  simulator_.RunFor(2min);
  service_time_ = 500ms;
  simulator_.Run(RunRead(window, {.scheduling = {.job_id = 2}}));
  service_time_ = 1500ms;
  simulator_.RunFor(15s);
  EXPECT_LE(pending_count_, 2);
}

}  // namespace
}  // namespace tidepool
