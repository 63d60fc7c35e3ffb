#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "tidepool/error.h"

namespace tidepool::bench {

// A byte range of one object.
struct ObjectRange {
  uint64_t object_index = 0;
  uint64_t offset = 0;
  uint64_t length = 0;

  auto operator<=>(const ObjectRange&) const = default;
};

// Identifies a published version independently of the system's own version numbers.
struct VersionLabel {
  uint64_t generation = 0;  // Determines the content. Set-up publishes generation 0.
  uint64_t job_index = 0;   // The job that published it.
  uint64_t step = 0;        // The step at which that job resumes from it.

  bool operator==(const VersionLabel&) const = default;
};

std::string FormatVersionLabel(const VersionLabel& label);
Result<VersionLabel> ParseVersionLabel(const std::string& text);

// The inclusive bounds of uniformly distributed read sizes. Zero selects whole objects.
struct RangeSizes {
  uint64_t min_kib = 0;
  uint64_t max_kib = 0;
};

struct Dataset {
  std::string name;
  uint64_t seed = 0;
  std::vector<uint64_t> object_sizes;
  bool is_checkpoint = false;
  double changed_fraction = 1;  // The share of the bytes that each generation rewrites.

  // Returns, for each object, the last generation up to `generation` that rewrote it.
  [[nodiscard]] std::vector<uint64_t> GetObjectGenerations(uint64_t generation) const;

  [[nodiscard]] uint64_t GetContentSeed(uint64_t object_index, uint64_t object_generation) const;

  // Divides the concatenated objects into `slice_count` slices, and returns consecutive ranges that
  // cover slice `slice_index`. Their sizes are drawn from `size_seed`.
  [[nodiscard]] std::vector<ObjectRange> SplitSlice(uint64_t slice_index, uint64_t slice_count,
                                                    RangeSizes sizes, uint64_t size_seed) const;
};

std::string FormatObjectKey(uint64_t object_index);

}  // namespace tidepool::bench
