// Which versions a dataset's retention keeps.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "meta/records/dataset_state.h"
#include "tidepool/catalog.h"

namespace tidepool {

// Applies a retention of N to versions, from the newest to the oldest. It keeps the newest N, and
// the newest N complete ones. Nothing marks the end of a save that is written file by file, so it
// also keeps each such version, and the one that it changed, until N complete versions follow.
//
// A checkpoint is complete, but may inherit the files of an unfinished save. Until a whole version
// follows, the versions around the first and the last overwrite of each file therefore stay too.
class RetentionCounter {
 public:
  // `state` must outlive the counter. Its deleted records count as evidence of what they changed.
  RetentionCounter(const DatasetState& state, uint64_t retain_count);

  // Returns whether the next version is retained.
  bool AddVersion(const VersionRecord& version);

  [[nodiscard]] uint64_t complete_count() const { return complete_count_; }
  // Counts the versions so far that are retained only until complete versions follow.
  [[nodiscard]] uint64_t held_count() const { return held_count_; }

 private:
  bool CountVersion(const VersionRecord& version);
  bool IsAroundOverwrite(const VersionRecord& version);

  const DatasetState& state_;
  uint64_t retain_count_;
  uint64_t version_count_ = 0;
  uint64_t complete_count_ = 0;
  uint64_t held_count_ = 0;
  bool has_whole_successor_ = false;
  uint64_t marked_number_ = 0;             // The parent of the last retained mark.
  std::vector<uint64_t> changed_numbers_;  // Sorted.
  // The end of each range of version numbers by its beginning. It is computed on demand.
  std::optional<std::map<uint64_t, uint64_t>> overwrite_ranges_;
};

// Returns `hash`, which starts as 0, after the partial commit of the draft `draft_name` has removed
// `key` or replaced its content. Equal results identify repetitions of one change. Removals share
// one result, or a job that rotates its files would keep every checkpoint.
uint64_t AddReplacedKey(uint64_t hash, std::string_view draft_name, std::string_view key,
                        bool is_removal);

// Returns the ids of the deleted versions whose records still protect a visible one.
std::set<std::string> FindProtectingRecords(const DatasetState& state);

// Returns the datasets whose retention waits for a complete version, those that hold the most
// versions first. It reads only the records of the datasets that have a retention.
RetentionBacklog FindRetentionBacklog(const std::map<std::string, DatasetStatePtr>& states);

}  // namespace tidepool
