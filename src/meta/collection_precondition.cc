#include "meta/collection_precondition.h"

#include <algorithm>

#include "base/base64.h"
#include "format/manifest_walk.h"
#include "meta/blob_audit.h"

namespace tidepool {
namespace {

// Checks the versions together, because those of a `--base` chain share most of their blobs.
Task<Status> AuditVersions(ServiceContext& context,
                           std::span<const VersionRecord* const> versions) {
  BlobAudit audit;
  ManifestWalker walker(context.MakeBoundedPageLoader(),
                        std::bind_front(&BlobAudit::AddBlob, &audit));
  for (const VersionRecord* version : versions) {
    const Status status = co_await walker.Walk(DecodeBase64(version->manifest_root_base64));
    if (!status) co_return status;
  }
  co_return co_await audit.CheckBlobsExist(context.source);
}

}  // namespace

Task<Status> CheckCollectionIsSafe(ServiceContext& context, const DatasetState& state,
                                   const std::set<uint64_t>& versions) {
  if (Status status = co_await context.stamps.CheckSource(); !status) co_return status;
  const auto expired = std::ranges::find_if(versions, [&](uint64_t number) {
    const VersionRecord& version = *state.FindVersion(number);
    return version.state == VersionState::kDeleted && version.delete_request_id.empty();
  });
  if (expired == versions.end()) co_return {};

  std::vector<const VersionRecord*> successors;
  for (const VersionRecord& version : state.GetRecords<VersionRecord>()) {
    if (version.IsVisible() && version.number > *expired) successors.push_back(&version);
  }
  const Status status = co_await AuditVersions(context, successors);
  if (status || status.error().IsRetryable()) co_return status;

  for (const VersionRecord* version : successors) {
    const Status audited = co_await AuditVersions(context, std::span(&version, 1));
    if (audited) continue;
    if (audited.error().IsRetryable()) co_return audited;
    const Result<DatasetStatePtr> current = co_await context.datasets.ReadState(state.name);
    if (!current) co_return std::unexpected(current.error());
    const VersionRecord* record = (*current)->FindVersion(version->number);
    if (record == nullptr || !record->IsVisible()) break;
    co_return MakeError(ErrorCode::kConflict,
                        "version {} is kept, because version {} is unreadable; restore or delete "
                        "that version: {}",
                        *expired, version->number, audited.error().message);
  }
  co_return MakeError(ErrorCode::kUnavailable, "the versions changed during the collection");
}

}  // namespace tidepool
