// Decides which records a new epoch starts with.
//
// Each record comes from the latest epoch that has it. An earlier epoch's deletion, release or
// retention setting may have been refused, or superseded by a restore, so an earlier epoch only
// adds: it never removes a version or a pin. What is uncertain is kept, by a pin "recovered-ID" or
// by a retention of all versions.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "meta/epoch/epoch_directory.h"
#include "meta/records/dataset_cache.h"
#include "meta/records/record_verification.h"

namespace tidepool {

// An uncollected version, an active pin or a retention that only an earlier epoch has.
struct AddedRecord {
  std::string key;  // In the source.
  // Without an index entry, it may be of a change that a recovery has interrupted.
  bool is_indexed = false;
};

struct MergedRecords {
  // A later stage counts too.
  [[nodiscard]] bool Contains(const RecordPath& path) const;

  std::map<RecordId, DatasetRecord> records;
  std::set<RecordId> reset_retentions;      // They have become `--keep all`.
  std::optional<AddedRecord> added_record;  // Any one, but an indexed one if that exists.
};

RecordPath GetPathOfRecord(const std::string& dataset, const DatasetRecord& record);

// Reads each record once, however often it merges.
class EpochMerger {
 public:
  explicit EpochMerger(SourceStore& source) : source_(source) {}

  // `directories` are the latest epoch's and any earlier ones, in that order. `catalog` is that of
  // the first, or null. A record that the index names and no directory has counts as lost.
  Task<Result<MergedRecords>> Merge(std::span<const EpochDirectory> directories,
                                    const EpochRecord& new_epoch, const DatasetCache* catalog);

 private:
  SourceStore& source_;
  std::map<std::string, VerifiedRecord> records_by_key_;
};

// Returns a record that `recover --accept-loss` would add to `epoch`.
Task<Result<std::optional<AddedRecord>>> FindUnmergedRecord(SourceStore& source,
                                                            const EpochRecord& epoch);

}  // namespace tidepool
