#include "client/read_ahead.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace tidepool {
namespace {

class ReadAheadTest : public testing::Test {
 protected:
  // Performs a whole read of the MiB at `index`, and returns the range to prefetch.
  ByteRange ReadMebibyte(uint64_t index, bool is_local_hit = false) {
    const ByteRange range{index * kMiB, (index + 1) * kMiB};
    const ByteRange prefetch = policy_.RecordReadStart("key", range, is_local_hit, now_);
    policy_.RecordReadEnd("key", range);
    return prefetch;
  }

  TimePoint now_;
  ReadAheadPolicy policy_{8 * kMiB};
};

TEST_F(ReadAheadTest, RandomReadsGetNone) {
  for (const uint64_t index : {0, 9, 4, 3, 7, 2}) EXPECT_TRUE(ReadMebibyte(index).empty());
}

TEST_F(ReadAheadTest, WindowDoublesOnMissesUpToTheLimit) {
  EXPECT_TRUE(ReadMebibyte(0).empty());
  EXPECT_EQ(ReadMebibyte(1), ByteRange(2 * kMiB, 3 * kMiB));
  EXPECT_EQ(ReadMebibyte(2), ByteRange(3 * kMiB, 5 * kMiB));
  EXPECT_EQ(ReadMebibyte(3), ByteRange(5 * kMiB, 8 * kMiB));
  for (uint64_t index = 4; index < 50; ++index)
    EXPECT_LE(ReadMebibyte(index).end, (index + 9) * kMiB);
}

TEST_F(ReadAheadTest, WindowStaysSmallWhileReadsHit) {
  ReadMebibyte(0);
  ReadMebibyte(1);
  for (uint64_t index = 2; index < 50; ++index) {
    EXPECT_EQ(ReadMebibyte(index, true), ByteRange((index + 1) * kMiB, (index + 2) * kMiB));
  }
}

TEST_F(ReadAheadTest, WindowOfASlowReaderStaysSmallDespiteMisses) {
  for (uint64_t index = 0; index < 50; ++index, now_ += 125ms) {
    EXPECT_LE(ReadMebibyte(index).end, (index + 3) * kMiB);
  }
}

TEST_F(ReadAheadTest, InterleavedStreamsOfOneObjectAreTrackedSeparately) {
  ReadMebibyte(0);
  ReadMebibyte(100);
  EXPECT_EQ(ReadMebibyte(1).size(), kMiB);
  EXPECT_EQ(ReadMebibyte(101).size(), kMiB);
}

TEST_F(ReadAheadTest, ReaderThatPipelinesItsReadsGetsNone) {
  for (uint64_t index = 0; index < 50; ++index) {
    EXPECT_TRUE(
        policy_.RecordReadStart("key", {index * kMiB, (index + 1) * kMiB}, false, now_).empty());
  }
}

}  // namespace
}  // namespace tidepool
