// Requests that share the one connection between a SourceStore and a source server.
#include "base/units.h"
#include "io/serve.h"
#include "source_server/source_testing.h"

namespace tidepool {
namespace {

constexpr size_t kReadSize = 16 * kKiB;
constexpr double kReadsPerSecond = 100;

class MultiplexingTest : public SourceFixture {
 protected:
  ~MultiplexingTest() override { tasks_.CancelAll(); }

  void SetUp() override {
    StartSource(1);
    ASSERT_TRUE(PutObject("blob", content_));
    store_ = OpenStore("host");
    initial_connection_count_ = GetConnectionCounters().accepted_count.value();
  }

  std::unique_ptr<SourceStore> OpenStore(const std::string& machine) {
    return OpenSourceStore(simulator_.AddMachine(machine).AddProcess(), config_).value();
  }

  // Returns the latency.
  Task<Duration> ReadBlob(SourceReadOptions options = {}) {
    const TimePoint start_time = clock_.Now();
    const Buffer buffer = Buffer::Allocate(kReadSize);
    EXPECT_EQ(GetOutcome(co_await store_->Read({.key = "blob"}, 0, buffer, options)), "ok");
    EXPECT_TRUE(AsString(buffer.span()) == content_.substr(0, kReadSize));
    co_return clock_.Now() - start_time;
  }

  void StartReads(int read_count, SchedulingParameters scheduling = {}) {
    for (int index = 0; index < read_count; ++index) {
      tasks_.Spawn([=, this]() -> Task<> { co_await ReadBlob({scheduling}); });
    }
  }

  [[nodiscard]] uint64_t CountNewConnections() const {
    return GetConnectionCounters().accepted_count.value() - initial_connection_count_;
  }

  SharedLimiter& limiter() { return servers_.front()->limiter(); }

