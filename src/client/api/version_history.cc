// The methods of Client that work on the list of a dataset's versions.
#include <algorithm>
#include <ranges>
#include <utility>

#include "client/api/client_impl.h"
#include "client/manifest/usage_counter.h"

namespace tidepool {
namespace {

constexpr int kMaxMarkAttemptCount = 32;

// An empty `draft` matches every version.
Result<uint64_t> FindNewestNumber(const std::vector<VersionInfo>& versions,
                                  std::string_view dataset, std::string_view draft) {
  for (const VersionInfo& version : versions | std::views::reverse) {
    if (draft.empty() || version.draft == draft) return version.number;
  }
  if (draft.empty())
    return MakeError(ErrorCode::kNotFound, "dataset '{}' has no versions", dataset);
  return MakeError(ErrorCode::kNotFound,
                   "dataset '{}' has no version {:?}: expected a positive number, \"latest\" or "
                   "the draft name of a visible version",
                   dataset, draft);
}

Result<Draft> BeginRollback(const Client& client, std::string_view dataset, uint64_t version) {
  return client.Publish(dataset,
                        {.draft = std::format("rollback-to-{}", version), .base_version = version});
}

Result<VersionInfo> OpenLatestInfo(const Client& client, std::string_view dataset) {
  return client.Open(dataset).transform([](const Version& version) { return version.GetInfo(); });
}

// A checkpoint that fsspec has stored is complete, but may inherit the files of another save.
bool NeedsMark(const VersionInfo& version) {
  return version.is_partial || version.draft.starts_with("transaction-") ||
         version.draft.starts_with("mv-");
}

// Returns the last of the appends that directly follow `version`, which are part of no save.
VersionInfo SkipAppends(const std::vector<VersionInfo>& versions, VersionInfo version) {
  for (const VersionInfo& info : versions) {
    if (info.number == version.number + 1 && info.draft.starts_with("append-")) version = info;
  }
  return version;
}

Result<VersionInfo> PublishMark(const Client& client, const VersionInfo& version) {
  Result<Draft> draft = client.Publish(version.dataset, {.base_version = version.number});
  if (!draft) return std::unexpected(draft.error());
  // The draft conflicts with later versions, but one may have been published before it began.
  const Result<VersionInfo> latest = OpenLatestInfo(client, version.dataset);
  if (latest && latest->number == version.number) return draft->Commit({}, {.is_partial = false});
  std::ignore = draft->Abort();
  return latest ? MakeError(ErrorCode::kConflict, "it is no longer the latest") : latest;
}

// Omits the versions that are deleted before they are opened.
Result<std::vector<VersionUsage>> MeasureVersions(const Client& client,
                                                  const std::vector<VersionInfo>& versions,
                                                  std::optional<uint64_t> version) {
  UsageCounter counter;
  std::vector<VersionUsage> usages;
  for (const VersionInfo& info : versions) {
    const Result<Version> opened = client.Open(info.dataset, {.version = info.number});
    if (!opened && opened.error().code == ErrorCode::kNotFound) continue;  // Deleted meanwhile.
    const Status counted = opened.and_then(std::bind_front(AddVersionUsage, std::ref(counter)));
    if (!counted) return std::unexpected(counted.error());
    if (version.value_or(info.number) != info.number) continue;
    const Result<uint64_t> cached_bytes = opened->CountCachedBytes();
    if (!cached_bytes) return std::unexpected(cached_bytes.error());
    usages.push_back({.version = info, .cached_bytes = *cached_bytes});
  }
  for (VersionUsage& usage : usages) {
    usage.unique_bytes = counter.GetUniqueBytes(usage.version.number);
    usage.shared_bytes = usage.version.total_bytes - usage.unique_bytes;
  }
  return usages;
}

}  // namespace

Result<uint64_t> Client::ResolveVersion(std::string_view dataset, std::string_view version) const {
  if (!IsDraftName(version)) return ParseVersionNumber(version);
  return ListVersions(dataset).and_then(std::bind_back(FindNewestNumber, dataset, version));
}

Result<DatasetPath> Client::ResolvePath(std::string_view text) const {
  return ParseDatasetPath(text, std::bind_front(&Client::ResolveVersion, this));
}

Result<VersionInfo> Client::RollBack(std::string_view dataset, uint64_t version) const {
  if (version == kLatestVersion) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a rollback needs a version number or a draft name, such as {}@1", dataset);
  }
  return BeginRollback(*this, dataset, version).and_then([](Draft draft) {
    return draft.Commit();
  });
}

Result<VersionInfo> Client::RollBack(const DatasetPath& path) const {
  if (path.draft.empty()) return RollBack(path.dataset, path.version);
  Result<uint64_t> resolved = ResolveVersion(path.dataset, path.draft);
  while (resolved) {
    const uint64_t number = *resolved;
    Result<Draft> draft = BeginRollback(*this, path.dataset, number);
    // The draft conflicts with later versions, but the name may have moved before it began.
    resolved = ResolveVersion(path.dataset, path.draft);
    if (resolved == number) return draft.and_then([](Draft& begun) { return begun.Commit(); });
    if (draft) std::ignore = draft->Abort();
  }
  return std::unexpected(resolved.error());
}

Result<VersionInfo> Client::MarkComplete(std::string_view dataset) const {
  const Result<VersionInfo> latest = OpenLatestInfo(*this, dataset);
  if (!latest || !NeedsMark(*latest)) return latest;
  VersionInfo target = *latest;
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<VersionInfo> mark = PublishMark(*this, target);
    if (GetErrorCode(mark) != ErrorCode::kConflict && GetErrorCode(mark) != ErrorCode::kNotFound)
      return mark;
    const Result<std::vector<VersionInfo>> versions = ListVersions(dataset);
    if (!versions) return std::unexpected(versions.error());
    const uint64_t previous_number = target.number;
    target = SkipAppends(*versions, std::move(target));
    // A concurrent call, such as that of another rank, may have marked the same version.
    for (const VersionInfo& info : *versions) {
      if (info.number > target.number && !info.is_partial && info.content_id == target.content_id)
        return info;
    }
    if (target.number == previous_number || attempt_count == kMaxMarkAttemptCount) {
      return MakeError(
          ErrorCode::kConflict,
          "cannot mark {}@{} complete; repeat the call when no save is unfinished. Cause: {}",
          dataset, latest->number, mark.error().message);
    }
  }
}

Result<std::vector<VersionUsage>> Client::MeasureUsage(std::string_view dataset,
                                                       std::optional<uint64_t> version,
                                                       std::string_view draft) const {
  while (true) {
    const Result<std::vector<VersionInfo>> versions = ListVersions(dataset);
    if (!versions) return std::unexpected(versions.error());
    if (!version) return MeasureVersions(*this, *versions, version);
    const Result<uint64_t> number =
        version == kLatestVersion ? FindNewestNumber(*versions, dataset, draft) : *version;
    auto usages =
        number.and_then([&](uint64_t value) { return MeasureVersions(*this, *versions, value); });
    if (!usages || !usages->empty()) return usages;
    if (version != kLatestVersion)
      return MakeError(ErrorCode::kNotFound, "dataset '{}' has no version {}", dataset, *version);
  }
}

}  // namespace tidepool
