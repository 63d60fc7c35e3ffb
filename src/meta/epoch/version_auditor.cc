#include "meta/epoch/version_auditor.h"

#include <algorithm>
#include <vector>

#include "base/base64.h"
#include "base/log.h"
#include "format/damage.h"
#include "format/manifest_walk.h"
#include "meta/epoch/service_context.h"
#include "meta/records/blob_audit.h"
#include "meta/records/ownership.h"

namespace tidepool {
namespace {

constexpr size_t kDatasetConcurrency = 8;

// Checks the versions together, because those of a `--base` chain share most of their blobs.
Task<Status> CheckBlobsOfVersions(ServiceContext& context,
                                  std::span<const VersionRecord* const> versions) {
  BlobAudit audit(context.config.source.CountEndpoints());
  ManifestWalker walker(context.MakeBoundedPageLoader(),
                        std::bind_front(&BlobAudit::AddBlob, &audit),
                        ManifestWalker::kVersionConcurrency);
  for (const VersionRecord* version : versions) {
    const Status status = co_await walker.Walk(DecodeBase64(version->manifest_root_base64));
    if (!status) co_return status;
  }
  co_return co_await audit.CheckBlobsExist(context.source);
}

// Bisects `versions`, so that one unreadable version among N costs 2 log N audits.
Task<Status> AddUnreadableVersions(ServiceContext& context,
                                   std::span<const VersionRecord* const> versions,
                                   UnreadableVersions& unreadable) {
  Status status = co_await CheckBlobsOfVersions(context, versions);
  if (status || !IsDamage(status.error())) co_return status;
  if (versions.size() == 1) {
    unreadable[versions.front()->number] = status.error().message;
    co_return {};
  }
  const size_t middle = versions.size() / 2;
  status = co_await AddUnreadableVersions(context, versions.first(middle), unreadable);
  if (!status) co_return status;
  co_return co_await AddUnreadableVersions(context, versions.subspan(middle), unreadable);
}

}  // namespace

Task<Result<UnreadableVersions>> FindUnreadableVersions(
    ServiceContext& context, std::string dataset, std::span<const VersionRecord* const> versions) {
  UnreadableVersions unreadable;
  const Status status = co_await AddUnreadableVersions(context, versions, unreadable);
  if (!status || unreadable.empty()) co_return status.transform([&] { return unreadable; });
  co_return co_await ConfirmUnreadableVersions(context, std::move(dataset), std::move(unreadable));
}

Task<Result<UnreadableVersions>> ConfirmUnreadableVersions(ServiceContext& context,
                                                           std::string dataset,
                                                           UnreadableVersions unreadable) {
  // An empty or old disk lacks the blobs too.
  if (const Status status = co_await context.watermarks.CheckSource(); !status)
    co_return std::unexpected(status.error());
  const Result<DatasetStatePtr> state = co_await context.datasets.ReadState(std::move(dataset));
  if (!state) co_return std::unexpected(state.error());
  for (const uint64_t number : unreadable | std::views::keys) {
    const VersionRecord* version = (*state)->FindVersion(number);
    if (version == nullptr || version->state >= VersionState::kCollecting)
      co_return MakeError(ErrorCode::kUnavailable, "version {} was collected meanwhile", number);
  }
  co_return unreadable;
}

VersionAuditor::VersionAuditor(ServiceContext& context)
    : context_(context), audits_({}, [this](const auto&, const auto& batch) {
        return RunAudit(batch.front()->request);
      }) {}

bool VersionAuditor::NeedsAudit(const DatasetState& state, const VersionRecord& version) const {
  return !state.head.is_audited && version.IsVisible() && IsInherited(context_.epoch(), version) &&
         !readable_versions_.contains({state.name, version.number});
}

Task<Status> VersionAuditor::AuditVersion(const std::string& dataset, uint64_t number) {
  return audits_.Submit(std::format("{}@{}", dataset, number), {dataset, number});
}

Task<Status> VersionAuditor::RunAudit(VersionId id) {
  const auto& [dataset, number] = id;
  const Result<UnreadableVersions> unreadable = co_await AuditVersions(dataset, number);
  if (!unreadable || unreadable->empty()) co_return DiscardValue(unreadable);
  co_return MakeError(ErrorCode::kConflict,
                      "the recovered version {}@{} is unreadable: restore the blobs or delete the "
                      "version. A named pin opens what remains of it. Cause: {}",
                      dataset, number, unreadable->at(number));
}

Task<Result<UnreadableVersions>> VersionAuditor::AuditVersions(
    std::string dataset, std::optional<uint64_t> only_number) {
  const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(dataset);
  if (!state) co_return std::unexpected(state.error());
  std::vector<const VersionRecord*> versions;
  for (const VersionRecord& version : (*state)->GetRecords<VersionRecord>()) {
    if (only_number.value_or(version.number) == version.number && NeedsAudit(**state, version))
      versions.push_back(&version);
  }
  const auto unreadable = co_await FindUnreadableVersions(context_, dataset, versions);
  for (const VersionRecord* version : versions) {
    if (unreadable && !unreadable->contains(version->number))
      readable_versions_.emplace(dataset, version->number);
  }
  co_return unreadable;
}

Task<Status> VersionAuditor::AuditAllDatasets() {
  if (has_audited_all_) co_return {};
  const auto states = co_await context_.datasets.ReadAllStates();
  if (!states) co_return DiscardValue(states);
  const Status status =
      co_await ForEachConcurrently(states->size(), kDatasetConcurrency,
                                   [&](size_t index) { return AuditDataset((*states)[index]); });
  has_audited_all_ = status.has_value();
  co_return status;
}

Task<Status> VersionAuditor::AuditDataset(DatasetStatePtr state) {
  const std::string& dataset = state->name;
  const auto is_inherited = [&](const VersionRecord& version) {
    return version.IsVisible() && IsInherited(context_.epoch(), version);
  };
  if (state->head.is_audited || damaged_datasets_.contains(dataset) ||
      state->FindLastRecord<VersionRecord>(is_inherited) == nullptr)
    co_return {};
  const Result<UnreadableVersions> unreadable = co_await AuditVersions(dataset, std::nullopt);
  if (!unreadable) co_return DiscardValue(unreadable);
  for (const auto& [number, cause] : *unreadable) {
    damaged_datasets_.insert(dataset);
    LogError("a recovered version is unreadable: restore the blobs or delete the version",
             {{"dataset", dataset}, {"version", number}, {"cause", cause}});
  }
  if (!unreadable->empty()) co_return {};
  const Status status =
      co_await context_.datasets.UpdateRecords(dataset, 1, [](DatasetTransaction& transaction) {
        if (!transaction.state().head.is_audited) transaction.MutateHead().is_audited = true;
        return Status();
      });
  if (status) {
    readable_versions_.erase(readable_versions_.lower_bound({dataset, 0}),
                             readable_versions_.upper_bound({dataset, UINT64_MAX}));
  }
  co_return status;
}

}  // namespace tidepool
