// What a parent page may record about the objects of a subtree, so that a reader can count their
// samples and check their file types without loading the leaves. See docs/format.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tidepool {

// Returns the last suffix of the key's file name that is no shard number, with its dot: ".bin" for
// "a/b.bin.part1". Stored statistics depend on the result, so the rule must not change.
std::string_view GetKeyExtension(std::string_view key);

struct SizeCount {
  uint64_t size = 0;
  uint64_t object_count = 0;

  bool operator==(const SizeCount&) const = default;
};

struct ObjectStatistics {
  static constexpr size_t kMaxHistogramSize = 4096;
  static constexpr size_t kMaxExtensionCount = 4;

  std::string size_histogram;             // Encoded.
  std::vector<std::string> example_keys;  // One non-empty object for each extension.

  // Replaces `output` with the histogram, in ascending order. Returns false if it is malformed.
  [[nodiscard]] bool DecodeHistogram(std::vector<SizeCount>& output) const;
  [[nodiscard]] size_t EstimateSize() const;
};

class ObjectStatisticsBuilder {
 public:
  void AddObject(std::string_view key, uint64_t size);
  void AddSubtree(const std::optional<ObjectStatistics>& statistics);
  // Returns nullopt if a subtree had no statistics, or if the objects have too many extensions or
  // need a histogram of more than `max_histogram_size` bytes. Resets the builder.
  std::optional<ObjectStatistics> Finish(size_t max_histogram_size);

 private:
  void AddExampleKey(std::string_view key);

  std::vector<SizeCount> sizes_;
  std::vector<std::string> example_keys_;
  std::vector<std::string> extensions_;
  bool is_complete_ = true;
};

}  // namespace tidepool
