// Throttles, overload and outages of a source server, in simulated time.
#include <list>

#include "base/units.h"
#include "source/source_rpc.h"
#include "source_server/source_testing.h"

namespace tidepool {
namespace {

constexpr size_t kReadSize = 16 * kKiB;

class BackpressureTest : public SourceFixture {
 protected:
  struct Reader {
    std::shared_ptr<SourceStore> store;
    uint64_t job_id = 0;
    std::vector<Duration> latencies;
  };

  ~BackpressureTest() override { tasks_.CancelAll(); }

  void SetUp() override {
    StartSource(1);
    ASSERT_TRUE(PutObject("blob", content_));
  }

  SharedLimiter& limiter() { return servers_.front()->limiter(); }

  Reader& AddReader(uint64_t job_id, double link_rate = 0) {
    SimMachine& machine = simulator_.AddMachine(std::format("host-{}", readers_.size()), link_rate);
    return readers_.emplace_back(OpenSourceStore(machine.AddProcess(), config_).value(), job_id);
  }

  Task<> ReadBlob(Reader& reader) {
    const TimePoint start_time = simulator_.clock().Now();
    const Buffer buffer = Buffer::Allocate(kReadSize);
    const Status status = co_await reader.store->Read({.key = "blob"}, 0, buffer,
                                                      {.scheduling = {.job_id = reader.job_id}});
    EXPECT_EQ(GetOutcome(status), "ok");
    EXPECT_TRUE(AsString(buffer.span()) == content_);
    reader.latencies.push_back(simulator_.clock().Now() - start_time);
  }

  void StartClosedLoop(Reader& reader, int concurrency) {
    for (int index = 0; index < concurrency; ++index) {
      tasks_.Spawn([this, &reader]() -> Task<> {
        while (true) co_await ReadBlob(reader);
      });
    }
  }

  void StartOpenLoop(Reader& reader, int read_count, Duration interval) {
    tasks_.Spawn([=, this, &reader]() -> Task<> {
      for (int index = 0; index < read_count; ++index) {
        tasks_.Spawn(ReadBlob(reader));
        co_await simulator_.clock().Sleep(interval);
      }
    });
  }

