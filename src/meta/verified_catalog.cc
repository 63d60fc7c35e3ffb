#include "meta/verified_catalog.h"

#include <algorithm>
#include <set>
#include <utility>

#include "meta/record_writer.h"
#include "meta/source_records.h"
#include "meta/watermark.h"

namespace tidepool {
namespace {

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

// One comparison of the records. It has its own cache, since a rollback invalidates older ones.
class RecordComparison {
 public:
  RecordComparison(Clock& clock, EpochCatalog& catalog, SourceStore& source, SourceStamps& stamps)
      : catalog_(catalog),
        source_(source),
        datasets_(clock, catalog),
        records_(catalog, datasets_, source, stamps) {}

  Task<Status> Run(const std::string& dataset) {
    // A listed pin is also missing if it was released and its tombstone was erased after the
    // listing. The next listing shows that release, so only a record that is missing twice is
    // proof.
    for (std::string previous_path;;) {
      const Result<std::string> path = co_await FindMissingRecord(dataset);
      if (!path) co_return std::unexpected(path.error());
      if (path->empty()) break;
      if (std::exchange(previous_path, *path) == *path)
        co_return co_await catalog_.MarkOutdated("it lacks " + *path);
    }
    // A rollback may have lost only the last step of an acknowledged change.
    for (const std::string& name : pending_datasets_) {
      if (Status status = co_await records_.RollForward(name); !status) co_return status;
    }
    co_return {};
  }

 private:
  // Returns the path of the first record that the catalog lacks, or an empty string.
  Task<Result<std::string>> FindMissingRecord(const std::string& dataset) {
    const auto skip_collected = [this](const RecordPath& path) -> Task<std::string> {
      if (path.kind != VersionRecord::kKind) co_return path.id;
      const Result<DatasetStatePtr> state = co_await datasets_.ReadState(path.dataset);
      co_return state ? FindUncollectedVersion(**state, path.id) : path.id;
    };
    const auto paths = co_await ListRecordPaths(source_, catalog_.epoch(), dataset, skip_collected);
    if (!paths) co_return std::unexpected(paths.error());
    Result<DatasetStatePtr> state = nullptr;
    for (const RecordPath& path : *paths) {
      if (*state == nullptr || (*state)->name != path.dataset)
        state = co_await datasets_.ReadState(path.dataset);
      if (!state) co_return std::unexpected(state.error());
      const Progress progress = GetProgress(**state, path);
      if (progress == Progress::kMissing) co_return path.Format(catalog_.epoch());
      if (progress == Progress::kPending) pending_datasets_.insert(path.dataset);
    }
    co_return "";
  }

  EpochCatalog& catalog_;
  SourceStore& source_;
  DatasetStore datasets_;
  RecordWriter records_;
  std::set<std::string> pending_datasets_;
};

}  // namespace

VerifiedCatalog::VerifiedCatalog(Clock& clock, EpochCatalog& catalog, SourceStore& source,
                                 SourceStamps& stamps)
    : clock_(clock),
      catalog_(catalog),
      source_(source),
      stamps_(stamps),
      verifications_({}, [this](const auto&, const auto& batch) -> Task<Status> {
        const auto is_verified = [&](const auto& entry) {
          return entry->request <= verified_generation_;
        };
        if (std::ranges::all_of(batch, is_verified)) co_return {};
        co_return co_await VerifyLatestGeneration();
      }) {}

Task<Result<CatalogReply>> VerifiedCatalog::Execute(CatalogTransaction transaction) {
  while (true) {
    const Generation trusted_generation = verified_generation_;
    Result<CatalogReply> reply = co_await catalog_.Execute(transaction);
    if (!reply || reply->generation <= trusted_generation) co_return reply;
    latest_generation_ = std::max(latest_generation_, reply->generation);
    if (const Status status = co_await verifications_.Submit({}, reply->generation); !status) {
      // Always retryable for the caller, because the transaction has been applied.
      co_return MakeError(ErrorCode::kUnavailable,
                          "cannot verify the catalog against the source: {}",
                          status.error().message);
    }
    // A read is repeated, because the verification may have completed an acknowledged change.
    if (!transaction.puts.empty() || !transaction.deletes.empty()) co_return reply;
  }
}

Task<Status> VerifiedCatalog::CompareWithSource(std::string dataset) {
  Watermark watermark(catalog_, catalog_, source_);
  RecordComparison records(clock_, catalog_, source_, stamps_);
  Status status = co_await catalog_.VerifyEpoch();
  if (status) status = co_await watermark.Verify();
  if (status) status = co_await records.Run(dataset);
  co_return status;
}

Task<Status> VerifiedCatalog::VerifyLatestGeneration() {
  const Generation generation = latest_generation_;
  const Status status = co_await CompareWithSource({});
  if (status) verified_generation_ = generation;
  co_return status;
}

}  // namespace tidepool
