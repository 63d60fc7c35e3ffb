#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <string_view>
#include <vector>

namespace tidepool {

// Compares two sets of names, whatever their order.
struct NameSetDigest {
  uint64_t name_count = 0;
  uint64_t hash_sum = 0;

  void AddName(std::string_view name);
  bool operator==(const NameSetDigest&) const = default;
};

// The collector's set of referenced blobs, as 64-bit hashes of their names in at most `capacity`
// elements. When it is full, it narrows the range of hashes that it covers, and the collector makes
// another pass for the rest. A hash collision can only retain a blob.
class MarkSet {
 public:
  // `capacity` is at least 4.
  explicit MarkSet(size_t capacity) : capacity_(capacity) {}

  void Mark(std::string_view name);
  // Must be called between the last Mark() and the first IsGarbage() of a pass.
  void FinishMarking();
  // Returns whether this pass covers `name` and did not mark it.
  [[nodiscard]] bool IsGarbage(std::string_view name) const;
  // Returns the digest of the names that this pass covers and marked.
  [[nodiscard]] NameSetDigest GetDigest() const;
  // Returns false if the passes so far have covered every hash.
  bool StartNextPass();

 private:
  static constexpr uint64_t kMaxHash = std::numeric_limits<uint64_t>::max();

  size_t capacity_;
  uint64_t min_hash_ = 0;
  uint64_t max_hash_ = kMaxHash;
  std::vector<uint64_t> hashes_;
};

}  // namespace tidepool