  const std::string content_ = GenerateContent(kReadSize);
  std::list<Reader> readers_;
};

TEST_F(BackpressureTest, EachRateLimitBindsReads) {
  Reader& reader = AddReader(1);
  StartClosedLoop(reader, 16);
  for (const SourceLimits& limits :
       {SourceLimits{.read_rate = 100 * kReadSize}, SourceLimits{.shared_rate = 100 * kReadSize},
        SourceLimits{.request_rate = 100}}) {
    limiter().SetLimits(limits);
    reader.latencies.clear();
    simulator_.RunFor(5s);
    EXPECT_NEAR(reader.latencies.size(), 500, 20);
  }
}

TEST_F(BackpressureTest, ASlowPutOutlastsTheIdleTimeout) {
  limiter().SetLimits({.write_rate = 32 * kKiB});
  const TimePoint start_time = simulator_.clock().Now();
  EXPECT_TRUE(PutObject("large", GenerateContent(3 * kMiB)));
  EXPECT_NEAR(ToSeconds(simulator_.clock().Now() - start_time), 96, 1);
  EXPECT_EQ(store_->statistics().retry_count.value(), 0);
}

TEST_F(BackpressureTest, LatencyHasTheConfiguredQuantiles) {
  limiter().SetLimits({.latency_median = 20ms, .latency_p99 = 100ms});
  Reader& reader = AddReader(1);
  StartOpenLoop(reader, 4000, 1ms);
  simulator_.Run(tasks_.Join());
  std::ranges::sort(reader.latencies);
  EXPECT_NEAR(ToSeconds(reader.latencies[2000]), 0.020, 0.003);
  EXPECT_NEAR(ToSeconds(reader.latencies[3960]), 0.100, 0.015);
}

TEST_F(BackpressureTest, AFloodingJobDoesNotSlowAnother) {
  limiter().SetLimits({.read_rate = 100 * kReadSize, .max_pending_requests = 64});
  for (int index = 0; index < 4; ++index) StartClosedLoop(AddReader(1), 100);
  Reader& light_reader = AddReader(2);
  StartOpenLoop(light_reader, 200, 50ms);
  simulator_.RunFor(11s);
  ASSERT_EQ(light_reader.latencies.size(), 200);
  EXPECT_LT(std::ranges::max(light_reader.latencies), 40ms);
}

TEST_F(BackpressureTest, AFloodingJobDoesNotSlowAnotherOfTheSameNode) {
  limiter().SetLimits({.read_rate = 10 * kReadSize, .max_pending_requests = 64});
  for (int index = 0; index < 16; ++index) StartClosedLoop(AddReader(1), 100);
  simulator_.RunFor(60s);
  Reader& light_reader = readers_.emplace_back(readers_.front().store, 2);
  StartOpenLoop(light_reader, 20, 1s);
  simulator_.RunFor(20s);
  ASSERT_EQ(light_reader.latencies.size(), 20);
  EXPECT_LT(std::ranges::max(light_reader.latencies), 400ms);
}

TEST_F(BackpressureTest, TenfoldOverloadDelaysReadsAndRefusesPublishes) {
  limiter().SetLimits({.read_rate = 8 * kReadSize, .max_pending_requests = 32});
  for (int index = 0; index < 8; ++index) StartOpenLoop(AddReader(index % 2), 1200, 100ms);
  simulator_.RunFor(10s);
  EXPECT_EQ(GetOutcome(PutObject("checkpoint", content_)), "overloaded");
  simulator_.RunFor(80s);
  EXPECT_LE(limiter().counters().pending_count.value(), 32);
  // An equal share of the 120 s is 120 reads.
  for (const Reader& reader : readers_) EXPECT_GT(reader.latencies.size(), 60);

  limiter().SetLimits({.read_rate = 400 * kReadSize, .max_pending_requests = 32});
  simulator_.RunFor(30s);
  for (const Reader& reader : readers_) EXPECT_EQ(reader.latencies.size(), 1200);
  EXPECT_EQ(limiter().counters().read_bytes.value(), 8 * 1200 * kReadSize);
  EXPECT_TRUE(PutObject("checkpoint", content_));
}

TEST_F(BackpressureTest, DataReadsDelayNoControlRequest) {
  for (int job_id = 1; job_id <= 8; ++job_id) StartClosedLoop(AddReader(job_id), 4);
  for (const SourceLimits& limits :
       {SourceLimits{.read_rate = 0.1 * kReadSize, .max_pending_requests = 4},
        SourceLimits{.shared_rate = 0.1 * kReadSize, .max_pending_requests = 4}}) {
    limiter().SetLimits(limits);
    simulator_.RunFor(15s);
    for (const std::string prefix : {"control/roster/", "control/endpoints/0/", "control/index/"}) {
      SCOPED_TRACE(prefix);
      ASSERT_GE(limiter().counters().pending_count.value(), 4);
      const TimePoint start_time = simulator_.clock().Now();
      EXPECT_TRUE(PutObject(prefix + "1", "record"));
      EXPECT_EQ(GetObject(prefix + "1").value_or(""), "record");
      SourceListing listing{.prefix = prefix};
      EXPECT_EQ(simulator_.Run(store_->List(listing)).value_or({}).size(), 1);
      EXPECT_TRUE(simulator_.Run(store_->Delete(prefix + "1")));
      EXPECT_LT(simulator_.clock().Now() - start_time, 100ms);
    }
  }
}

TEST_F(BackpressureTest, DataReadCannotClaimAControlJob) {
  limiter().SetLimits({.read_rate = kReadSize});
  Reader& reader = AddReader(UINT64_MAX);
  simulator_.Run(ReadBlob(reader));
  EXPECT_NEAR(ToSeconds(reader.latencies.front()), 1, 0.1);
}

TEST_F(BackpressureTest, DataReadsAreChargedForControlBytes) {
  ASSERT_TRUE(PutObject("control/roster/1", content_));
  limiter().SetLimits({.read_rate = kReadSize});
  ASSERT_TRUE(GetObject("control/roster/1"));
  Reader& reader = AddReader(1);
  simulator_.Run(ReadBlob(reader));
  EXPECT_NEAR(ToSeconds(reader.latencies.front()), 2, 0.1);
}

TEST_F(BackpressureTest, WritesOfOneJobLeaveSlotsForAnother) {
  const auto admit_writes = [&](SharedLimiter& shared_limiter, uint64_t job_id) {
    int admitted_count = 0;
    while (shared_limiter.AdmitRequest({.priority = Priority::kPublish, .job_id = job_id},
                                       simulator_.clock().Now(), simulator_.random()))
      ++admitted_count;
    return admitted_count;
  };
  SharedLimiter default_limiter({.max_pending_requests = 8192});
  EXPECT_EQ(admit_writes(default_limiter, 1), 1821);
  EXPECT_EQ(admit_writes(default_limiter, 2), 202);
  for (size_t max_pending_requests = 1; max_pending_requests <= 64; ++max_pending_requests) {
    SCOPED_TRACE(max_pending_requests);
    SharedLimiter small_limiter({.max_pending_requests = max_pending_requests});
    EXPECT_GT(admit_writes(small_limiter, 1), 0);
    // A limit of 4 or less has a single write slot.
    EXPECT_EQ(admit_writes(small_limiter, 2) > 0, max_pending_requests > 4);
  }
}

TEST_F(BackpressureTest, ClientsSlowDownBeforeTheyAreRefused) {
  limiter().SetLimits({.request_rate = 2000, .max_pending_requests = 512});
  for (int index = 0; index < 32; ++index) StartClosedLoop(AddReader(1), 100);
  simulator_.RunFor(2s);
  const uint64_t initial_refused_count = limiter().counters().refused_count.value();
  const uint64_t initial_read_count = limiter().counters().read_request_count.value();
  simulator_.RunFor(3s);
  EXPECT_NEAR(limiter().counters().read_request_count.value() - initial_read_count, 6000, 100);
  EXPECT_LT(limiter().counters().refused_count.value() - initial_refused_count, 60);
}

TEST_F(BackpressureTest, ReadsThatTimeOutDoNotReachTheSourceAtTheirOwnRate) {
  limiter().SetLimits({.request_rate = 100});
  Reader& reader = AddReader(1);
  const Buffer buffer = Buffer::Allocate(kReadSize);
  for (int index = 0; index < 20'000; ++index) {
    tasks_.Spawn([&]() -> Task<> {
      std::ignore = co_await WithTimeout(simulator_.clock(), 1s,
                                         reader.store->Read({.key = "blob"}, 0, buffer, {}));
    });
    simulator_.RunFor(1ms);
  }
  EXPECT_LT(limiter().counters().request_count.value(), 2000);
}

TEST_F(BackpressureTest, CancellingEveryReadOnceDoesNotDelayTheNext) {
  limiter().SetLimits({.latency_median = 100ms});
  Reader& reader = AddReader(1);
  StartClosedLoop(reader, 200);
  simulator_.RunFor(2s);
  TaskGroup next_read;
  next_read.Spawn(ReadBlob(reader));
  simulator_.RunFor(1us);
  tasks_.CancelAll();
  simulator_.Run(next_read.Join());
  EXPECT_LT(reader.latencies.back(), 130ms);
}

TEST_F(BackpressureTest, UploadsToAFullDiskLeaveTheSharedRateToReads) {
  limiter().SetLimits({.shared_rate = 100 * kReadSize});
  storage_.file_system().conditions().free_space = kMiB;
  Reader& reader = AddReader(1);
  StartClosedLoop(reader, 16);
  const TimePoint start_time = simulator_.clock().Now();
  EXPECT_EQ(GetOutcome(PutObject("datasets/tokens/blob", GenerateContent(kMiB))), "storage_full");
  EXPECT_NEAR(reader.latencies.size(), 100 * ToSeconds(simulator_.clock().Now() - start_time), 20);
}

TEST_F(BackpressureTest, RandomRefusalsCostLittleThroughput) {
  limiter().SetLimits(
      {.read_rate = 200 * kReadSize, .latency_median = 20ms, .error_fraction = 0.2});
  for (int index = 0; index < 4; ++index) StartClosedLoop(AddReader(1), 16);
  simulator_.RunFor(10s);
  EXPECT_GT(limiter().counters().refused_count.value(), 300);
  EXPECT_GT(limiter().counters().read_bytes.value(), 1900 * kReadSize);
}

TEST_F(BackpressureTest, ReadsWaitForAStoppedSourceWithFewRetries) {
  Reader& reader = AddReader(1);
  servers_.clear();
  StartOpenLoop(reader, 2000, 1ms);
  EXPECT_EQ(GetOutcome(PutObject("checkpoint", content_)), "unavailable");
  simulator_.RunFor(270s);
  EXPECT_LT(reader.store->statistics().request_count.value(), 1000);
  StartServer(0);
  simulator_.RunFor(3s);
  EXPECT_EQ(reader.latencies.size(), 2000);
}

TEST_F(BackpressureTest, HeartbeatsDistinguishAQueueFromAPartition) {
  limiter().SetLimits({.latency_median = 60s});
  Reader& reader = AddReader(1);
  tasks_.Spawn(ReadBlob(reader));
  const auto get_silence = [&] {
    return simulator_.clock().Now() - reader.store->GetLastResponseTime({.key = "blob"});
  };
  simulator_.RunFor(20s);
  EXPECT_LT(get_silence(), 2 * kSourceHeartbeatInterval);
  simulator_.network().Block("storage", "*");
  simulator_.RunFor(2s);
  EXPECT_GT(get_silence(), 1900ms);
}

TEST_F(BackpressureTest, AnInterruptedReadResumesAtItsOffset) {
  const std::string content = GenerateContent(8 * kMiB);
  ASSERT_TRUE(PutObject("large", content));
  store_ = AddReader(1, kMiB).store;
  ScheduleAction(6s, [&] { servers_.clear(); });
  const Buffer buffer = Buffer::Allocate(content.size());
  tasks_.Spawn(
      [&]() -> Task<> { EXPECT_TRUE(co_await store_->Read({.key = "large"}, 0, buffer, {})); });
  simulator_.RunFor(7s);
  StartServer(0);
  simulator_.Run(tasks_.Join());
  EXPECT_TRUE(AsString(buffer.span()) == content);
  EXPECT_LT(limiter().counters().read_bytes.value(), 3 * kMiB);
}

TEST_F(BackpressureTest, AConditionalPutSurvivesALostResponse) {
  store_ = AddReader(1).store;
  ASSERT_TRUE(GetObject("blob"));
  simulator_.network().Block("storage", "*");
  ScheduleAction(15s, [&] { simulator_.network().Unblock("storage", "*"); });
  EXPECT_EQ(GetOutcome(PutObject("record", "x", /*if_absent=*/true)), "ok");
  EXPECT_GT(store_->statistics().retry_count.value(), 0);
}

}  // namespace
}  // namespace tidepool
