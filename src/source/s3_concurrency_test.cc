// Reads from simulated S3 stores whose limit is latency, the rate of a connection, or a shared
// link.
#include <gtest/gtest.h>

#include <cmath>
#include <cstring>
#include <deque>
#include <random>

#include "base/units.h"
#include "http/http_server.h"
#include "http/syntax.h"
#include "io/serve.h"
#include "sim/simulator.h"
#include "source/source_store.h"

namespace tidepool {
namespace {

constexpr size_t kReadSize = 128 * kKiB;
constexpr size_t kMaxConcurrency = 128;

// Records the receive windows that a process requests, which the simulator does not apply.
class RecordingRuntime final : public Runtime, private Network {
 public:
  explicit RecordingRuntime(Runtime& runtime) : runtime_(runtime) {}

  Clock& clock() override { return runtime_.clock(); }
  Network& network() override { return *this; }
  Disk& disk() override { return runtime_.disk(); }
  Random& random() override { return runtime_.random(); }
  Task<> RunOnWorker(std::move_only_function<void()> function) override {
    return runtime_.RunOnWorker(std::move(function));
  }

  [[nodiscard]] int latest_receive_window() const { return latest_receive_window_; }
  [[nodiscard]] int max_receive_window() const { return max_receive_window_; }

 private:
  Task<Result<std::unique_ptr<Stream>>> Connect(Address address, Security security) override {
    return runtime_.network().Connect(std::move(address), std::move(security));
  }
  Task<Result<std::unique_ptr<Stream>>> ConnectWithOptions(Address address, Security security,
                                                           ConnectOptions options) override {
    latest_receive_window_ = options.receive_window;
    max_receive_window_ = std::max(max_receive_window_, options.receive_window);
    return Connect(std::move(address), std::move(security));
  }
  Result<std::unique_ptr<Listener>> Listen(const Address& address, ListenOptions options) override {
    return runtime_.network().Listen(address, std::move(options));
  }

  Runtime& runtime_;
  int latest_receive_window_ = 0;
  int max_receive_window_ = 0;
};

class S3ConcurrencyTest : public ::testing::Test {
 protected:
  S3ConcurrencyTest() {
    tasks_.Spawn(ServeConnections(server_.clock(), server_.network().Listen("store:80", {}).value(),
                                  SIZE_MAX, [this](Stream& stream) {
                                    ++connection_count_;
                                    return ServeHttpRequests(server_.clock(), stream, handler_,
                                                             60s);
                                  }));
  }

  Task<Status> HandleRequest(HttpExchange& exchange) {
    max_pending_count_ = std::max(max_pending_count_, ++pending_count_);
    {
      const Permit permit = co_await workers_.Acquire();
      const double factor = std::exp(latency_sigma_ * std::normal_distribution()(server_.random()));
      co_await server_.clock().Sleep(std::chrono::duration_cast<Duration>(latency_ * factor));
    }
    --pending_count_;
    const std::string_view range = exchange.request().headers.Get("range").substr(strlen("bytes="));
    const size_t size = kReadSize - ParseDecimal(range.substr(0, range.find('-'))).value_or(0);
    exchange.SetResponseHead(206, {{"content-range", std::format("bytes {}", range)}}, size);
    Duration duration = body_duration_;
    if (!next_body_durations_.empty()) {
      duration = next_body_durations_.front();
      next_body_durations_.pop_front();
    }
    Status status;
    for (size_t offset = 0; offset < size && status; offset += kReadSize / 16) {
      status = co_await exchange.WriteBody(
          content_.span().first(std::min(size - offset, kReadSize / 16)));
      co_await server_.clock().Sleep(duration / 16);
    }
    co_return status;
  }

  Task<Status> ReadObject(SchedulingParameters scheduling = {}) {
    return store_->Read({.key = "key"}, 0, content_, {.scheduling = scheduling});
  }

  // Each reader starts its next read when the previous one has ended or timed out.
  void StartReaders(size_t count, Duration timeout = 1h) {
    for (size_t index = 0; index < count; ++index) {
      tasks_.Spawn([this, timeout]() -> Task<> {
        while (true) {
          if (co_await WithTimeout(simulator_.clock(), timeout, ReadObject())) ++completed_count_;
        }
      });
    }
  }

  double MeasureReadRate(Duration duration) {
    completed_count_ = 0;
    max_pending_count_ = 0;
    simulator_.RunFor(duration);
    return static_cast<double>(completed_count_) / ToSeconds(duration);
  }

