// Which versions a dataset's retention keeps.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "meta/records/dataset_state.h"
#include "tidepool/catalog.h"

namespace tidepool {

// Applies a retention of N to versions, from the newest to the oldest. It keeps the newest N, and
// the newest N complete ones. Nothing marks the end of a save that is written file by file, so it
// also keeps each such version, and the one that it changed, until N complete versions follow.
class RetentionCounter {
 public:
  explicit RetentionCounter(uint64_t retain_count) : retain_count_(retain_count) {}

  // Returns whether the next version is retained.
  bool AddVersion(const VersionRecord& version);

  [[nodiscard]] uint64_t complete_count() const { return complete_count_; }
  // Counts the versions so far that are retained only until complete versions follow.
  [[nodiscard]] uint64_t held_count() const { return held_count_; }

 private:
  uint64_t retain_count_;
  uint64_t version_count_ = 0;
  uint64_t complete_count_ = 0;
  uint64_t held_count_ = 0;
  bool is_successor_file_by_file_ = false;
};

// Returns the datasets whose retention waits for a complete version, those that hold the most
// versions first. It reads only the records of the datasets that have a retention.
RetentionBacklog FindRetentionBacklog(const std::map<std::string, DatasetStatePtr>& states);

}  // namespace tidepool
