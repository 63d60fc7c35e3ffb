#include "client/read/read_ahead.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "base/random.h"
#include "base/units.h"

namespace tidepool {
namespace {

class ReadAheadTest : public testing::Test {
 protected:
  // Performs a whole read of the MiB at `index`, and returns the range to prefetch.
  ByteRange ReadMebibyte(uint64_t index, bool is_local_hit = false) {
    const ByteRange range{index * kMiB, (index + 1) * kMiB};
    const ByteRange prefetch = policy_.RecordReadStart("key", range, is_local_hit, now_);
    policy_.RecordReadEnd("key", range, now_);
    return prefetch;
  }

  // Performs a read of 16 KiB that misses and takes `latency`, and returns the range to prefetch.
  ByteRange ReadHeader(uint64_t offset, Duration latency) {
    const ByteRange range{offset, offset + (16 * kKiB)};
    const ByteRange prefetch = policy_.RecordReadStart("key", range, false, now_);
    policy_.RecordReadEnd("key", range, now_ += latency);
    return prefetch;
  }

  TimePoint now_;
  ReadAheadPolicy policy_{8 * kMiB};
};

TEST_F(ReadAheadTest, RandomReadsGetNone) {
  for (const uint64_t index : {0, 9, 4, 3, 7, 2}) EXPECT_TRUE(ReadMebibyte(index).empty());
}

TEST_F(ReadAheadTest, ShuffledEpochsOverFewRangesGetAlmostNone) {
  Random random(1);
  std::array<uint64_t, 128> indexes{};
  std::ranges::iota(indexes, 0);
  uint64_t prefetched_bytes = 0;
  for (int epoch = 0; epoch < 100; ++epoch) {
    std::ranges::shuffle(indexes, random);
    for (const uint64_t index : indexes) {
      const ByteRange range{index * 8 * kMiB, (index + 1) * 8 * kMiB};
      prefetched_bytes += policy_.RecordReadStart("key", range, false, now_).size();
      policy_.RecordReadEnd("key", range, now_);
    }
  }
  EXPECT_LT(prefetched_bytes, 3 * kGiB) << "of 100 GiB read";
}

TEST_F(ReadAheadTest, WindowDoublesOnMissesUpToTheLimit) {
  for (const uint64_t index : {0, 1, 2}) EXPECT_TRUE(ReadMebibyte(index).empty());
  EXPECT_EQ(ReadMebibyte(3), ByteRange(4 * kMiB, 5 * kMiB));
  EXPECT_EQ(ReadMebibyte(4), ByteRange(5 * kMiB, 7 * kMiB));
  EXPECT_EQ(ReadMebibyte(5), ByteRange(7 * kMiB, 10 * kMiB));
  for (uint64_t index = 6; index < 50; ++index)
    EXPECT_LE(ReadMebibyte(index).end, (index + 9) * kMiB);
}

TEST_F(ReadAheadTest, WindowStaysSmallWhileReadsHit) {
  for (const uint64_t index : {0, 1, 2, 3}) ReadMebibyte(index);
  for (uint64_t index = 4; index < 50; ++index) {
    EXPECT_EQ(ReadMebibyte(index, true), ByteRange((index + 1) * kMiB, (index + 2) * kMiB));
  }
}

TEST_F(ReadAheadTest, WindowOfASlowReaderStaysSmallDespiteMisses) {
  for (uint64_t index = 0; index < 50; ++index, now_ += 125ms) {
    EXPECT_LE(ReadMebibyte(index).end, (index + 3) * kMiB);
  }
}

TEST_F(ReadAheadTest, InterleavedStreamsOfOneObjectAreTrackedSeparately) {
  for (const uint64_t index : {0, 100, 1, 101, 2, 102}) ReadMebibyte(index);
  EXPECT_EQ(ReadMebibyte(3).size(), kMiB);
  EXPECT_EQ(ReadMebibyte(103).size(), kMiB);
}

TEST_F(ReadAheadTest, SlowReadsThatSkipShortGapsGetAWindow) {
  uint64_t prefetch_end = 0;
  for (uint64_t offset = 0; offset < 4 * kMiB; offset += 100 * kKiB) {
    EXPECT_TRUE(offset < 400 * kKiB || offset < prefetch_end) << offset;
    prefetch_end = std::max(prefetch_end, ReadHeader(offset, 20ms).end);
  }
}

TEST_F(ReadAheadTest, FastReadsThatSkipGapsGetNone) {
  for (uint64_t index = 0; index < 50; ++index) {
    EXPECT_TRUE(ReadHeader(index * 100 * kKiB, index % 3 == 0 ? 200us : 5ms).empty());
  }
}

TEST_F(ReadAheadTest, SlowReadsThatSkipLongGapsGetNone) {
  for (uint64_t index = 0; index < 50; ++index) EXPECT_TRUE(ReadHeader(index * kMiB, 20ms).empty());
}

TEST_F(ReadAheadTest, SlowRandomReadsOfASmallObjectGetLittle) {
  Random random(1);
  uint64_t prefetched_bytes = 0;
  for (int count = 0; count < 10000; ++count) {
    prefetched_bytes += ReadHeader(random() % (4 * kMiB), 20ms).size();
  }
  EXPECT_LT(prefetched_bytes, 8 * kMiB) << "of 156 MiB read";
}

TEST_F(ReadAheadTest, ReaderThatPipelinesItsReadsGetsNone) {
  for (uint64_t index = 0; index < 50; ++index) {
    EXPECT_TRUE(
        policy_.RecordReadStart("key", {index * kMiB, (index + 1) * kMiB}, false, now_).empty());
  }
}

}  // namespace
}  // namespace tidepool
