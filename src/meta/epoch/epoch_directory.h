// What the source holds of each epoch: its epoch record, its records and its index. An incomplete
// backup may lack any part, and one that continued after a restore also has the abandoned epochs.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "meta/catalog/catalog.h"
#include "meta/records/source_records.h"

namespace tidepool {

using RecordId = std::array<std::string, 3>;  // The dataset, kind and id of a RecordPath.

// The last stage of each record.
class RecordStages {
 public:
  void Add(const RecordPath& path);
  // A later stage counts too.
  [[nodiscard]] bool Contains(const RecordPath& path) const;
  [[nodiscard]] std::vector<RecordPath> ListPaths() const;

 private:
  std::map<RecordId, int> stages_;
};

struct EpochDirectory {
  // Without an epoch record it has only the id, and the number if the index names that.
  EpochRecord epoch;
  bool has_epoch_record = false;
  bool is_indexed = false;  // Its index is complete.
  // Its number is not below one that two epochs share, so a later epoch may not descend from it.
  bool is_branch = false;
  RecordStages entries;  // Of its index.
  RecordStages records;  // Without those of drafts.
};

// Returns the epochs that an epoch record or the index names, latest first, without `records`.
Task<Result<std::vector<EpochDirectory>>> ListEpochs(SourceStore& source);
// Also lists the records, and appends the directories whose epoch number is unknown. `current` is
// first, whatever its number.
Task<Result<std::vector<EpochDirectory>>> ListEpochDirectories(SourceStore& source,
                                                               const EpochRecord& current);

// Writes the record of the latest epoch again if only the index names it, so that the next epoch is
// above all others.
Task<Status> RestoreLatestEpochRecord(Catalog& catalog, SourceStore& source);

// Follows a recovery that has merged `directories`, or has known which of them is current. After a
// failure, the next recovery sees the branches again.
Task<> EraseBranchMarks(SourceStore& source, const std::vector<EpochDirectory>& directories);

}  // namespace tidepool
