// Checks of the source's records against their paths and against the catalog.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "meta/records/dataset_state.h"
#include "meta/records/source_records.h"

namespace tidepool {

// The kinds of record that a recovery restores.
using DatasetRecord = std::variant<VersionRecord, NamedPinRecord, RetentionRecord>;

struct VerifiedRecord {
  DatasetRecord record;
  bool has_checksum = false;
  bool is_reset = false;  // It is a retention that has become `--keep all`.
};

// Returns the path of the last stage of each DatasetRecord.
Task<Result<std::vector<RecordPath>>> ListRecoveredPaths(SourceStore& source,
                                                         const EpochRecord& epoch);

// Fails with kMalformedData if the record is damaged. Damage to a record without a checksum may be
// undetectable, so the copy in `state` replaces it, and without one a retention keeps all versions.
// `state` is of the catalog of `epoch`, or null.
Task<Result<VerifiedRecord>> ReadVerifiedRecord(SourceStore& source, const EpochRecord& epoch,
                                                const RecordPath& path, DatasetStatePtr state);
Task<Status> WriteDatasetRecord(SourceStore& source, std::string path, const DatasetRecord& record);

// Compares the catalog that a recovery replaces with the source.
struct CatalogComparison {
  Catalog& catalog;
  const std::vector<DatasetStatePtr>& states;  // Read before the source's records were listed.
  SourceStore& source;
  const EpochRecord& epoch;  // The source's.
  bool is_same_epoch;        // Whether `catalog` is that of `epoch`.
  // Returns whether the source has that record or a later stage of it.
  std::function<bool(const RecordPath&)> has_record;

  // Returns a record of `states` that the source lacks although it has a later object. An earlier
  // state of the source, such as a complete backup, has no such record.
  [[nodiscard]] Task<Result<std::optional<RecordPath>>> FindMissingRecord() const;
  // Returns every acknowledged record of `states` that the source lacks.
  [[nodiscard]] std::vector<RecordPath> ListMissingRecords() const;

 private:
  [[nodiscard]] Task<Result<std::optional<RecordPath>>> FindMissingVersion(
      const DatasetState& state) const;
  // Returns a named pin that the source lacks although it has the deletion of its version.
  [[nodiscard]] std::optional<RecordPath> FindMissingPin(const DatasetState& state) const;
};

}  // namespace tidepool
