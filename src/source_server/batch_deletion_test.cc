// SourceStore::DeleteBlobs, on a directory and on one and three source servers.
#include <gmock/gmock.h>

#include "source/source_identity.h"
#include "source_server/source_testing.h"

namespace tidepool {
namespace {

using Keys = std::vector<std::string>;

class BatchDeletionTest : public SourceFixture, public ::testing::WithParamInterface<int> {
 protected:
  void SetUp() override { StartSource(GetParam()); }

  Keys PutBlobs(size_t count) {
    Keys keys;
    for (size_t index = 0; index < count; ++index) {
      keys.push_back(std::format("datasets/a/{:02x}/attempt/{}", index % 64, index));
      EXPECT_TRUE(PutObject(keys.back(), "content"));
    }
    return keys;
  }

  size_t CountBlobs() {
    SourceListing listing{.prefix = "datasets/", .page_size = 10'000};
    return simulator_.Run(store_->List(listing)).value().size();
  }

  // Returns the number of keys with each outcome.
  std::map<std::string_view, size_t> DeleteBlobs(const Keys& keys) {
    std::map<std::string_view, size_t> counts;
    for (const auto& result : simulator_.Run(store_->DeleteBlobs(keys, 1)))
      ++counts[GetOutcome(result)];
    return counts;
  }

  void WriteWatermarks() {
    const SourceIdentity identity{"cluster", config_.CountEndpoints(), "epoch/000000000001-0"};
    for (size_t index = 0; index < identity.endpoint_count; ++index) {
      ASSERT_TRUE(simulator_.Run(CreateEndpointIdentity(*store_, index, identity)));
      ASSERT_TRUE(PutObject(GetEndpointKey(index, identity.stamp), ""));
    }
    store_->SetIdentity(identity);
  }

  // Makes every disk an old one at once.
  void RemoveWatermarks() {
    for (size_t index = 0; index < config_.CountEndpoints(); ++index) {
      const std::string root =
          GetParam() == 0 ? config_.directory : std::format("/shared/source-{}/tidepool", index);
      ASSERT_TRUE(storage_.file_system().Remove(
          std::format("{}/{}", root, GetEndpointKey(index, "epoch/000000000001-0"))));
    }
  }
};

INSTANTIATE_TEST_SUITE_P(ServerCount, BatchDeletionTest, ::testing::Values(0, 1, 3));

TEST_P(BatchDeletionTest, DeletesDurablyInFewRequestsDespiteMissingAndInvalidKeys) {
  WriteWatermarks();
  Keys keys = PutBlobs(2500);
  keys.back() = "datasets/a/00/attempt/missing";
  keys.insert(keys.begin() + 5, "datasets/../outside");
  const uint64_t request_count = store_->statistics().request_count.value();
  EXPECT_THAT(DeleteBlobs(keys), testing::ElementsAre(testing::Pair("invalid_argument", 1),
                                                      testing::Pair("ok", 2500)));
  EXPECT_LE(store_->statistics().request_count.value() - request_count, 8);

  store_.reset();
  servers_.clear();
  storage_.file_system().LosePower(simulator_.random());
  StartSource(GetParam());
  EXPECT_EQ(CountBlobs(), 1);
}

TEST_P(BatchDeletionTest, DeletesNothingOnAnOldDisk) {
  WriteWatermarks();
  const Keys keys = PutBlobs(100);
  RemoveWatermarks();
  EXPECT_THAT(DeleteBlobs(keys), testing::ElementsAre(testing::Pair("conflict", 100)));
  EXPECT_EQ(CountBlobs(), 100);
}

TEST_P(BatchDeletionTest, StopsWithinABatchWhenTheDiskIsReplaced) {
  WriteWatermarks();
  const Keys keys = PutBlobs(900);
  storage_.file_system().conditions().latency = 1ms;
  ScheduleAction(15ms, [&] { RemoveWatermarks(); });
  const auto counts = DeleteBlobs(keys);
  EXPECT_THAT(counts, testing::ElementsAre(testing::Pair("conflict", testing::Gt(400)),
                                           testing::Pair("ok", testing::Gt(0))));
  EXPECT_EQ(CountBlobs(), counts.begin()->second);
}

}  // namespace
}  // namespace tidepool