  Clock& clock_ = simulator_.clock();
  const std::string content_ = GenerateContent(2 * kMiB);
  uint64_t initial_connection_count_ = 0;
};

TEST_F(MultiplexingTest, CancellationsAndRefusalsKeepTheConnection) {
  limiter().SetLimits({.read_rate = kReadsPerSecond * kReadSize, .error_fraction = 0.2});
  for (int round = 0; round < 10; ++round) {
    StartReads(500);
    simulator_.RunFor(200ms);
    tasks_.CancelAll();
  }
  simulator_.RunFor(10ms);
  EXPECT_EQ(limiter().counters().pending_count.value(), 0);
  simulator_.Run(ReadBlob());
  EXPECT_EQ(CountNewConnections(), 1);
}

TEST_F(MultiplexingTest, ReplacesOnlyAConnectionThatStaysSilent) {
  limiter().SetLimits({.latency_median = 1min});
  simulator_.Run(ReadBlob());
  EXPECT_EQ(CountNewConnections(), 1);
  limiter().SetLimits({});
  simulator_.network().Block("storage", "*");
  ScheduleAction(15s, [&] { simulator_.network().Unblock("storage", "*"); });
  simulator_.Run(ReadBlob());
  EXPECT_EQ(CountNewConnections(), 2);
}

TEST_F(MultiplexingTest, ClosesAnIdleConnection) {
  const int64_t initial_open_count = GetConnectionCounters().open_count.value();
  simulator_.Run(ReadBlob());
  simulator_.RunFor(1h);
  EXPECT_LE(GetConnectionCounters().open_count.value(), initial_open_count);
  simulator_.Run(ReadBlob());
  EXPECT_EQ(CountNewConnections(), 2);
}

TEST_F(MultiplexingTest, FillsDestinationsOfAnySizeWithOneRequest) {
  const Buffer buffer = Buffer::Allocate(content_.size());
  std::vector<ReadDestination> destinations;
  size_t offset = 0;
  for (const size_t size : {1, 4096, 300'000, 7, 1'100'000, 262'144}) {
    destinations.push_back(ReadDestination::Wrap(buffer.Slice(offset, size)));
    offset += size;
  }
  ASSERT_TRUE(simulator_.Run(store_->ReadScattered({.key = "blob"}, 5, destinations, {})));
  EXPECT_TRUE(AsString(buffer.span().first(offset)) == content_.substr(5, offset));
  EXPECT_EQ(store_->statistics().request_count.value(), 1);
}

TEST_F(MultiplexingTest, AThrottledUploadDoesNotDelayReads) {
  limiter().SetLimits({.write_rate = 256 * kKiB});
  tasks_.Spawn([&]() -> Task<> {
    EXPECT_TRUE(co_await store_->Put("upload", {Buffer::FromString(content_)}, {}));
  });
  while (!tasks_.empty()) {
    EXPECT_LT(simulator_.Run(ReadBlob()), 50ms);
    simulator_.RunFor(100ms);
  }
  EXPECT_TRUE(GetObject("upload") == content_);
}

TEST_F(MultiplexingTest, ServesOneJobInOrderOfDeadline) {
  limiter().SetLimits({.read_rate = kReadsPerSecond * kReadSize});
  simulator_.RunFor(1min);
  StartReads(20, {.needed_at = clock_.Now() - 50s});  // They use the rate's burst allowance.
  std::vector<int> completed_offsets;
  for (const int offset_s : {30, -10, 0, 10, -20, 20}) {
    tasks_.Spawn([&, offset_s]() -> Task<> {
      co_await clock_.Sleep(50ms);
      co_await ReadBlob({{Priority::kPrefetch, 0, clock_.Now() + (offset_s * 1s)}});
      completed_offsets.push_back(offset_s);
    });
  }
  simulator_.Run(tasks_.Join());
  EXPECT_EQ(completed_offsets, std::vector({-20, -10, 0, 10, 20, 30}));
}

TEST_F(MultiplexingTest, EarlyReadsUseTheSpareRateAndDoNotDelayDueReads) {
  limiter().SetLimits({.read_rate = kReadsPerSecond * kReadSize, .max_pending_requests = 64});
  StartReads(2000, {Priority::kPrefetch, 1, clock_.Now() + 50s});
  simulator_.RunFor(1s);
  for (int index = 0; index < 100; ++index) {
    EXPECT_LT(simulator_.Run(ReadBlob({{.job_id = index % 2U}})), 35ms);
    simulator_.RunFor(100ms);
  }
  EXPECT_GT(limiter().counters().read_bytes.value(), 1000 * kReadSize);
}

TEST_F(MultiplexingTest, ADemandAdvancesAReadInTheClientAndInTheServer) {
  limiter().SetLimits({.read_rate = kReadsPerSecond * kReadSize});
  // With 100 earlier reads, the demanded read waits in the server. With 1,000, in the client.
  for (const int earlier_count : {100, 1000}) {
    StartReads(earlier_count, {Priority::kPrefetch, 0, clock_.Now() + 30s});
    Demand demanded;
    ScheduleAction(200ms, [&] { demanded.Advance(clock_.Now()); });
    const Duration latency =
        simulator_.Run(ReadBlob({{Priority::kPrefetch, 0, clock_.Now() + 40s}, &demanded}));
    EXPECT_NEAR(ToSeconds(latency), 0.22, 0.02);
    simulator_.Run(tasks_.Join());
  }
}

TEST_F(MultiplexingTest, AnEarlyReadBecomesDueWithoutADemand) {
  limiter().SetLimits({.read_rate = kReadsPerSecond * kReadSize, .max_pending_requests = 64});
  StartReads(2000, {.job_id = 2});
  simulator_.RunFor(1s);
  EXPECT_LT(simulator_.Run(ReadBlob({{Priority::kPrefetch, 1, clock_.Now() + 5s}})), 5s);
}

}  // namespace
}  // namespace tidepool
