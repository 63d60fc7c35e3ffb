#include "control/batcher.h"

#include <gmock/gmock.h>

#include "sim/simulator.h"

namespace tidepool {
namespace {

using testing::ElementsAre;

TEST(BatcherTest, LaterRequestsFormTheNextBatchesWithoutCancelledOnes) {
  Simulator simulator;
  std::vector<std::vector<int>> batches;
  Batcher<int, int> batcher({.max_weight = 2},
                            [&](const std::string&, const auto& batch) -> Task<Status> {
                              batches.emplace_back();
                              for (const auto& entry : batch)
                                entry->reply = -batches.back().emplace_back(entry->request);
                              co_await simulator.clock().Sleep(1s);
                              co_return {};
                            });
  std::vector<int> replies;
  TaskGroup callers;
  for (int request = 1; request <= 5; ++request) {
    callers.Spawn([&, request]() -> Task<> {
      const Duration timeout = request == 3 ? 100ms : 10s;
      const Result<int> reply =
          co_await WithTimeout(simulator.clock(), timeout, batcher.Submit("key", request));
      replies.push_back(reply.value_or(0));
    });
    simulator.RunFor(1ms);
  }
  simulator.Run(callers.Join());
  EXPECT_THAT(batches, ElementsAre(ElementsAre(1), ElementsAre(2, 4), ElementsAre(5)));
  EXPECT_THAT(replies, ElementsAre(0, -1, -2, -4, -5));
}

}  // namespace
}  // namespace tidepool
