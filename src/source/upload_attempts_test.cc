#include "source/upload_attempts.h"

#include <gtest/gtest.h>

#include "sim/simulator.h"
#include "source/shared_progress.h"

namespace tidepool {
namespace {

struct CountingProgress final : SharedProgress {
  void RecordProgress() override { ++record_count; }
  Task<TimePoint> FindProgressAfter(TimePoint time) override { co_return time; }

  int record_count = 0;
};

TEST(UploadAttemptsTest, ResentBytesAreNoProgress) {
  Simulator simulator;
  const SourceConfig config;
  CountingProgress progress;
  UploadAttempts attempts(simulator.clock(), config, /*size=*/1000, &progress);
  const auto run_failing_attempt = [&](uint64_t sent_size) {
    const auto attempt = [&](SourcePutOptions options) -> Task<Status> {
      co_await simulator.clock().Sleep(2s);
      options.on_sent(sent_size);
      co_return MakeError(ErrorCode::kUnavailable, "the connection was reset");
    };
    EXPECT_FALSE(simulator.Run(attempts.RunAttempt({}, attempt)));
  };
  for (const uint64_t sent_size : {500, 500, 100, 500}) run_failing_attempt(sent_size);
  EXPECT_EQ(progress.record_count, 1);
  run_failing_attempt(501);
  EXPECT_EQ(progress.record_count, 2);
}

}  // namespace
}  // namespace tidepool
