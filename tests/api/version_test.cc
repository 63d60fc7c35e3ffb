#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <future>
#include <thread>

#include "api_fixture.h"
#include "base/units.h"

namespace tidepool {
namespace {

class VersionTest : public ApiTest {
 protected:
  std::string content_ = GenerateContent((20 * kMiB) + 5, 1);
  Version version_ = PublishAndOpen({{"shard", content_}, {"empty", ""}});
  std::vector<std::byte> buffer_ = std::vector<std::byte>(content_.size());
};

TEST_F(VersionTest, ReadsAreClampedAndErrorsAreTyped) {
  EXPECT_EQ(version_.ReadInto("shard", content_.size() - 2, buffer_), 2);
  EXPECT_EQ(version_.ReadInto("shard", content_.size(), buffer_), 0);
  EXPECT_EQ(ReadObject(version_, "empty"), "");
  EXPECT_EQ(GetErrorCode(version_.Read("shard", content_.size() + 1)), ErrorCode::kOutOfRange);
  EXPECT_EQ(GetErrorCode(version_.ReadInto("shard", kToEnd, buffer_)), ErrorCode::kOutOfRange);
  EXPECT_EQ(GetErrorCode(version_.ReadAsync("absent", 0, buffer_).Wait()), ErrorCode::kNotFound);
  EXPECT_EQ(GetErrorCode(version_.ReadInto("shard", 0, buffer_, {.timeout = 0s})),
            ErrorCode::kDeadlineExceeded);
}

TEST_F(VersionTest, ThreadsReadRandomAndAnnouncedRanges) {
  auto read_ranges = [&](uint64_t seed) {
    Random random(seed);
    for (int iteration = 0; iteration < 100; ++iteration) {
      const uint64_t offset = random() % content_.size();
      const uint64_t length = random() % (uint64_t{1} << (iteration % 23));
      if (iteration % 2 == 0) version_.Prefetch({{"shard", offset, length}, {"absent"}});
      ASSERT_TRUE(AsString(Unwrap(version_.Read("shard", offset, length))) ==
                  std::string_view(content_).substr(offset, length));
    }
  };
  std::array<std::jthread, 4> threads;
  for (size_t index = 0; index < threads.size(); ++index)
    threads[index] = std::jthread(read_ranges, index);
}

TEST_F(VersionTest, CountersAddUpToTheBytesOfASequentialRead) {
  constexpr size_t kReadSize = 100'000;
  for (size_t offset = 0; offset < buffer_.size(); offset += kReadSize) {
    const size_t length = std::min(kReadSize, buffer_.size() - offset);
    Unwrap(version_.ReadInto("shard", offset, std::span(buffer_).subspan(offset, length)));
  }
  EXPECT_TRUE(AsString(buffer_) == content_);
  const ReadCounters counters = client_.GetReadCounters();
  EXPECT_EQ(counters.memory_bytes + counters.flash_bytes + counters.peer_bytes +
                counters.regional_bytes + counters.source_bytes,
            content_.size());
}

TEST_F(VersionTest, CancelledReadNeverTouchesItsBufferAgain) {
  std::atomic<int> callback_count = 0;
  PendingRead read =
      version_.ReadAsync("shard", 0, buffer_, {}, [&](const auto&) { ++callback_count; });
  Unwrap(version_.Read("shard", 0, 1));
  read.Cancel();
  const int count_at_cancellation = callback_count;
  std::ranges::fill(buffer_, std::byte{7});
  EXPECT_TRUE(ReadObject(version_, "shard") == content_);
  EXPECT_EQ(std::ranges::count(buffer_, std::byte{7}), buffer_.size());
  EXPECT_EQ(callback_count, count_at_cancellation);
}

TEST_F(VersionTest, CallbackCannotBlockButMayOwnTheLastHandle) {
  std::promise<std::optional<ErrorCode>> nested_error;
  std::promise<void> handles_released;
  {
    const Version version = Unwrap(Unwrap(Client::Connect()).Open(dataset_));
    auto callback = [&, version](const auto&) {
      handles_released.get_future().wait();
      thread_local const boost::scope::scope_exit report_at_thread_exit(
          [&, code = GetErrorCode(version.List())] { nested_error.set_value(code); });
    };
    version.ReadAsync("shard", 0, buffer_, {}, callback).Detach();
  }
  handles_released.set_value();
  EXPECT_EQ(nested_error.get_future().get(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(CountPins(), 1);
}

TEST_F(VersionTest, ChainOfLocalHitsDoesNotOverflowTheStack) {
  size_t remaining_count = 200'000;
  const auto finished = std::make_shared<std::promise<void>>();
  std::future<void> end = finished->get_future();
  std::function<void()> start_read = [&] {
    const auto callback = [&, finished](const Result<size_t>& length) {
      EXPECT_TRUE(length);
      if (--remaining_count == 0) return finished->set_value();
      start_read();
    };
    Version(version_).ReadAsync("empty", 0, buffer_, {}, callback).Detach();
  };
  start_read();
  end.wait();
}

TEST_F(VersionTest, PinEndsWithCloseOrTheLastCopy) {
  {
    const Version other = Unwrap(client_.Open(dataset_));
    EXPECT_EQ(CountPins(), 2);
  }
  const Version copy = version_;
  Unwrap(version_.Close());
  EXPECT_EQ(CountPins(), 0);
  EXPECT_EQ(GetErrorCode(copy.Read("empty")), ErrorCode::kCancelled);
}

TEST_F(VersionTest, HandleOpensDeletedVersionOnlyWhileItsPinExists) {
  const std::string handle = version_.GetHandle();
  Unwrap(client_.DeleteVersion(dataset_, 1));
  Version reopened = Unwrap(Unwrap(Client::Connect()).OpenHandle(handle));
  Unwrap(version_.Close());
  Unwrap(client_.CollectGarbage());
  EXPECT_TRUE(ReadObject(reopened, "shard") == content_);
  Unwrap(reopened.Close());
  EXPECT_EQ(GetErrorCode(client_.OpenHandle(handle)), ErrorCode::kNotFound);
  EXPECT_EQ(GetErrorCode(client_.OpenHandle(dataset_)), ErrorCode::kInvalidArgument);
}

TEST_F(VersionTest, PlanCoversTheRangeAndEndsAtTheSource) {
  const std::vector<PlannedRange> ranges = Unwrap(version_.Plan("shard", kMiB - 1, 3));
  ASSERT_EQ(ranges.size(), 2);
  EXPECT_EQ(ranges[0].length + ranges[1].length, 3);
  EXPECT_EQ(ranges[0].hops.front().tier, "local");
  EXPECT_EQ(ranges[0].hops.back().tier, "source");
}

TEST_F(VersionTest, WarmedVersionIsReadFromTheSourceOnlyOnRequest) {
  Progress progress;
  Unwrap(version_.Warm("", [&](const Progress& update) { progress = update; }));
  EXPECT_EQ(progress.byte_count, content_.size());
  EXPECT_TRUE(ReadObject(version_, "shard") == content_);
  EXPECT_LT(client_.GetReadCounters().source_bytes, content_.size() / 2);

  const Client direct_client =
      Unwrap(Client::Connect({.connect_timeout = 60s, .bypasses_caches = true}));
  EXPECT_TRUE(ReadObject(Unwrap(direct_client.Open(dataset_)), "shard") == content_);
  EXPECT_EQ(direct_client.GetReadCounters().source_bytes, content_.size());
}

}  // namespace
}  // namespace tidepool
