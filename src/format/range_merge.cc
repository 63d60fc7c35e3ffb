#include "format/range_merge.h"

#include <algorithm>
#include <bit>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstring>
#include <deque>
#include <numeric>
#include <ranges>
#include <tuple>
#include <utility>

namespace tidepool {
namespace {

constexpr size_t kExtentsPerSample = 512;
constexpr size_t kSamplesPerRange = 32;
constexpr size_t kMaxScannedKeyCount = 16;
// Below either limit, a segment table saves too little for the page read that it adds.
constexpr size_t kMinInterleavedSliceCount = 32;
constexpr size_t kMinExtentsPerSegment = 4;

struct Entry {
  std::string_view key;
  size_t input;
  Extent extent;

  [[nodiscard]] auto GetSortKey() const { return std::tie(key, input, extent.object_offset); }
};

// An entry with the first 8 bytes in which the range's keys differ, which decide most comparisons.
struct SortItem {
  uint64_t key_bytes = 0;
  const Entry* entry = nullptr;

  bool operator<(const SortItem& other) const {
    return key_bytes != other.key_bytes ? key_bytes < other.key_bytes
                                        : entry->GetSortKey() < other.entry->GetSortKey();
  }
};

// Returns the ascending first keys of all ranges but the first.
std::vector<std::string_view> ChooseBoundaries(const LeafSlices& slices) {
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
  return samples | std::views::drop(kSamplesPerRange) | std::views::stride(kSamplesPerRange) |
         std::ranges::to<std::vector>();
}

// Returns the number of slices that overlap the middle of the longest one.
size_t CountInterleavedSlices(const LeafSlices& slices) {
  const LeafSlice& longest = *std::ranges::max_element(slices, {}, &LeafSlice::size);
  const std::string_view key = longest.leaf->GetKey(std::midpoint(longest.begin, longest.end));
  return std::ranges::count_if(slices, [&](const LeafSlice& slice) {
    return slice.GetFirstKey() <= key && key <= slice.leaf->GetKey(slice.end - 1);
  });
}

// Each slice may be a few extents of another leaf, which take three dependent loads to reach.
void PrefetchSlices(std::span<const LeafSlice> upcoming) {
  constexpr size_t kDistance = 2;
  if (upcoming.size() <= 3 * kDistance) return;
  __builtin_prefetch(upcoming[3 * kDistance].leaf.get());
  __builtin_prefetch(&upcoming[3 * kDistance].leaf->summary());
  const LeafSlice& later = upcoming[2 * kDistance];
  for (size_t index = later.begin; index < std::min(later.end, later.begin + kMaxScannedKeyCount);
       ++index) {
    later.leaf->PrefetchExtent(index);
  }
  const LeafSlice& next = upcoming[kDistance];
  __builtin_prefetch(next.GetFirstKey().data());
  __builtin_prefetch(next.leaf->GetKey(next.end - 1).data());
}

std::deque<Entry> CollectEntries(const LeafSlices& slices, const SegmentTableEntries& linked) {
  std::deque<Entry> entries;
  for (std::span upcoming(slices); !upcoming.empty(); upcoming = upcoming.subspan(1)) {
    PrefetchSlices(upcoming);
    const auto& [leaf, input, begin, end] = upcoming.front();
    for (size_t index = begin; index < end; ++index) {
      Extent extent = leaf->GetExtent(index);
      if (const auto found = linked.find(extent.segment); found != linked.end()) {
        extent.link = {.table = found->second.table.get(), .index = found->second.index};
        extent.segment = nullptr;
      }
      entries.emplace_back(leaf->GetKey(index), input, extent);
    }
  }
  return entries;
}

std::vector<SortItem> SortEntries(const std::deque<Entry>& entries) {
  std::string_view common_prefix = entries.empty() ? "" : entries.front().key;
  for (const Entry& entry : entries) {
    while (!entry.key.starts_with(common_prefix)) common_prefix.remove_suffix(1);
  }
  std::vector<SortItem> items;
  items.reserve(entries.size());
  for (const Entry& entry : entries) {
    uint64_t key_bytes = 0;
    const std::string_view suffix = entry.key.substr(common_prefix.size(), sizeof(key_bytes));
    std::memcpy(&key_bytes, suffix.data(), suffix.size());
    items.emplace_back(std::byteswap(key_bytes), &entry);
  }
  std::ranges::sort(items, std::less());
  return items;
}

// Consecutive entries may come from thousands of leaves, so each pointer leads to a cache miss.
void PrefetchEntries(std::span<const SortItem> upcoming) {
  constexpr size_t kDistance = 8;
  if (upcoming.size() <= 3 * kDistance) return;
  __builtin_prefetch(upcoming[3 * kDistance].entry);
  __builtin_prefetch(&upcoming[3 * kDistance].entry->extent.segment_offset);
  __builtin_prefetch(&upcoming[3 * kDistance].entry->extent.is_removal);
  const Entry& entry = *upcoming[2 * kDistance].entry;
  __builtin_prefetch(entry.key.data());
  if (const Segment* segment = entry.extent.segment) {
    __builtin_prefetch(segment);
    __builtin_prefetch(&segment->blob.version);
    __builtin_prefetch(&segment->checksum_table);
    __builtin_prefetch(reinterpret_cast<const char*>(segment + 1) - 1);
  }
  if (const Segment* segment = upcoming[kDistance].entry->extent.segment) {
    __builtin_prefetch(segment->blob.key.data());
    __builtin_prefetch(segment->blob.key.data() + segment->blob.key.size());
    __builtin_prefetch(segment->checksums.data());
  }
}

}  // namespace

LeafSlice LeafSlice::TakeBelow(std::string_view key) {
  LeafSlice taken = *this;
  // Most splits take a few adjacent keys, for which a binary search has more cache misses.
  const size_t scan_end = std::min(end, begin + kMaxScannedKeyCount);
  while (begin < scan_end && GetFirstKey() < key) ++begin;
  if (begin == scan_end) begin = std::min(end, leaf->FindLowerBound(key));
  taken.end = begin;
  return taken;
}

std::vector<const Segment*> FindRepeatedSegments(const LeafSlices& slices) {
  if (slices.empty() || CountInterleavedSlices(slices) < kMinInterleavedSliceCount) return {};
  std::vector<std::pair<std::string_view, const Segment*>> first_uses;
  boost::unordered_flat_set<const Segment*> found = {nullptr};
  for (const auto& [leaf, input, begin, end] : slices) {
    if (leaf->extent_count() < kMinExtentsPerSegment * leaf->segments().size()) continue;
    for (size_t index = begin; index < end; ++index) {
      const Segment* segment = leaf->GetExtent(index).segment;
      if (found.insert(segment).second) first_uses.emplace_back(leaf->GetKey(index), segment);
    }
  }
  std::ranges::stable_sort(first_uses, {}, [](const auto& use) { return use.first; });
  return first_uses | std::views::values | std::ranges::to<std::vector>();
}

std::vector<LeafSlices> SplitIntoRanges(const LeafSlices& slices) {
  const std::vector<std::string_view> boundaries = ChooseBoundaries(slices);
  std::vector<LeafSlices> ranges(boundaries.size() + 1);
  for (LeafSlice rest : slices) {
    while (!rest.empty()) {
      const auto boundary = std::ranges::upper_bound(boundaries, rest.GetFirstKey());
      ranges[boundary - boundaries.begin()].push_back(
          boundary == boundaries.end() ? std::exchange(rest, {}) : rest.TakeBelow(*boundary));
    }
  }
  return ranges;
}

Result<EncodedLeaves> MergeRange(const LeafSlices& slices, const MergeRules& rules,
                                 const LeafFormat& format) {
  const std::vector<std::string>& writers = rules.exclusive_writers;
  const std::deque<Entry> entries = CollectEntries(slices, format.linked_segments);
  const std::vector<SortItem> items = SortEntries(entries);
  LeafEncoder encoder(format.compression);
  const Entry* winner = nullptr;  // The first entry of the current key.
  for (size_t index = 0; index < items.size(); ++index) {
    PrefetchEntries(std::span(items).subspan(index));
    const Entry* entry = items[index].entry;
    const auto& [key, input, extent] = *entry;
    if (winner == nullptr || winner->key != key) winner = entry;
    if (input == winner->input) {
      if (!extent.is_removal || rules.keep_removals) encoder.AddExtent(key, extent);
    } else if (input < writers.size() && !(extent.is_removal && winner->extent.is_removal)) {
      return MakeError(ErrorCode::kAlreadyExists, "writers {:?} and {:?} both wrote key {:?}",
                       writers[winner->input], writers[input], key);
    }
  }
  return encoder.Finish();
}

}  // namespace tidepool
