// The record index names each acknowledged record a second time, in another directory, so that a
// recovery without a catalog can distinguish a partial copy of the source from an earlier state.
// Its objects are empty, and each is written after the objects that it implies:
//
//   control/index/NUMBER-EPOCH_ID/DATASET+KIND+ID.STAGE  implies that record, or a later stage
//   control/index/NUMBER-EPOCH_ID/complete               implies the epoch record
//   control/epochs/0-indexed-CLUSTER_ID-NUMBER           implies "complete"
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "meta/epoch/epoch_catalog.h"
#include "meta/records/dataset_cache.h"
#include "meta/records/source_records.h"

namespace tidepool {

// The records at `paths` must have been durable before a successful VerifyEpochIsCurrent(). An
// entry therefore proves that the next recovery had to copy its record. For `needs_identity`, see
// SourcePutOptions.
Task<Status> AddIndexEntries(SourceStore& source, const EpochRecord& epoch,
                             std::span<const RecordPath> paths, bool needs_identity = true);

// The same, but a full source is no error: the index must not prevent the deletions that empty it.
Task<Status> IndexUnlessFull(SourceStore& source, const EpochRecord& epoch,
                             std::span<const RecordPath> paths);

Task<Result<bool>> IsEpochIndexed(SourceStore& source, const EpochRecord& epoch);

// Indexes the records that a recovery or an earlier release has written, and rewrites those without
// a checksum. `cache` must have read all datasets. An interrupted call can be repeated.
Task<Status> IndexEpoch(SourceStore& source, EpochCatalog& catalog, const DatasetCache& cache);

std::string GetIndexCompletionPath(const EpochRecord& epoch);

// Calls `visit` with the number and id of each index object's epoch, and with the record that it
// names. "complete" names none.
Task<Status> ForEachIndexObject(
    SourceStore& source,
    std::function<void(const EpochRecord&, const std::optional<RecordPath>&)> visit);

// Returns the kConflict with which a recovery refuses a source that lacks `key`.
std::unexpected<Error> MakeIncompleteSourceError(const std::string& key);

}  // namespace tidepool
