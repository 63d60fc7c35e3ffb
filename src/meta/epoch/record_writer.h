#pragma once

#include <string>
#include <variant>

#include "meta/epoch/epoch_catalog.h"
#include "meta/epoch/source_watermarks.h"
#include "meta/records/dataset_store.h"
#include "meta/records/source_records.h"

namespace tidepool {

// Starts as many of the deletions that the retention requires as fit in `transaction`. None becomes
// final before a pending commit.
void ApplyRetention(DatasetTransaction& transaction, bool counts_pending_commits);

// Rolls pending changes forward (see records.h): writes their records to the source, and then makes
// them final in the catalog. Any metadata node may do this for any change, any number of times.
class RecordWriter {
 public:
  RecordWriter(EpochCatalog& catalog, DatasetStore& datasets, SourceStore& source,
               SourceWatermarks& watermarks);

  // Completes every change of `dataset` that was pending at the call, and applies its retention.
  // Errors are retryable, because the changes stay pending.
  Task<Status> RollForward(std::string dataset) { return batcher_.Submit(std::move(dataset), {}); }

  // Makes the pending changes final whose records are among the listed `paths`. It needs only the
  // control endpoint, and leaves the watermark to the next RollForward. Like that, it marks the
  // catalog as outdated if a record is from another request.
  Task<Status> FinalizeListedChanges(std::string dataset, std::vector<RecordPath> paths);

  // Each writes a record in its present state.
  Task<Status> WriteVersion(std::string dataset, VersionRecord version);
  // With `uses_reserve`, the record may take the last space of a full source. It does not wait for
  // space, because the record may exist, and collection may have to free that space.
  Task<Status> WriteDraft(std::string dataset, DraftRecord draft, bool uses_reserve = false);

 private:
  struct Changes;

  Task<Status> CompleteAllChanges(const std::string& dataset);
  void FinalizeChanges(DatasetTransaction& transaction, const Changes& changes) const;
  Task<Status> CheckStoredChanges(const std::string& dataset, const Changes& changes);
  Task<Status> WriteChanges(const std::string& dataset, const Changes& changes);

  EpochCatalog& catalog_;
  DatasetStore& datasets_;
  SourceStore& source_;
  SourceWatermarks& watermarks_;
  Batcher<std::monostate, void> batcher_;
};

}  // namespace tidepool
