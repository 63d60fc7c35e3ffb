#include "meta/record_verification.h"

#include <utility>

#include "meta/source_records.h"

namespace tidepool {
namespace {

// A record is written to the source only once the catalog has the state before its stage.
template <typename Record>
bool HasReachedStage(const Record& record, int stage) {
  return std::to_underlying(record.state) + (record.IsPending() ? 1 : 0) >= stage;
}

bool IsInCatalog(const DatasetState& state, const RecordPath& path) {
  if (path.kind == VersionRecord::kKind) {
    const auto* version = state.FindRecord<VersionRecord>(path.id);
    return version != nullptr ? HasReachedStage(*version, path.stage)
                              : path.id <= FormatSequenceNumber(state.head.last_version);
  }
  if (path.kind == NamedPinRecord::kKind) {
    const auto* pin = state.FindRecord<NamedPinRecord>(path.id);
    return pin != nullptr ? HasReachedStage(*pin, path.stage)
                          : path.stage == std::to_underlying(NamedPinState::kReleased);
  }
  return path.id <= state.head.retention.GetId();
}

// Returns the path of the first record that the catalog lacks, or an empty string.
Task<Result<std::string>> FindMissingRecord(ServiceContext& context, const std::string& dataset) {
  const auto paths = co_await ListRecordPaths(context.source, context.catalog.epoch(), dataset);
  if (!paths) co_return std::unexpected(paths.error());
  Result<DatasetStatePtr> state = nullptr;
  for (const RecordPath& path : *paths) {
    if (*state == nullptr || (*state)->name != path.dataset)
      state = co_await context.datasets.ReadState(path.dataset);
    if (!state) co_return std::unexpected(state.error());
    if (!IsInCatalog(**state, path)) co_return path.Format(context.catalog.epoch());
  }
  co_return "";
}

}  // namespace

Task<Status> VerifyRecords(ServiceContext& context, std::string dataset) {
  if (Status status = co_await context.catalog.VerifySource(); !status) co_return status;
  // A listed pin is also missing if it was released and its tombstone was erased after the listing.
  // The next listing shows that release, so only a record that is missing twice is proof.
  for (std::string previous_path;;) {
    const Result<std::string> path = co_await FindMissingRecord(context, dataset);
    if (!path) co_return std::unexpected(path.error());
    if (path->empty()) co_return {};
    if (std::exchange(previous_path, *path) == *path)
      co_return co_await context.catalog.MarkOutdated("it lacks " + *path);
  }
}

}  // namespace tidepool
