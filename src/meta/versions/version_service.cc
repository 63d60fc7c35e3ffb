#include "meta/versions/version_service.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/base64.h"
#include "control/protocol.h"
#include "meta/records/number_range.h"
#include "meta/records/retention.h"
#include "meta/records/snapshot_lineage.h"
#include "meta/records/source_records.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

// One transaction starts only some of a setting's deletions.
bool HasUnstartedDeletions(const DatasetState& state) {
  RetentionCounter counter(state, state.head.retention.retain_count);
  const auto is_expired = [&](const VersionRecord& version) {
    return version.state == VersionState::kLive && !counter.AddVersion(version);
  };
  return state.IsApplyingRetention() && state.FindLastRecord<VersionRecord>(is_expired) != nullptr;
}

wire::VersionListT ListOpenDrafts(const DatasetState& state, const CatalogEntry& job_entry) {
  wire::VersionListT list{.unpublished_attempt = FindUnpublishedAttempt(state, job_entry.value)};
  // A job's successor waits for an upload until its version is visible.
  const auto* committing = state.FindLastRecord<VersionRecord>([](const VersionRecord& version) {
    return version.state == VersionState::kCommitting && ParseUploadToken(version.token);
  });
  for (const DraftRecord& draft : state.GetRecords<DraftRecord>()) {
    if (draft.state != DraftState::kOpen &&
        draft.attempt != (committing == nullptr ? "" : committing->attempt))
      continue;
    list.open_drafts.push_back({.attempt = draft.attempt,
                                .name = draft.name,
                                .is_checkpoint = draft.is_checkpoint,
                                .has_base = draft.base_version != 0 || draft.is_base_latest,
                                .created_at_ms = draft.created_at_ms});
  }
  return list;
}

// Refuses the request of a job that a later checkpoint or attempt has replaced.
Status CheckJobIsCurrent(const DatasetTransaction& transaction, uint64_t job_version) {
  if (job_version == 0) return {};
  const DatasetState& state = transaction.state();
  const auto* later = state.FindLastRecord<VersionRecord>([&](const VersionRecord& version) {
    return version.number > job_version && version.is_checkpoint && !version.is_partial;
  });
  if (later == nullptr &&
      FindUnpublishedAttempt(state, transaction.GetValue(GetSnapshotJobKey(state.name))) == 0) {
    return {};
  }
  return MakeError(ErrorCode::kConflict,
                   "a later checkpoint or job has followed version {} of dataset '{}'", job_version,
                   state.name);
}

// Returns the setting that has replaced the one with `sequence`, possibly in an earlier epoch.
Task<Result<RetentionRecord>> ReadNextRetention(ServiceContext& context, std::string dataset,
                                                uint64_t sequence) {
  const std::string key = GetRecordPath(std::move(dataset), RetentionRecord{.sequence = sequence})
                              .Format(context.epoch());
  const auto keys = co_await ListSourceKeys(context.source, key.substr(0, key.rfind('/') + 1));
  if (!keys) co_return std::unexpected(keys.error());
  const auto next_key = std::ranges::upper_bound(*keys, key);
  if (next_key == keys->end())
    co_return MakeError(ErrorCode::kNotFound, "the source has no retention record after {}", key);
  co_return co_await ReadSourceRecord<RetentionRecord>(context.source, *next_key);
}

}  // namespace

std::string GetContentId(const VersionRecord& version) {
  return ComputeContentId(DecodeBase64(version.manifest_root_base64));
}

wire::VersionT EncodeVersion(std::string dataset, const VersionRecord& version) {
  return {.dataset = std::move(dataset),
          .number = version.number,
          .object_count = version.object_count,
          .total_bytes = version.total_bytes,
          .published_at_ms = version.published_at_ms,
          .draft = version.draft,
          .is_checkpoint = version.is_checkpoint,
          // Collection clears the root.
          .content_id = version.manifest_root_base64.empty() ? "" : GetContentId(version),
          .is_partial = version.is_partial};
}

Task<Result<wire::DatasetListT>> VersionService::ListDatasets() {
  const auto states = co_await context_.datasets.ReadAllStates();
  if (!states) co_return std::unexpected(states.error());
  wire::DatasetListT list;
  for (const DatasetStatePtr& state : *states) {
    const Result<const VersionRecord*> latest = state->ResolveVersion(kLatestVersion);
    if (!latest) continue;
    auto visible =
        state->GetRecords<VersionRecord>() | std::views::filter(&VersionRecord::IsVisible);
    list.datasets.push_back({.name = state->name,
                             .latest_version = (*latest)->number,
                             .version_count = static_cast<uint64_t>(std::ranges::distance(visible)),
                             .retain_count = state->head.GetDurableRetainCount(),
                             .oldest_published_at_ms = visible.front().published_at_ms});
  }
  co_return list;
}