  Simulator simulator_;
  SimProcess& server_ = simulator_.AddMachine("store").AddProcess();
  const HttpHandler handler_ = std::bind_front(&S3ConcurrencyTest::HandleRequest, this);
  const Buffer content_ = Buffer::FromString(std::string(kReadSize, 'x'));
  Duration latency_ = 100ms;
  double latency_sigma_ = 0;  // Of a lognormal distribution whose median is `latency_`.
  Duration body_duration_{};
  std::deque<Duration> next_body_durations_;  // They override `body_duration_`.
  Semaphore workers_{SIZE_MAX / 2};
  size_t connection_count_ = 0;
  size_t pending_count_ = 0;
  size_t max_pending_count_ = 0;
  size_t completed_count_ = 0;
  RecordingRuntime host_{simulator_.AddMachine("host").AddProcess()};
  std::unique_ptr<SourceStore> store_ =
      OpenSourceStore(
          host_,
          {.url = "s3://bucket",
           .s3 = {.endpoint = "http://store", .access_key_id = "id", .secret_access_key = "secret"},
           .max_concurrency = kMaxConcurrency})
          .value();
  TaskGroup tasks_;
};

TEST_F(S3ConcurrencyTest, StartsSmallAndReachesTheMaximumInFourRounds) {
  StartReaders(500);
  simulator_.RunFor(latency_);
  EXPECT_LE(connection_count_, 8);
  simulator_.RunFor(latency_ * 7 / 2);
  EXPECT_EQ(pending_count_, kMaxConcurrency);
  EXPECT_GT(MeasureReadRate(2s), 0.95 * kMaxConcurrency / ToSeconds(latency_));
  EXPECT_EQ(connection_count_, kMaxConcurrency);
}

TEST_F(S3ConcurrencyTest, SlowConnectionsAreUsedInParallel) {
  body_duration_ = 2s;
  StartReaders(500);
  simulator_.RunFor(8s);
  EXPECT_GT(MeasureReadRate(21s), 0.9 * kMaxConcurrency / ToSeconds(latency_ + body_duration_));
}

TEST_F(S3ConcurrencyTest, ALongLatencyTailLimitsNothing) {
  latency_sigma_ = 1;  // The p99 is ten times the median.
  StartReaders(500);
  simulator_.RunFor(5s);
  const double mean_latency_s = ToSeconds(latency_) * std::exp(0.5);
  EXPECT_GT(MeasureReadRate(15s), 0.9 * kMaxConcurrency / mean_latency_s);
}

TEST_F(S3ConcurrencyTest, RecoversFromALatencyThatItDidNotCause) {
  latency_ = 20ms;
  StartReaders(500);
  simulator_.RunFor(500ms);
  latency_ = 600ms;
  simulator_.RunFor(6s);
  EXPECT_GT(MeasureReadRate(6s), 0.9 * kMaxConcurrency / ToSeconds(latency_));
}

TEST_F(S3ConcurrencyTest, RecoversFromAConstantLatencyOfSeconds) {
  latency_ = 20ms;
  StartReaders(500);
  simulator_.RunFor(500ms);
  latency_ = 2500ms;
  simulator_.RunFor(30s);
  EXPECT_GT(MeasureReadRate(30s), 0.9 * kMaxConcurrency / ToSeconds(latency_));
}

TEST_F(S3ConcurrencyTest, RecoversFromAVariableLatencyOfSeconds) {
  latency_ = 20ms;
  StartReaders(500);
  simulator_.RunFor(500ms);
  latency_ = 4s;
  latency_sigma_ = 0.3;
  simulator_.RunFor(3min);
  EXPECT_GT(MeasureReadRate(1min), 0.8 * kMaxConcurrency / ToSeconds(latency_));
}

TEST_F(S3ConcurrencyTest, RecoversFromAPauseOfADistantStoreWithinTheRecoveryBound) {
  latency_ = 450ms;
  for (const size_t added_reader_count : {16, 112}) {
    StartReaders(added_reader_count);
    simulator_.RunFor(10s);
    const double initial_rate = MeasureReadRate(9s);
    workers_.SetCapacity(0);
    simulator_.RunFor(12s);
    workers_.SetCapacity(SIZE_MAX / 2);
    simulator_.RunFor(21s);
    EXPECT_GT(MeasureReadRate(9s), 0.9 * initial_rate) << added_reader_count;
  }
}

TEST_F(S3ConcurrencyTest, KeepsTheQueueOfASaturatedStoreShortAndTheStoreBusy) {
  workers_.SetCapacity(8);
  StartReaders(500);
  simulator_.RunFor(10s);
  EXPECT_GT(MeasureReadRate(30s), 0.9 * 8 / ToSeconds(latency_));
  EXPECT_LT(max_pending_count_, kMaxConcurrency / 2);
}

TEST_F(S3ConcurrencyTest, ABacklogYieldsACongestedLinkWhileTheCongestionLasts) {
  latency_ = 10ms;
  StartReaders(16);
  simulator_.RunFor(200ms);
  server_.machine().link().uplink.set_rate(kMiB);
  simulator_.RunFor(30s);
  EXPECT_GT(MeasureReadRate(10s), 0.9 * kMiB / kReadSize);
  const TimePoint start_time = simulator_.clock().Now();
  EXPECT_TRUE(simulator_.Run(ReadObject({.job_id = 2})));
  EXPECT_LT(simulator_.clock().Now() - start_time, 1s);

  server_.machine().link().uplink.set_rate(0);
  simulator_.RunFor(2s);
  MeasureReadRate(100ms);
  EXPECT_GT(max_pending_count_, 12);
}

TEST_F(S3ConcurrencyTest, OnASlowLinkALargerDemandReadHasALargerReceiveWindow) {
  latency_ = 10ms;
  StartReaders(16);
  simulator_.RunFor(200ms);
  EXPECT_EQ(host_.latest_receive_window(), 0);
  server_.machine().link().uplink.set_rate(64 * kKiB);
  simulator_.RunFor(20s);
  latency_ = 1s;
  int previous_window = kSmallReceiveWindow;
  for (const size_t size : {16 * kKiB, 512 * kKiB, kMiB}) {
    tasks_.Spawn([this, size]() -> Task<> {
      std::ignore = co_await store_->Read({.key = "key"}, 0, Buffer::Allocate(size),
                                          {.scheduling = {.job_id = 2}});
    });
    simulator_.RunFor(1ms);
    EXPECT_GT(host_.latest_receive_window(), previous_window) << size;
    previous_window = host_.latest_receive_window();
  }
}

TEST_F(S3ConcurrencyTest, OnASlowLinkAPromotedPrefetchDoesNotKeepTheSmallReceiveWindow) {
  latency_ = 10ms;
  StartReaders(16);
  simulator_.RunFor(200ms);
  server_.machine().link().uplink.set_rate(64 * kKiB);
  simulator_.RunFor(20s);
  latency_ = 1s;
  Demand demanded;
  TaskGroup prefetch;
  prefetch.Spawn([&]() -> Task<> {
    // An overdue read leaves its flow only a part of the reserve.
    const SchedulingParameters scheduling{Priority::kPrefetch, 2, simulator_.clock().Now() - 2s};
    std::ignore = co_await store_->Read({.key = "key"}, 0, Buffer::Allocate(kMiB),
                                        {.scheduling = scheduling, .demanded = &demanded});
  });
  simulator_.RunFor(100ms);
  const int initial_window = host_.max_receive_window();
  demanded.Advance(simulator_.clock().Now());
  simulator_.RunFor(100ms);
  // The other reads are smaller, so only this one can need a larger window than all earlier ones.
  EXPECT_GT(host_.max_receive_window(), initial_window);
}

TEST_F(S3ConcurrencyTest, OtherJobsAndSmallReadsDoNotWaitForABacklog) {
  StartReaders(16);
  simulator_.RunFor(1s);
  server_.machine().link().uplink.set_rate(256 * kKiB);
  simulator_.RunFor(30s);
  latency_ = 9s;  // Every running read becomes pending at the store.
  simulator_.RunFor(4s);
  const size_t backlog_count = pending_count_;
  EXPECT_LE(backlog_count, 4);
  for (int index = 0; index < 8; ++index) {
    tasks_.Spawn([&]() -> Task<> { std::ignore = co_await ReadObject({.job_id = 2}); });
  }
  simulator_.RunFor(100ms);
  EXPECT_EQ(pending_count_, backlog_count + 8);

  tasks_.Spawn([&]() -> Task<> {
    std::ignore = co_await store_->Read({.key = "key"}, 0, Buffer::Allocate(100), {});
  });
  simulator_.RunFor(100ms);
  EXPECT_EQ(pending_count_, backlog_count + 9);
}

TEST_F(S3ConcurrencyTest, AStarvedBodyMovesToANewConnection) {
  body_duration_ = 1s;
  for (int index = 0; index < 4; ++index) ASSERT_TRUE(simulator_.Run(ReadObject()));
  next_body_durations_ = {60s};
  const TimePoint start_time = simulator_.clock().Now();
  EXPECT_TRUE(simulator_.Run(ReadObject()));
  EXPECT_LT(simulator_.clock().Now() - start_time, 4s);
  EXPECT_EQ(store_->statistics().retry_count.value(), 1);
}

TEST_F(S3ConcurrencyTest, CancellationsAddNeitherConnectionsNorPendingRequests) {
  ASSERT_TRUE(simulator_.Run(ReadObject()));
  StartReaders(8, /*timeout=*/latency_ / 4);
  MeasureReadRate(10s);
  EXPECT_LE(connection_count_, 8);
  EXPECT_LE(max_pending_count_, 8);
}

TEST_F(S3ConcurrencyTest, AQueueAboveTheIdleTimeoutCausesNoRetryAndNoSilence) {
  ASSERT_TRUE(simulator_.Run(ReadObject()));
  workers_.SetCapacity(1);
  latency_ = 2s;
  StartReaders(8);
  simulator_.RunFor(3s);
  for (int index = 0; index < 100; ++index) {
    simulator_.RunFor(500ms);
    ASSERT_EQ(store_->GetLastResponseTime({.key = "key"}), simulator_.clock().Now());
  }
  EXPECT_EQ(store_->statistics().retry_count.value(), 0);
  EXPECT_LE(max_pending_count_, 8);
}

}  // namespace
}  // namespace tidepool
