#include "format/range_merge.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <deque>
#include <ranges>
#include <tuple>
#include <utility>

namespace tidepool {
namespace {

constexpr size_t kExtentsPerSample = 512;
constexpr size_t kSamplesPerRange = 32;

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

std::deque<Entry> CollectEntries(const LeafSlices& slices) {
  std::deque<Entry> entries;
  for (const auto& [leaf, input, begin, end] : slices) {
    for (size_t index = begin; index < end; ++index) {
      entries.emplace_back(leaf->GetKey(index), input, leaf->GetExtent(index));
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
  constexpr size_t kDistance = 4;
  if (upcoming.size() <= 3 * kDistance) return;
  __builtin_prefetch(upcoming[3 * kDistance].entry);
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
  taken.end = begin = std::min(end, leaf->FindLowerBound(key));
  return taken;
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

Result<EncodedLeaves> MergeRange(const LeafSlices& slices, const MergeRules& rules) {
  const std::vector<std::string>& writers = rules.exclusive_writers;
  const std::deque<Entry> entries = CollectEntries(slices);
  const std::vector<SortItem> items = SortEntries(entries);
  LeafEncoder encoder;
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
