#include "meta/gc/attempt_listing.h"

#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

class BlobLayoutTest : public ClusterTest {
 protected:
  // Writes a fragment whose blobs have no shard, as earlier releases named them.
  ManifestRoot WriteUnshardedFragment(const DraftInfo& draft) {
    const BlobSink store_blob = MakeBlobSink(*source);
    const Buffer content = Buffer::FromString("content");
    const std::string name =
        std::format("datasets/{}/{}/0123456789abcdef-0", kDataset, draft.attempt);
    Require(store_blob({.name = name, .buffers = {content}}));
    BlobUploader uploader(store_blob, "unused/");
    FragmentWriter writer(uploader);
    writer.AddStoredObject({.key = draft.name,
                            .size = content.size(),
                            .segments = {std::make_shared<const Segment>(
                                Segment{.blob = {.key = name},
                                        .length = static_cast<uint32_t>(content.size()),
                                        .checksums = {ComputeChecksum(content.span())}})}});
    return Require(writer.Finish(MakePageLoader(*source)));
  }
};

TEST_F(BlobLayoutTest, ListsOneAttemptOfALargeDataset) {
  std::map<std::string, std::vector<std::string>> names;
  for (const auto& [digit, count] : {std::pair('0', 1500), {'2', 5}, {'3', 3000}}) {
    const std::string attempt(32, digit);
    const std::string prefix = GenerateBlobPrefix(kDataset, attempt, simulator.random());
    names[attempt].push_back(prefix + "unsharded");
    for (int index = 0; index < count; ++index) {
      names[attempt].push_back(FormatBlobName(prefix, index));
    }
    for (const std::string& name : names[attempt]) Require(source->Put(name, {}, {}));
  }
  for (auto& [attempt, expected] : names) {
    std::vector<std::string> listed;
    Require(ForEachAttemptPage(*source, kDataset, attempt,
                               [&](std::vector<SourceObject> page) -> Task<Status> {
                                 for (const SourceObject& blob : page) listed.push_back(blob.key);
                                 co_return {};
                               }));
    std::ranges::sort(expected);
    EXPECT_EQ(listed, expected);
  }
  const auto get_directory = [](const std::string& name) {
    return name.substr(0, name.rfind('/'));
  };
  const std::set directories(std::from_range,
                             names.rbegin()->second | std::views::transform(get_directory));
  EXPECT_EQ(directories.size(), 65);
}

TEST_F(BlobLayoutTest, CollectsUnshardedBlobsOnlyOnceNothingHoldsThem) {
  const DraftInfo draft = Require(second.BeginDraft({.dataset = kDataset, .name = "old"}));
  Require(second.FinishWriter(kDataset, draft.attempt, "main", WriteUnshardedFragment(draft)));
  EXPECT_EQ(Collect().blob_count, 0);
  Require(second.Commit(kDataset, draft.attempt, {"main"}));
  Publish("new", 1);
  Delete(1);
  Collect();
  EXPECT_TRUE(IsReadable(2));
  Delete(2);
  Collect();
  EXPECT_THAT(ListBlobs(), testing::IsEmpty());
}

}  // namespace
}  // namespace tidepool
