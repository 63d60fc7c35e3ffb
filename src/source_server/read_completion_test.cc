#include <gtest/gtest.h>

#include "base/units.h"
#include "source_server/source_testing.h"

namespace tidepool {
namespace {

using ReadCompletionTest = SourceFixture;

// The read engine cancels a read once it has every byte. The concurrency limit and the congestion
// window would never recover if that preceded the read's success.
TEST_F(ReadCompletionTest, AReadSucceedsBeforeItsLastProgressCanCancelIt) {
  StartSource(1, {});
  const Buffer buffer = Buffer::Allocate(128 * kKiB);
  ASSERT_TRUE(PutObject("object", GenerateContent(buffer.size())));
  Event filled;
  const auto record_progress = [&](size_t size) {
    if (size == buffer.size()) filled.Set();
  };
  const auto cancel_when_filled = [&]() -> Task<Status> {
    co_await filled.Wait();
    co_return MakeError(ErrorCode::kUnavailable, "the read was cancelled");
  };
  const Status status = simulator_.Run(
      WhenAny(store_->Read({.key = "object"}, 0, buffer, {.on_progress = record_progress}),
              cancel_when_filled()));
  EXPECT_EQ(GetOutcome(status), "ok");
}

}  // namespace
}  // namespace tidepool
