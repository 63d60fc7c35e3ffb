#include "read/routing/relay_tree.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tidepool {
namespace {

Chunk MakeChunkAt(uint64_t index) { return {.offset = index * kChunkSize, .key = {0, index}}; }

TEST(RelayTreeTest, DepthDecreasesTowardsOneRoot) {
  for (size_t host_count = 1; host_count < 200; ++host_count) {
    const Chunk chunk = MakeChunkAt(host_count / 2);
    size_t root_count = 0;
    for (size_t host = 0; host < host_count; ++host) {
      const auto parents = GetBinaryTreeParents(chunk, host, host_count);
      if (parents.empty()) ++root_count;
      for (const TreeParent& parent : parents) {
        ASSERT_LT(parent.host_index, host_count);
        for (const TreeParent& next : GetBinaryTreeParents(chunk, parent.host_index, host_count)) {
          ASSERT_LT(next.depth, parent.depth);
        }
      }
    }
    ASSERT_EQ(root_count, 1);
  }
}

TEST(RelayTreeTest, NoHostUploadsMoreThanItDownloads) {
  for (size_t host_count = 1; host_count < 200; ++host_count) {
    std::vector<int> upload_counts(host_count);
    for (size_t edge = 0; edge < 2 * host_count; ++edge) {
      const auto parents = GetBinaryTreeParents(MakeChunkAt(edge % 2), edge / 2, host_count);
      if (!parents.empty()) ++upload_counts[parents.front().host_index];
    }
    ASSERT_LE(std::ranges::max(upload_counts), 2);
  }
}

TEST(RelayTreeTest, MostEdgesStayInsideARack) {
  constexpr size_t kHostCount = 1000;
  constexpr size_t kRackSize = 40;
  size_t cross_rack_count = 0;
  for (size_t edge = 0; edge < 2 * kHostCount; ++edge) {
    const auto parents = GetBinaryTreeParents(MakeChunkAt(edge % 2), edge / 2, kHostCount);
    if (!parents.empty() && parents.front().host_index / kRackSize != edge / 2 / kRackSize) {
      ++cross_rack_count;
    }
  }
  EXPECT_LT(cross_rack_count, 2 * kHostCount / 10);
}

}  // namespace
}  // namespace tidepool
