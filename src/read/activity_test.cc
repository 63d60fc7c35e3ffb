#include "read/activity.h"

#include <gmock/gmock.h>

#include "base/serialization.h"
#include "read/activity_generated.h"

namespace tidepool {
namespace {

using testing::ElementsAre;

constexpr TimePoint kStart{1000s};

wire::ActivityT GetActivity(ActivityRecorder& recorder, TimePoint now) {
  const std::string bytes = recorder.Serialize(now);
  return Deserialize<wire::ActivityT>(std::as_bytes(std::span(bytes))).value();
}

TEST(ActivityRecorderTest, RatesExpireBeforeTheSlowestRead) {
  ActivityRecorder recorder;
  recorder.RecordRead(kStart + 1s, Tier::kPeer, "host-1", 800, 4ms);
  recorder.RecordRead(kStart + 6s, Tier::kSource, "host-2", 1600, 2s);
  const wire::ActivityT recent = GetActivity(recorder, kStart + 8s);
  EXPECT_THAT(recent.tier_bytes_per_second, ElementsAre(0, 0, 100, 0, 200));
  EXPECT_EQ(recent.tier_waiting_reads.back(), 0.25);

  const wire::ActivityT later = GetActivity(recorder, kStart + 50s);
  EXPECT_THAT(later.tier_bytes_per_second, testing::Each(0));
  EXPECT_EQ(later.slowest_read->server, "host-2");
  EXPECT_EQ(Duration(later.slowest_read->age_ns), 44s);
  EXPECT_EQ(GetActivity(recorder, kStart + 80s).slowest_read, nullptr);
}

TEST(ActivityRecorderTest, KeepsOnlyTheLongestStalls) {
  ActivityRecorder recorder;
  for (int index = 0; index < 1000; ++index) {
    recorder.RecordStall(kStart, std::format("host-{}", index % 500), index * 1ms);
  }
  const wire::ActivityT activity = GetActivity(recorder, kStart);
  ASSERT_EQ(activity.stalls.size(), 8U);
  EXPECT_EQ(activity.stalls.front()->server, "host-499");
  EXPECT_EQ(Duration(activity.stalls.front()->duration_ns), 999ms);
}

TEST(ActivityRecorderTest, ReportsUnfinishedSourceReads) {
  ActivityRecorder recorder;
  auto first = recorder.TrackSourceRead(kStart);
  const auto second = recorder.TrackSourceRead(kStart + 1s);
  first.reset();
  const wire::ActivityT activity = GetActivity(recorder, kStart + 100s);
  EXPECT_EQ(activity.source_queue_length, 1U);
  EXPECT_EQ(Duration(activity.source_queue_age_ns), 99s);
}

}  // namespace
}  // namespace tidepool