Task<Result<wire::VersionListT>> VersionService::ListVersions(wire::DatasetRequestT request) {
  const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(request.dataset);
  if (!state) co_return std::unexpected(state.error());
  // A dataset has drafts before it exists.
  if (request.lists_open_drafts) {
    const auto job_entry = co_await context_.catalog.ReadEntry(GetSnapshotJobKey(request.dataset));
    co_return job_entry.transform(std::bind_front(ListOpenDrafts, std::cref(**state)));
  }
  if (const Status exists = (*state)->CheckExists(); !exists)
    co_return std::unexpected(exists.error());
  if (!request.draft.empty()) {
    if (const auto version = (*state)->ResolveVersion(kLatestVersion, request.draft); !version)
      co_return std::unexpected(version.error());
  }
  // A lost version may have had any number that a recovery has skipped.
  const uint64_t skipped_number = std::max<uint64_t>(context_.epoch().first_version, 1) - 1;
  wire::VersionListT list{
      .highest_number = std::max((*state)->head.last_version, skipped_number),
      .retention_sequence = (*state)->head.retention.sequence,
      .listed_at_ms = ToUnixMilliseconds(context_.runtime.clock().GetWallTime())};
  const auto records = (*state)->GetRecords<VersionRecord>();
  for (const VersionRecord& version : records) {
    // The number of a commit in progress has never been visible. Before a dataset's first one ends,
    // no number has.
    if (version.state == VersionState::kCommitting) {
      const bool is_first = &version == &*records.begin() && version.number == skipped_number + 1;
      list.highest_number = is_first ? 0 : std::min(list.highest_number, version.number - 1);
    }
    if (request.omits_versions || (!request.draft.empty() && version.draft != request.draft))
      continue;
    if (!request.draft.empty()) ++list.draft_version_count;
    if (version.IsVisible()) list.versions.push_back(EncodeVersion(request.dataset, version));
  }
  co_return list;
}

Task<Status> VersionService::DeleteVersion(wire::DeleteRequestT request) {
  if (Status valid = ValidateId("request id", request.request_id); !valid) co_return valid;
  if (request.version == kLatestVersion) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "a deletion needs a version number, not 'latest'");
  }
  // A retention setting that has started precedes the deletion, so it must count that version.
  bool awaits_retention = false;
  // Returns whether the deletion is this request's rather than a concurrent one's.
  const auto start_deletion = [&](DatasetTransaction& transaction) -> Result<bool> {
    awaits_retention = false;
    const VersionRecord* version = transaction.state().FindVersion(request.version);
    if (version != nullptr && version->delete_request_id == request.request_id) return true;
    const auto visible = transaction.state().ResolveVersion(request.version);
    if (!visible) return std::unexpected(visible.error());
    // The request may have been answered with this error before the version was published.
    if (request.version > request.highest_number.value_or(request.version)) {
      return MakeError(ErrorCode::kNotFound, "dataset '{}' has no version {}", request.dataset,
                       request.version);
    }
    VersionRecord deleted = **visible;
    if (deleted.state == VersionState::kDeleting) return false;
    awaits_retention = transaction.state().head.retention.is_pending;
    if (awaits_retention) return false;
    // So does a commit that has its number, and may be built on that version.
    ApplyRetention(transaction, /*counts_pending_commits=*/true);
    deleted.delete_request_id = request.request_id;
    transaction.SetRecordState(std::move(deleted), VersionState::kDeleting);
    return true;
  };
  Result<bool> is_own;
  Status status;
  for (bool has_attempt = true; has_attempt; has_attempt = status && awaits_retention) {
    is_own = co_await context_.datasets.UpdateRecords(request.dataset, 1, start_deletion);
    if (!is_own) co_return std::unexpected(is_own.error());
    status = co_await context_.records.RollForward(request.dataset);
  }
  if (!status || *is_own) co_return status;
  co_return MakeError(ErrorCode::kNotFound, "version {} of dataset '{}' was deleted concurrently",
                      request.version, request.dataset);
}

Task<Status> VersionService::SetRetention(wire::RetentionRequestT request) {
  if (Status valid = ValidateId("request id", request.request_id); !valid) co_return valid;
  // Of the setting that the request replaces, if it is or was applied.
  uint64_t previous_sequence = 0;
  const auto set_retention = [&](DatasetTransaction& transaction) -> Result<RetentionRecord> {
    RetentionRecord current = transaction.state().head.retention;
    current.is_pending |= HasUnstartedDeletions(transaction.state());
    if (request.highest_number == 0 || !transaction.state().CheckExists())
      return MakeError(ErrorCode::kNotFound, "dataset '{}' does not exist", request.dataset);
    previous_sequence = request.retention_sequence.value_or(current.sequence);
    // A pending setting is completed first, so every sequence number has a record in the source.
    if (current.request_id == request.request_id || current.is_pending ||
        current.sequence != previous_sequence) {
      return current;
    }
    const Result<uint64_t> sequence =
        CheckJobIsCurrent(transaction, request.job_version).and_then([&] {
          return GetNextNumber(context_.epoch(), current.sequence);
        });
    if (!sequence) return std::unexpected(sequence.error());
    DatasetHead& head = transaction.MutateHead();
    head.requested_retention_sequence = *sequence;
    head.previous_retain_count = current.retain_count;
    return head.retention = {.sequence = *sequence,
                             .retain_count = request.retain_count,
                             .request_id = request.request_id,
                             .is_pending = true};
  };
  Result<RetentionRecord> setting;
  for (bool is_pending = true; is_pending; is_pending = setting->is_pending) {
    setting = co_await context_.datasets.UpdateRecords(request.dataset, 1, set_retention,
                                                       {GetSnapshotJobKey(request.dataset)});
    if (!setting) co_return std::unexpected(setting.error());
    const Status status = co_await context_.records.RollForward(request.dataset);
    // Equal concurrent settings share one record. A duplicate cannot apply once its number is used.
    const bool is_shared = setting->retain_count == request.retain_count &&
                           (!request.retention_sequence || previous_sequence < setting->sequence);
    if (!status || is_shared || setting->request_id == request.request_id) co_return status;
  }
  if (previous_sequence < setting->sequence) {
    setting = co_await ReadNextRetention(context_, request.dataset, previous_sequence);
    if (!setting) co_return MakeError(ErrorCode::kUnavailable, "{}", setting.error().message);
    if (setting->request_id == request.request_id) co_return {};
  }
  co_return MakeError(ErrorCode::kConflict, "the retention of dataset '{}' was set concurrently",
                      request.dataset);
}

}  // namespace tidepool
