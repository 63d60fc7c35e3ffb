// Reads from a store without heartbeats, through a proxy that silently drops single connections.
#include <deque>

#include "base/units.h"
#include "io/serve.h"
#include "source_server/source_testing.h"

namespace tidepool {
namespace {

constexpr size_t kReadSize = 128 * kKiB;

class DeadConnectionTest : public SourceFixture {
 protected:
  ~DeadConnectionTest() override { tasks_.CancelAll(); }

  // An s3:// URL makes the store treat the server as any S3 store, so it requests no heartbeats.
  void SetUp() override {
    StartSource(1, {.latency_median = 20ms, .latency_p99 = 60ms});
    ASSERT_TRUE(PutObject("live", content_));
    ASSERT_TRUE(PutObject("dead", content_));
    tasks_.Spawn(ServeConnections(proxy_.clock(), proxy_.network().Listen("storage:80", {}).value(),
                                  1024, [this](Stream& client) { return RunProxy(client); }));
    const S3Config s3{
        .endpoint = "http://storage", .access_key_id = "id", .secret_access_key = "secret"};
    store_ = OpenSourceStore(simulator_.AddMachine("host").AddProcess(),
                             {.url = "s3://tidepool", .s3 = s3})
                 .value();
  }

  Task<> RunProxy(Stream& client) {
    const auto server = (co_await proxy_.network().Connect(servers_[0]->address(), {})).value();
    size_t request_limit = SIZE_MAX;
    size_t response_limit = SIZE_MAX;
    const auto inspect_request = [&](std::string_view request) {
      if (!request.contains("/dead") || response_limits_.empty()) return;
      response_limit = response_limits_.front();
      response_limits_.pop_front();
    };
    std::ignore = co_await WhenAny(ForwardBytes(client, *server, request_limit, inspect_request),
                                   ForwardBytes(*server, client, response_limit));
  }

  // Discards everything after `limit` further bytes.
  static Task<Status> ForwardBytes(Stream& input, Stream& output, size_t& limit,
                                   std::function<void(std::string_view)> on_receive = {}) {
    const Buffer buffer = Buffer::Allocate(16 * kKiB);
    while (const size_t size = (co_await input.ReadSome(buffer.span())).value_or(0)) {
      if (on_receive) on_receive(AsString(buffer.span().first(size)));
      const ByteView forwarded = buffer.span().first(std::min(size, limit));
      limit -= forwarded.size();
      if (Status status = co_await output.Write(forwarded); !status) co_return status;
    }
    co_return {};
  }

  // Returns the latency.
  Task<Duration> ReadObject(std::string key, TimePoint* silence_start = nullptr) {
    const TimePoint start_time = simulator_.clock().Now();
    const Buffer buffer = Buffer::Allocate(kReadSize);
    const Status status =
        co_await store_->Read({.key = key}, 0, buffer, {.silence_start = silence_start});
    EXPECT_EQ(GetOutcome(status), "ok");
    EXPECT_TRUE(AsString(buffer.span()) == content_);
    co_return simulator_.clock().Now() - start_time;
  }

  void StartLiveReads(int concurrency) {
    for (int index = 0; index < concurrency; ++index) {
      tasks_.Spawn([this]() -> Task<> {
        while (true) co_await ReadObject("live");
      });
    }
    simulator_.RunFor(1s);
  }

  [[nodiscard]] uint64_t GetRetryCount() const { return store_->statistics().retry_count.value(); }

  const std::string content_ = GenerateContent(kReadSize);
  Runtime& proxy_ = storage_.AddProcess();
  // For each next request of the object "dead": the response bytes that its connection delivers.
  std::deque<size_t> response_limits_;
};

TEST_F(DeadConnectionTest, ReissuesARequestWithoutAResponse) {
  StartLiveReads(4);
  response_limits_ = {0};
  EXPECT_LT(simulator_.Run(ReadObject("dead")), 500ms);
  EXPECT_EQ(GetRetryCount(), 1);
}

TEST_F(DeadConnectionTest, ResumesAnInterruptedBody) {
  StartLiveReads(4);
  response_limits_ = {kReadSize / 2};
  EXPECT_LT(simulator_.Run(ReadObject("dead")), 500ms);
  EXPECT_EQ(GetRetryCount(), 1);
}

TEST_F(DeadConnectionTest, ReportsTheSilenceIfTheNewConnectionIsDeadToo) {
  StartLiveReads(4);
  response_limits_ = {0, 0};
  const TimePoint start_time = simulator_.clock().Now();
  TimePoint silence_start = kNoDeadline;
  ScheduleAction(900ms, [&] { EXPECT_LT(silence_start - start_time, 150ms); });
  EXPECT_GT(simulator_.Run(ReadObject("dead", &silence_start)), 900ms);
}

TEST_F(DeadConnectionTest, ASaturatedStoreGetsNoExtraRequest) {
  StartLiveReads(4);
  servers_[0]->limiter().SetLimits({.request_rate = 20});
  StartLiveReads(96);
  TimePoint silence_start = kNoDeadline;
  ScheduleAction(4s, [&] { EXPECT_GT(silence_start, simulator_.clock().Now()); });
  EXPECT_GT(simulator_.Run(ReadObject("live", &silence_start)), 4s);
  simulator_.RunFor(20s);
  EXPECT_EQ(GetRetryCount(), 0);
}

TEST_F(DeadConnectionTest, AStoreThatReordersRequestsGetsFewExtraRequests) {
  servers_[0]->limiter().SetLimits({.latency_median = 500ms, .latency_p99 = 4s});
  StartLiveReads(32);
  simulator_.RunFor(40s);
  EXPECT_LT(GetRetryCount(), store_->statistics().request_count.value() / 20);
}

}  // namespace
}  // namespace tidepool
