#include "mount/sequential_read_detector.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

namespace tidepool {
namespace {

constexpr uint64_t kRequestSize = 128 * kKiB;

// Misses at `offset`, and advances it to the next byte that is not loaded.
std::optional<FileRange> MissAndAdvance(SequentialReadDetector& detector, uint64_t file_id,
                                        uint64_t& offset) {
  const auto window = detector.RecordMiss(file_id, {offset, kRequestSize});
  offset += kRequestSize;
  if (window) {
    EXPECT_EQ(window->offset, offset);
    offset += window->length;
  }
  return window;
}

TEST(SequentialReadDetectorTest, InterleavedStreamsGrowTheirWindowsUpToTheLimit) {
  SequentialReadDetector detector;
  std::array<uint64_t, 3> offsets = {0, 0, kGiB};
  for (int step = 0; step < 12; ++step) {
    const uint64_t stream_length = offsets[0] + kRequestSize;
    const uint64_t expected_size =
        stream_length < SequentialReadDetector::kMinStreamLength
            ? 0
            : std::min(stream_length, SequentialReadDetector::kMaxWindowSize);
    for (size_t index = 0; index < offsets.size(); ++index) {
      const auto window = MissAndAdvance(detector, index % 2, offsets[index]);
      EXPECT_EQ(window.value_or(FileRange()).length, expected_size);
    }
  }
  EXPECT_GT(offsets[0], 3 * SequentialReadDetector::kMaxWindowSize);
}

TEST(SequentialReadDetectorTest, MissInsideTheWindowKeepsTheStream) {
  SequentialReadDetector detector;
  uint64_t offset = 0;
  while (offset < 8 * kMiB) MissAndAdvance(detector, 1, offset);
  EXPECT_FALSE(detector.RecordMiss(1, {offset - kMiB, kRequestSize}));
  EXPECT_TRUE(MissAndAdvance(detector, 1, offset));
}

TEST(SequentialReadDetectorTest, RandomMissesLoadAlmostNothing) {
  SequentialReadDetector detector;
  std::mt19937_64 random(1);
  constexpr uint64_t kMissCount = 4000;
  uint64_t loaded_size = 0;
  for (uint64_t index = 0; index < kMissCount; ++index) {
    const auto window = detector.RecordMiss(1, {random() % kGiB, kRequestSize});
    loaded_size += window.value_or(FileRange()).length;
  }
  EXPECT_LT(loaded_size, kMissCount * kRequestSize / 100);
}

}  // namespace
}  // namespace tidepool
