#include "client/manifest/sample_index.h"

#include <gmock/gmock.h>

#include <array>
#include <format>
#include <map>
#include <ranges>

#include "client/manifest/sample_indexing.h"
#include "format/manifest_builder.h"
#include "format/manifest_testing.h"

namespace tidepool {
namespace {

using Kind = SampleLayout::Kind;
using ObjectSizes = std::map<std::string, uint64_t>;

constexpr uint32_t kExtentSize = 1000;

std::vector<SampleLayout> MakeLayouts(uint64_t header_size, uint64_t window_size, uint64_t stride) {
  std::vector<SampleLayout> layouts;
  for (const Kind kind :
       {Kind::kWindows, Kind::kAllObjects, Kind::kShortObjects, Kind::kInvalidObjects}) {
    layouts.emplace_back(kind, header_size, window_size, stride, 2);
  }
  return layouts;
}

// Appends each sample of the object, without the formula under test.
void AppendSamples(const SampleLayout& layout, const std::string& key, uint64_t size,
                   std::vector<SampleRange>& samples) {
  const uint64_t min_size = layout.header_size + layout.window_size;
  if (layout.kind == Kind::kWindows) {
    for (uint64_t shift = 0; shift + min_size <= size; shift += layout.stride)
      samples.emplace_back(key, layout.header_size + shift, layout.window_size);
  } else if (layout.kind == Kind::kAllObjects ||
             (layout.kind == Kind::kShortObjects && size > 0 && size < min_size) ||
             (layout.kind == Kind::kInvalidObjects &&
              (size < layout.header_size || (size - layout.header_size) % 2 == 1))) {
    samples.emplace_back(key, 0, size);
  }
}

std::vector<SampleRange> JoinSamples(std::span<const SampleRange> samples) {
  std::vector<SampleRange> ranges;
  for (const SampleRange& sample : samples) {
    if (ranges.empty() || ranges.back().key != sample.key) ranges.push_back(sample);
    ranges.back().length = sample.offset + sample.length - ranges.back().offset;
  }
  return ranges;
}

class SampleIndexTest : public testing::Test, public MemoryBlobStore {
 protected:
  // `edit_leaf` may change what the parent records about a leaf.
  ManifestPagePtr WriteManifest(const ObjectSizes& objects,
                                const std::function<void(ChildPage&)>& edit_leaf = {}) {
    const Segment segment{.blob = {.key = "data"}, .length = kExtentSize, .checksums = {0}};
    LeafEncoder encoder;
    for (const auto& [key, size] : objects) {
      for (uint64_t offset = 0; offset == 0 || offset < size; offset += kExtentSize) {
        const auto length = static_cast<uint32_t>(std::min<uint64_t>(size - offset, kExtentSize));
        encoder.AddExtent(key, {.object_size = size,
                                .object_offset = offset,
                                .length = length,
                                .segment = length == 0 ? nullptr : &segment});
      }
    }
    EncodedLeaves leaves = encoder.Finish();
    if (edit_leaf) std::ranges::for_each(leaves.leaves, edit_leaf);
    ManifestBuilder builder(uploader);
    builder.AddEncodedLeaves(std::move(leaves));
    const ManifestRoot root = builder.Finish();
    EXPECT_TRUE(simulator.Run(uploader.Flush()));
    return ManifestPage::ParseRoot(root).value();
  }

