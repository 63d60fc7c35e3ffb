#include "format/range_merge.h"

#include <algorithm>
#include <utility>

namespace tidepool {
namespace {

// A range has about 32,768 extents, which amortizes its search in each of thousands of slices.
constexpr size_t kExtentsPerSample = 512;
constexpr size_t kSamplesPerRange = 64;

struct SortEntry {
  std::string_view key;
  const ManifestPage* leaf;
  uint32_t input;
  uint32_t index;

  [[nodiscard]] Extent GetExtent() const { return leaf->GetExtent(index); }

  bool operator<(const SortEntry& other) const {
    if (const int order = key.compare(other.key); order != 0) return order < 0;
    return std::pair(input, GetExtent().object_offset) <
           std::pair(other.input, other.GetExtent().object_offset);
  }
};

std::vector<SortEntry> SortExtents(std::span<const LeafSlice> slices, KeyBounds range) {
  std::vector<SortEntry> entries;
  for (const LeafSlice& slice : slices) {
    const size_t begin = std::max(slice.begin, slice.leaf->FindLowerBound(range.begin));
    for (size_t index = begin; index < slice.end; ++index) {
      const std::string_view key = slice.leaf->GetKey(index);
      if (!range.end.empty() && key >= range.end) break;
      entries.emplace_back(key, slice.leaf.get(), slice.input, index);
    }
  }
  std::ranges::stable_sort(entries, std::less());
  return entries;
}

}  // namespace

std::vector<KeyBounds> SplitIntoRanges(std::span<const LeafSlice> slices) {
  std::vector<std::string_view> samples;
  size_t skip_count = 0;
  for (const LeafSlice& slice : slices) {
    size_t index = slice.begin + skip_count;
    // A fixed stride could sample the same index of every leaf, and so nearly equal keys.
    for (; index < slice.end; index += MixBits(samples.size()) % (2 * kExtentsPerSample)) {
      samples.push_back(slice.leaf->GetKey(index));
    }
    skip_count = index - slice.end;
  }
  std::ranges::sort(samples);
  std::vector<KeyBounds> ranges(1);
  for (size_t index = kSamplesPerRange; index < samples.size(); index += kSamplesPerRange) {
    ranges.back().end = samples[index];
    ranges.push_back({.begin = samples[index]});
  }
  return ranges;
}

Result<EncodedLeaves> MergeRange(std::span<const LeafSlice> slices, KeyBounds range,
                                 const MergeRules& rules) {
  const std::vector<std::string>& writers = rules.exclusive_writers;
  LeafEncoder encoder;
  const SortEntry* winner = nullptr;  // The first entry of the current key.
  for (const SortEntry& entry : SortExtents(slices, range)) {
    if (winner == nullptr || winner->key != entry.key) winner = &entry;
    const Extent extent = entry.GetExtent();
    if (entry.input == winner->input) {
      if (!extent.is_removal || rules.keep_removals) encoder.AddExtent(entry.key, extent);
    } else if (entry.input < writers.size() &&
               !(extent.is_removal && winner->GetExtent().is_removal)) {
      return MakeError(ErrorCode::kAlreadyExists, "writers {:?} and {:?} both wrote key {:?}",
                       writers[winner->input], writers[entry.input], entry.key);
    }
  }
  return encoder.Finish();
}

}  // namespace tidepool
