#include "reader/dataset.h"

#include <algorithm>
#include <format>
#include <numeric>
#include <sstream>

#include "base/result.h"
#include "reader/sampling.h"

namespace tidepool::bench {

std::string FormatVersionLabel(const VersionLabel& label) {
  return std::format("g{}j{}s{}", label.generation, label.job_index, label.step);
}

Result<VersionLabel> ParseVersionLabel(const std::string& text) {
  VersionLabel label;
  char prefix = 0;
  std::istringstream(text) >> prefix >> label.generation >> prefix >> label.job_index >> prefix >>
      label.step;
  if (FormatVersionLabel(label) != text) {
    return MakeError(ErrorCode::kMalformedData, "'{}' is not a version label", text);
  }
  return label;
}

std::vector<uint64_t> Dataset::GetObjectGenerations(uint64_t generation) const {
  std::vector<uint64_t> generations(object_sizes.size(), changed_fraction < 1 ? 0 : generation);
  if (changed_fraction >= 1) return generations;
  const uint64_t total_bytes = std::reduce(object_sizes.begin(), object_sizes.end());
  for (uint64_t current = 1; current <= generation; ++current) {
    double remaining_bytes = changed_fraction * static_cast<double>(total_bytes);
    for (uint64_t index = 0; index < generations.size() && remaining_bytes > 0; ++index) {
      const uint64_t object = PermuteIndex(DeriveSeed(seed, current), index, generations.size());
      generations[object] = current;
      remaining_bytes -= static_cast<double>(object_sizes[object]);
    }
  }
  return generations;
}

uint64_t Dataset::GetContentSeed(uint64_t object_index, uint64_t object_generation) const {
  return DeriveSeed(seed, object_index, object_generation);
}

std::vector<ObjectRange> Dataset::SplitSlice(uint64_t slice_index, uint64_t slice_count,
                                             RangeSizes sizes, uint64_t size_seed) const {
  const uint64_t total_bytes = std::reduce(object_sizes.begin(), object_sizes.end());
  const uint64_t slice_end = total_bytes * (slice_index + 1) / slice_count;
  uint64_t position = total_bytes * slice_index / slice_count;
  uint64_t object_begin = 0;
  std::vector<ObjectRange> ranges;
  for (uint64_t object = 0; position < slice_end; object_begin += object_sizes[object++]) {
    const uint64_t end = std::min(slice_end, object_begin + object_sizes[object]);
    while (position < end) {
      const uint64_t size_kib =
          sizes.min_kib + (DeriveSeed(size_seed, position) % (sizes.max_kib - sizes.min_kib + 1));
      const uint64_t length = std::min(size_kib == 0 ? end : size_kib * 1024, end - position);
      ranges.push_back(
          {.object_index = object, .offset = position - object_begin, .length = length});
      position += length;
    }
  }
  return ranges;
}

std::string FormatObjectKey(uint64_t object_index) {
  return std::format("object-{:08}", object_index);
}

}  // namespace tidepool::bench
