#include <gmock/gmock.h>

#include "base/units.h"
#include "snapshot_fixture.h"

namespace tidepool::simulation {
namespace {

using SnapshotOwnUploadTest = SnapshotFixture;

TEST_F(SnapshotOwnUploadTest, LaterSnapshotsDoNotOverwriteThePartThatANodeHasRefused) {
  constexpr uint64_t kPartSize = 2 * kMiB;
  ASSERT_NO_FATAL_FAILURE(StartJob(/*idle_host_count=*/1, kPartSize));
  cluster.cache_nodes.front()->Kill();
  simulator.RunFor(10s);
  for (Program* source : cluster.sources) source->SetPaused(true);
  // Returns the staging memory of the first rank, which saves through another host's node.
  const auto submit_step = [&](uint64_t step) {
    std::vector<Buffer> buffers;
    for (uint32_t rank = 0; rank < kRankCount; ++rank) {
      const ObjectLayout layout = ComputeObjectLayout({{std::to_string(rank), kPartSize}}).value();
      const auto memory =
          simulator.Run(members[rank]->BeginSave({.step = step, .is_durable = step == 1}, layout));
      buffers.push_back(memory.value().value().Slice(0, kPartSize));
      std::ranges::fill(buffers.back().span(), static_cast<std::byte>(step));
    }
    for (const auto& member : members) member->SubmitSave(step);
    return buffers.front();
  };

  SimLink& link = cluster.cache_nodes.front()->host().machine().link();
  const uint64_t initial_byte_count = link.sent_bytes;
  const Buffer durable_part = submit_step(1);
  while (link.sent_bytes < initial_byte_count + kMiB) simulator.RunFor(100us);
  link.corruption_probability = 1;
  simulator.RunFor(500us);
  link.corruption_probability = 0;
  simulator.RunFor(1s);
  ASSERT_THAT(members.front()->GetStatus()->skip_reason, testing::HasSubstr("damaged on its way"));

  for (uint64_t step = 2; step <= 4; ++step) {
    submit_step(step);
    simulator.RunFor(1s);
    EXPECT_EQ(members.front()->GetStatus()->snapshot_step, step);
    EXPECT_EQ(std::ranges::count(durable_part.span(), std::byte{1}), kPartSize);
  }
  for (Program* source : cluster.sources) source->SetPaused(false);
  EXPECT_EQ(simulator.Run(members.front()->WaitForVersion()), 1);
}

}  // namespace
}  // namespace tidepool::simulation
