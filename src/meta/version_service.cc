#include "meta/version_service.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/base64.h"
#include "control/protocol.h"
#include "tidepool/dataset_path.h"

namespace tidepool {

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
          .content_id = GetContentId(version),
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
                             .retain_count = state->head.retention.retain_count,
                             .oldest_published_at_ms = visible.front().published_at_ms});
  }
  co_return list;
}

Task<Result<wire::VersionListT>> VersionService::ListVersions(wire::DatasetRequestT request) {
  const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(request.dataset);
  if (!state) co_return std::unexpected(state.error());
  if (const Status exists = (*state)->CheckExists(); !exists)
    co_return std::unexpected(exists.error());
  wire::VersionListT list{.highest_number = (*state)->head.last_version};
  for (const VersionRecord& version : (*state)->GetRecords<VersionRecord>()) {
    // The number of a commit in progress has never been visible.
    if (version.IsPending() && version.number == list.highest_number) --list.highest_number;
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
  // Returns whether the deletion is this request's rather than a concurrent one's.
  const auto start_deletion = [&](DatasetTransaction& transaction) -> Result<bool> {
    const VersionRecord* version = transaction.state().FindVersion(request.version);
    if (version != nullptr && version->delete_request_id == request.request_id) return true;
    const auto visible = transaction.state().ResolveVersion(request.version);
    if (!visible) return std::unexpected(visible.error());
    VersionRecord deleted = **visible;
    if (deleted.state == VersionState::kDeleting) return false;
    deleted.delete_request_id = request.request_id;
    transaction.SetRecordState(std::move(deleted), VersionState::kDeleting);
    return true;
  };
  const Result<bool> is_own =
      co_await context_.datasets.UpdateRecords(request.dataset, 1, start_deletion);
  if (!is_own) co_return std::unexpected(is_own.error());
  const Status status = co_await context_.records.RollForward(request.dataset);
  if (!status || *is_own) co_return status;
  co_return MakeError(ErrorCode::kNotFound, "version {} of dataset '{}' was deleted concurrently",
                      request.version, request.dataset);
}

Task<Status> VersionService::SetRetention(wire::RetentionRequestT request) {
  if (Status valid = ValidateId("request id", request.request_id); !valid) co_return valid;
  const auto set_retention = [&](DatasetTransaction& transaction) -> Status {
    if (Status exists = transaction.state().CheckExists(); !exists) return exists;
    if (transaction.state().head.retention.request_id == request.request_id) return {};
    RetentionRecord& retention = transaction.MutateHead().retention;
    retention = {.sequence = retention.sequence + 1,
                 .retain_count = request.retain_count,
                 .request_id = request.request_id,
                 .is_pending = true};
    return {};
  };
  Status status = co_await context_.datasets.UpdateRecords(request.dataset, 1, set_retention);
  if (status) status = co_await context_.records.RollForward(request.dataset);
  co_return status;
}

}  // namespace tidepool