  // Long keys make the tree three levels high. Directories differ in how their sizes vary.
  ObjectSizes GenerateObjects() {
    ObjectSizes objects;
    for (uint64_t index = 0; index < 4000; ++index) {
      const uint64_t value = simulator.random()();
      const std::array<uint64_t, 4> sizes = {600, value % 700, value % 50 == 0 ? 0U : 600U,
                                             value % 200 == 0 ? 150'000U : 2 * (value % 3)};
      objects[std::format("{}/{:0300}.bin", index / 1000, index)] = sizes.at(index / 1000);
    }
    return objects;
  }

  Result<std::vector<SampleRange>> LocateSpan(const SampleIndex& index, const ManifestPagePtr& root,
                                              SampleSpan span) {
    std::vector<SampleRange> ranges;
    SampleLookup lookup(index, root, span);
    return simulator.Run(lookup.Finish(loader, ranges)).transform([&] { return ranges; });
  }

  void ExpectSamples(const SampleIndex& index, const ManifestPagePtr& root,
                     const std::vector<SampleRange>& samples) {
    ASSERT_EQ(index.sample_count, samples.size());
    if (samples.empty()) return;
    EXPECT_EQ(LocateSpan(index, root, {0, samples.size()}).value(), JoinSamples(samples));
    for (int iteration = 0; iteration < 20; ++iteration) {
      const uint64_t begin = simulator.random()() % samples.size();
      const uint64_t count = std::min(1 + (simulator.random()() % 9), samples.size() - begin);
      ASSERT_EQ(LocateSpan(index, root, {begin, begin + count}).value(),
                JoinSamples(std::span(samples).subspan(begin, count)));
    }
  }

  void ExpectPrefixSamples(const ObjectSizes& objects, const ManifestPagePtr& root,
                           const std::string& prefix, const std::vector<SampleLayout>& layouts) {
    const IndexedSelection selection =
        simulator.Run(IndexPrefix(loader, root, prefix, layouts)).value();
    ManifestTotals totals;
    for (const auto& [key, size] : objects) {
      if (key.starts_with(prefix)) totals.AddExtent(key, {.object_size = size});
    }
    EXPECT_EQ(selection.totals.object_count, totals.object_count);
    EXPECT_EQ(selection.totals.content_hash, totals.content_hash);
    for (const SampleIndex& index : selection.indexes) {
      std::vector<SampleRange> samples;
      for (const auto& [key, size] : objects) {
        if (key.starts_with(prefix)) AppendSamples(index.layout, key, size, samples);
      }
      ExpectSamples(index, root, samples);
    }
  }
};

TEST_F(SampleIndexTest, PrefixMatchesModelWithAllSomeOrNoStatistics) {
  const ObjectSizes objects = GenerateObjects();
  for (const uint64_t kept_percent : {100, 90, 0}) {
    const ManifestPagePtr root = WriteManifest(objects, [&](ChildPage& leaf) {
      if (simulator.random()() % 100 >= kept_percent) leaf.statistics.reset();
    });
    ASSERT_GE(root->summary().height, 2);
    for (const std::string prefix : {"", "0/", "1", "3/", "2/1", "4"}) {
      SCOPED_TRACE(std::format("prefix {:?}, {}% statistics", prefix, kept_percent));
      ExpectPrefixSamples(objects, root, prefix, MakeLayouts(4, 200, 150));
    }
    ExpectPrefixSamples(objects, root, "1/", {SampleLayout()});
  }
}

TEST_F(SampleIndexTest, UnevenLeavesShareRunsInLargeVersion) {
  ObjectSizes objects = GenerateObjects();
  const ManifestPagePtr root = WriteManifest(objects, [&](ChildPage& leaf) {
    if (simulator.random()() % 20 == 0) leaf.statistics.reset();
  });
  const std::vector<SampleLayout> layouts = MakeLayouts(0, 100, 100);
  const SampleIndex by_leaf =
      simulator.Run(IndexPrefix(loader, root, "", layouts)).value().indexes.front();
  const IndexedSelection by_parent =
      simulator.Run(IndexPrefix(loader, root, "", layouts, /*max_leaf_run_object_count=*/0))
          .value();
  EXPECT_LT(by_parent.indexes.front().runs.size(), by_leaf.runs.size());
  for (const SampleIndex& index : by_parent.indexes) {
    std::vector<SampleRange> samples;
    for (const auto& [key, size] : objects) AppendSamples(index.layout, key, size, samples);
    ExpectSamples(index, root, samples);
  }
}

TEST_F(SampleIndexTest, KeysMatchModelInTheirOrder) {
  const ObjectSizes objects = GenerateObjects();
  const ManifestPagePtr root = WriteManifest(objects);
  std::vector<std::string> keys(std::from_range, std::views::keys(objects));
  std::ranges::reverse(std::span(keys).subspan(500, 3000));
  keys.erase(keys.begin() + 700, keys.begin() + 3300);
  for (const SampleIndex& index :
       simulator.Run(IndexKeys(loader, root, keys, MakeLayouts(0, 200, 200))).value().indexes) {
    std::vector<SampleRange> samples;
    for (const std::string& key : keys) AppendSamples(index.layout, key, objects.at(key), samples);
    ExpectSamples(index, root, samples);
  }
  EXPECT_EQ(GetErrorCode(simulator.Run(IndexKeys(loader, root, {"1/"}, {}))), ErrorCode::kNotFound);
}

TEST_F(SampleIndexTest, StatisticsReplaceLeavesAndNameEachExtension) {
  ObjectSizes objects;
  for (int index = 0; index < 8000; ++index) objects[std::format("{:0300}.bin", index)] = 600;
  const std::string odd_key = std::format("{:0300}.json", 5000);
  objects[odd_key] = 600;
  objects[std::format("{:0300}.empty", 3000)] = 0;
  const ManifestPagePtr root = WriteManifest(objects);
  read_count = 0;
  const IndexedSelection selection =
      simulator.Run(IndexPrefix(loader, root, "", MakeLayouts(0, 100, 100))).value();
  EXPECT_EQ(read_count, root->children().size());
  EXPECT_LE(selection.indexes.front().runs.size(), 3);
  EXPECT_THAT(selection.example_keys, testing::ElementsAre(objects.begin()->first, odd_key));
}

TEST_F(SampleIndexTest, WrongHistogramIsRefused) {
  const ManifestPagePtr root = WriteManifest(GenerateObjects(), [](ChildPage& leaf) {
    ObjectStatisticsBuilder builder;
    for (uint64_t index = 0; index < leaf.summary.totals.object_count; ++index)
      builder.AddObject("a", 800);
    leaf.statistics = builder.Finish(ObjectStatistics::kMaxHistogramSize);
  });
  const SampleIndex index = simulator.Run(IndexPrefix(loader, root, "", MakeLayouts(0, 100, 100)))
                                .value()
                                .indexes.front();
  EXPECT_EQ(GetErrorCode(LocateSpan(index, root, {0, 1})), ErrorCode::kMalformedData);
}

}  // namespace
}  // namespace tidepool
