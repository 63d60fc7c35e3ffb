#include "read/routing/redirector.h"

#include <gtest/gtest.h>

#include <map>

namespace tidepool {
namespace {

class RedirectorTest : public testing::Test {
 protected:
  // Host i asks at i times `interval`. Returns the relay of each host that is redirected.
  std::map<int, int> RouteRequests(int host_count, BlockRange blocks, Duration interval) {
    std::map<int, int> relay_by_host;
    FetchRequest request{.chunk = std::make_shared<Chunk>()};
    request.fields.blocks = ToBlockMask(blocks);
    request.fields.accepts_redirect = true;
    for (int index = 0; index < host_count; ++index) {
      request.fields.relay_name = std::to_string(index);
      if (const auto reply = redirector_.RouteRequest(request, 4096, TimePoint(index * interval))) {
        relay_by_host[index] = std::stoi(reply->relays.at(0)->name);
      }
    }
    return relay_by_host;
  }

  Random random_{1};
  Redirector redirector_{random_};
};

TEST_F(RedirectorTest, RedirectsABurstOfSmallRequests) {
  EXPECT_EQ(RouteRequests(100, {0, 2}, 1ms).size(), 100 - 16);
}

TEST_F(RedirectorTest, OwnerServesASteadyRateOfSmallRequests) {
  EXPECT_TRUE(RouteRequests(500, {0, 2}, 20ms).empty());
}

TEST_F(RedirectorTest, RedirectsOnlyToRecentRequesters) {
  const std::map<int, int> relay_by_host = RouteRequests(300, {0, kBlocksPerChunk}, 100ms);
  EXPECT_GT(relay_by_host.size(), 250);
  for (const auto& [host, relay] : relay_by_host) EXPECT_LT((host - relay) * 100ms, 2500ms);
}

}  // namespace
}  // namespace tidepool
