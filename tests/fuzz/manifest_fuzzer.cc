// Parses a manifest page and follows everything that a reader takes from it.
#include <cassert>

#include "format/leaf_encoder.h"
#include "format/manifest_testing.h"
#include "format/page_compression.h"
#include "fuzz_target.h"

namespace tidepool {

std::vector<std::string> MakeSeedInputs() {
  MemoryBlobStore store;
  MemoryBlobStore::Changes changes = {
      {"empty", ""}, {"large", GenerateContent(3 << 20, 1)}, {"removed", {}}, {"small", "text"}};
  const ManifestRoot leaf = store.WriteFragment(changes);
  for (int index = 0; index < 3000; ++index) changes.emplace_back(std::to_string(index), "x");
  const PageReference table = store.uploader.AddPage(AsBytes(leaf));
  LeafEncoder linked;
  linked.AddExtent("linked", {.object_size = 4, .length = 4, .link = {.table = &table}});
  return {leaf, store.WriteFragment(changes), linked.Finish().bytes,
          std::string(AsString(CompressPage(AsBytes(leaf)).span()))};
}

namespace {

void CheckPage(const ManifestPage& page) {
  for (const ChildPage& child : page.children()) {
    assert(page.FindChild(child.summary.first()) == &child);
    std::ignore = child.reference.ToChunk({});
  }
  for (size_t index = 0; index < page.extent_count(); ++index) {
    const auto extent = page.GetExtent(index);
    assert(page.FindExtent({page.GetKey(index), extent.object_offset}));
    if (extent.length == 0) continue;
    assert(extent.object_offset < extent.object_size);
    assert(extent.length <= extent.object_size - extent.object_offset);
    const auto segment =
        extent.link.table != nullptr ? page.GetLinkedSegment(extent) : extent.segment;
    assert(!segment || uint64_t{extent.segment_offset} + extent.length <= (*segment)->length);
  }
  for (const Segment& segment : page.segments()) {
    const std::string table_block(kBlockSize, 'x');
    for (uint32_t position = 0; position < segment.length; position += kChunkSize) {
      std::ignore = segment.MakeChunkAt(position, AsBytes(table_block), {});
    }
    std::ignore = segment.MakeChunkAt(segment.length - 1, AsBytes(table_block), {});
  }
}

}  // namespace

void RunInput(MutableByteView input) {
  const Buffer bytes = Buffer::Copy(input);
  if (bytes.empty()) return;
  const auto page = ManifestPage::ParseRoot(AsString(input));
  if (page) CheckPage(**page);
  for (const std::string_view key : {"", "1500", "large", "linked", "z"}) {
    const auto excerpt = ManifestPage::ParseExcerpt(bytes, {key, 0});
    assert(excerpt || !page);
    if (excerpt) CheckPage(**excerpt);
    assert(!page || (*page)->FindExtent({key, 0}).has_value() ==
                        (*excerpt)->FindExtent({key, 0}).has_value());
  }
  if (const auto excerpt = ManifestPage::ParseSegmentExcerpt(bytes, 1)) CheckPage(**excerpt);
}

}  // namespace tidepool
