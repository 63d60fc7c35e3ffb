#include "meta/epoch/catalog_verifier.h"

#include <algorithm>
#include <set>
#include <utility>

namespace tidepool {
namespace {

constexpr Duration kRollForwardTimeout = 2s;

// How far the catalog has applied the change that a record in the source describes.
enum class Progress : uint8_t { kMissing, kPending, kFinal };

Progress RequireFinal(bool is_final) { return is_final ? Progress::kFinal : Progress::kMissing; }

// A record is written to the source only once the catalog has the state before its stage.
template <typename Record>
Progress GetRecordProgress(const Record& record, int stage) {
  if (record.IsPending() && std::to_underlying(record.state) + 1 == stage)
    return Progress::kPending;
  return RequireFinal(std::to_underlying(record.state) >= stage);
}

Progress GetProgress(const DatasetState& state, const RecordPath& path) {
  if (path.kind == VersionRecord::kKind) {
    const auto* version = state.FindRecord<VersionRecord>(path.id);
    if (version != nullptr) return GetRecordProgress(*version, path.stage);
    return RequireFinal(path.id <= FormatSequenceNumber(state.head.last_version));
  }
  if (path.kind == NamedPinRecord::kKind) {
    const auto* pin = state.FindRecord<NamedPinRecord>(path.id);
    if (pin != nullptr) return GetRecordProgress(*pin, path.stage);
    return RequireFinal(path.stage == std::to_underlying(NamedPinState::kReleased));
  }
  if (path.kind == DraftRecord::kKind) {
    const auto* draft = state.FindRecord<DraftRecord>(path.id);
    return RequireFinal(draft == nullptr || draft->state >= DraftState::kAborted);
  }
  const RetentionRecord& retention = state.head.retention;
  if (retention.is_pending && path.id == retention.GetId()) return Progress::kPending;
  return RequireFinal(path.id <= retention.GetId());
}

// Returns the first version from `id` on of which the catalog could lack a record. Records are
// permanent, so most are those of collected versions.
std::string FindUncollectedVersion(const DatasetState& state, const std::string& id) {
  for (const VersionRecord& version : state.GetRecords<VersionRecord>()) {
    if (!version.IsTombstone() && version.GetId() >= id) return version.GetId();
  }
  return FormatSequenceNumber(state.head.last_version + 1);
}

template <typename Batch>
Generation GetHighestRequest(const Batch& batch) {
  return std::ranges::max(batch |
                          std::views::transform([](const auto& entry) { return entry->request; }));
}

}  // namespace

CatalogVerifier::CatalogVerifier(Clock& clock, EpochCatalog& catalog, DatasetCache& cache,
                                 SourceStore& source, SourceWatermarks& watermarks)
    : clock_(clock),
      catalog_(catalog),
      cache_(cache),
      source_(source),
      unverified_datasets_(clock, catalog, cache),
      records_(catalog, unverified_datasets_, source, watermarks),
      epoch_verifications_({},
                           [this](const auto&, const auto& batch) { return VerifyEpoch(batch); }),
      verifications_({}, std::bind_front(&CatalogVerifier::VerifyBatch, this)) {}

Generation CatalogVerifier::GetVerifiedGeneration(const std::string& dataset) const {
  const auto entry = dataset_generations_.find(dataset);
  return std::max(catalog_generation_, entry == dataset_generations_.end() ? 0 : entry->second);
}

Task<Status> CatalogVerifier::Verify(std::string dataset, Generation generation) {
  if (generation <= GetVerifiedGeneration(dataset)) co_return {};
  const Status status = co_await verifications_.Submit(std::move(dataset), generation);
  if (status) co_return {};
  // Always retryable for the caller, whose transaction has been applied.
  co_return MakeError(ErrorCode::kUnavailable, "cannot verify the catalog against the source: {}",
                      status.error().message);
}

Task<Status> CatalogVerifier::VerifyBatch(const std::string& dataset,
                                          const GenerationBatcher::Batch& batch) {
  if (GetHighestRequest(batch) <= GetVerifiedGeneration(dataset)) co_return {};
  const Generation generation = catalog_.latest_generation();
  Status status;
  if (epoch_generation_ < generation) status = co_await epoch_verifications_.Submit({}, generation);
  if (status) status = co_await (dataset.empty() ? CompareAllDatasets() : CompareDataset(dataset));
  if (!status) co_return status;
  if (dataset.empty()) {
    catalog_generation_ = generation;
    std::erase_if(dataset_generations_,
                  [&](const auto& entry) { return entry.second <= generation; });
  } else {
    dataset_generations_[dataset] = generation;
  }
  co_return {};
}

Task<Status> CatalogVerifier::VerifyEpoch(const GenerationBatcher::Batch& batch) {
  if (GetHighestRequest(batch) <= epoch_generation_) co_return {};
  const Generation generation = catalog_.latest_generation();
  const Status status = co_await catalog_.VerifyEpoch();
  if (status) epoch_generation_ = generation;
  co_return status;
}

Task<Result<std::vector<RecordPath>>> CatalogVerifier::ListRecords(std::string dataset) {
  const auto skip_collected = [this](const RecordPath& path) -> Task<std::string> {
    if (path.kind != VersionRecord::kKind) co_return path.id;
    const Result<DatasetStatePtr> state = co_await unverified_datasets_.ReadState(path.dataset);
    co_return state ? FindUncollectedVersion(**state, path.id) : path.id;
  };
  return ListRecordPaths(source_, catalog_.epoch(), std::move(dataset), skip_collected);
}

Task<Status> CatalogVerifier::CompareDataset(std::string dataset) {
  // A listed pin is also missing if it was released and its tombstone was erased after the listing,
  // and any record is missing from a stale read. Only a record that is missing twice is proof.
  for (std::string previous_path;;) {
    const Result<std::vector<RecordPath>> paths = co_await ListRecords(dataset);
    if (!paths) co_return std::unexpected(paths.error());
    const Result<DatasetStatePtr> state = co_await unverified_datasets_.ReadState(dataset);
    if (!state) co_return std::unexpected(state.error());
    const auto get_progress = std::bind_front(GetProgress, std::cref(**state));
    const auto missing = std::ranges::find(*paths, Progress::kMissing, get_progress);
    if (missing == paths->end()) {
      // A rollback may have lost only the last step of an acknowledged change.
      if (!std::ranges::contains(*paths, Progress::kPending, get_progress)) co_return {};
      if (co_await WithTimeout(clock_, kRollForwardTimeout, records_.RollForward(dataset)))
        co_return {};
      // A watermark needs every endpoint, and opens must not.
      co_return co_await records_.FinalizeListedChanges(dataset, *paths);
    }
    const std::string path = missing->Format(catalog_.epoch());
    if (std::exchange(previous_path, path) == path)
      co_return co_await catalog_.MarkOutdated("it lacks " + path);
    if (Status status = co_await catalog_.ExcludeStaleReads(); !status) co_return status;
  }
}

Task<Status> CatalogVerifier::CompareAllDatasets() {
  const Result<std::vector<RecordPath>> paths = co_await ListRecords({});
  if (!paths) co_return std::unexpected(paths.error());
  const auto states = co_await cache_.ReadAllStates();
  if (!states) co_return std::unexpected(states.error());
  std::set<std::string> suspects;
  for (const RecordPath& path : *paths) {
    const auto state = std::ranges::lower_bound(*states, path.dataset, {}, &DatasetState::name);
    if (state == states->end() || (*state)->name != path.dataset ||
        GetProgress(**state, path) != Progress::kFinal) {
      suspects.insert(path.dataset);
    }
  }
  for (const std::string& dataset : suspects) {
    if (Status status = co_await CompareDataset(dataset); !status) co_return status;
  }
  co_return {};
}

}  // namespace tidepool
