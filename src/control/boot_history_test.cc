#include "control/boot_history.h"

#include <gtest/gtest.h>

#include "control/protocol.h"

namespace tidepool {
namespace {

class BootHistoryTest : public testing::Test {
 protected:
  BootHistoryTest() {
    history.ImportHistory(BootHistory("host", "machine", "earlier").ExportHistory());
  }

  // Returns whether one of `reply_count` consecutive heartbeat replies ends the earlier boot.
  bool RecordReplies(int reply_count, bool is_name_shared = false) {
    bool has_ended = false;
    for (int index = 0; index < reply_count; ++index) {
      time += interval;
      has_ended |= history.RecordHeartbeatReply(time, is_name_shared, interval);
    }
    return has_ended;
  }

  BootHistory history{"host", "machine", "current"};
  TimePoint time;
  Duration interval = kHeartbeatInterval;
};

TEST_F(BootHistoryTest, ConfirmationScalesWithTheHeartbeatInterval) {
  interval = kMaxHeartbeatInterval;
  EXPECT_FALSE(RecordReplies(10));
  EXPECT_TRUE(RecordReplies(1));
}

TEST_F(BootHistoryTest, EarlierBootEndsAfterTenHeartbeatIntervals) {
  EXPECT_FALSE(RecordReplies(10));
  EXPECT_TRUE(RecordReplies(1));
  EXPECT_FALSE(RecordReplies(20));
}

TEST_F(BootHistoryTest, GapBetweenRepliesRestartsTheConfirmation) {
  EXPECT_FALSE(RecordReplies(9));
  time += 1min;
  EXPECT_FALSE(RecordReplies(10));
  EXPECT_TRUE(RecordReplies(1));
}

TEST_F(BootHistoryTest, SharedNameRestartsTheConfirmation) {
  EXPECT_FALSE(RecordReplies(9));
  EXPECT_FALSE(RecordReplies(3, /*is_name_shared=*/true));
  EXPECT_FALSE(RecordReplies(9));
  EXPECT_TRUE(RecordReplies(1));
}

}  // namespace
}  // namespace tidepool
