// The record index names each acknowledged record a second time, in another directory, so that a
// recovery without a catalog can distinguish a partial copy of the source from an earlier state.
// Its objects are empty, and each is written after the objects that it implies:
//
//   control/index/NUMBER-EPOCH_ID/DATASET+KIND+ID.STAGE  implies that record, or a later stage
//   control/index/NUMBER-EPOCH_ID/complete               implies the epoch record
//   control/epochs/0-indexed-CLUSTER_ID-NUMBER           implies "complete"
#pragma once

#include <span>
#include <string>
#include <vector>

#include "meta/dataset_cache.h"
#include "meta/source_records.h"

namespace tidepool {

// The records at `paths` must be durable.
Task<Status> AddIndexEntries(SourceStore& source, const EpochRecord& epoch,
                             std::span<const RecordPath> paths);

// The same, but a full source is no error: the index must not prevent the deletions that empty it.
Task<Status> IndexUnlessFull(SourceStore& source, const EpochRecord& epoch,
                             std::span<const RecordPath> paths);

Task<Result<bool>> IsEpochIndexed(SourceStore& source, const EpochRecord& epoch);

// Indexes the records that a recovery or an earlier release has written, and rewrites those without
// a checksum. `cache` must have read all datasets of `epoch`. An interrupted call can be repeated.
Task<Status> IndexEpoch(SourceStore& source, const EpochRecord& epoch, const DatasetCache& cache);

// Returns the indexed records. It fails with kConflict if the source lacks the index of `epoch`, or
// the record of the next epoch.
Task<Result<std::vector<RecordPath>>> ReadRecordIndex(SourceStore& source,
                                                      const EpochRecord& epoch);

// Returns the entries of `epoch`, whether or not its index is complete.
Task<Result<std::vector<RecordPath>>> ListIndexEntries(SourceStore& source,
                                                       const EpochRecord& epoch);

// Returns the entries of every epoch with `epoch_number`, whether or not its index is complete.
Task<Result<std::vector<RecordPath>>> ListIndexedPaths(SourceStore& source, uint64_t epoch_number);

// Returns the ids of the epochs with `epoch_number` whose index is complete.
Task<Result<std::vector<std::string>>> ListIndexedEpochIds(SourceStore& source,
                                                           uint64_t epoch_number);

// Returns the "complete" entries whose epoch number belongs to another epoch. An incremental backup
// has those if it continued after a restore of an earlier epoch.
Task<Result<std::vector<std::string>>> ListForeignCompletions(SourceStore& source);

// Fails with kConflict if there is such an entry, because the highest epoch may be an abandoned
// one.
Task<Status> CheckSourceHasOneHistory(SourceStore& source);

// Returns the kConflict with which a recovery refuses a source that lacks `key`.
std::unexpected<Error> MakeIncompleteSourceError(const std::string& key);

}  // namespace tidepool
