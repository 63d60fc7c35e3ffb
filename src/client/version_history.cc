// The methods of Client that work on the list of a dataset's versions.
#include <algorithm>
#include <ranges>
#include <utility>

#include "client/client_impl.h"
#include "client/usage_counter.h"

namespace tidepool {

Result<uint64_t> Client::ResolveVersion(std::string_view dataset, std::string_view version) const {
  if (!IsDraftName(version)) return ParseVersionNumber(version);
  const Result<std::vector<VersionInfo>> versions = ListVersions(dataset);
  if (!versions) return std::unexpected(versions.error());
  const auto matches = std::ranges::find_last(*versions, version, &VersionInfo::draft);
  if (!matches.empty()) return matches.front().number;
  return MakeError(ErrorCode::kNotFound,
                   "dataset '{}' has no version {:?}: expected a positive number, \"latest\" or "
                   "the draft name of a visible version",
                   dataset, version);
}

Result<DatasetPath> Client::ResolvePath(std::string_view text) const {
  return ParseDatasetPath(text, std::bind_front(&Client::ResolveVersion, this));
}

Result<VersionInfo> Client::RollBack(std::string_view dataset, uint64_t version) const {
  if (version == kLatestVersion) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a rollback needs a version number or a draft name, such as {}@1", dataset);
  }
  return Publish(dataset,
                 {.draft = std::format("rollback-to-{}", version), .base_version = version})
      .and_then([](Draft draft) { return draft.Commit(); });
}

Result<std::vector<VersionUsage>> Client::MeasureUsage(std::string_view dataset,
                                                       std::optional<uint64_t> version) const {
  const Result<std::vector<VersionInfo>> versions = ListVersions(dataset);
  if (!versions) return std::unexpected(versions.error());
  if (version == kLatestVersion && !versions->empty()) version = versions->back().number;
  UsageCounter counter;
  std::vector<VersionUsage> usages;
  for (const VersionInfo& info : *versions) {
    const Result<Version> opened = Open(dataset, {.version = info.number});
    if (!opened && opened.error().code == ErrorCode::kNotFound) continue;  // Deleted meanwhile.
    const Status counted = opened.and_then(std::bind_front(AddVersionUsage, std::ref(counter)));
    if (!counted) return std::unexpected(counted.error());
    if (version.value_or(info.number) != info.number) continue;
    const Result<uint64_t> cached_bytes = opened->CountCachedBytes();
    if (!cached_bytes) return std::unexpected(cached_bytes.error());
    usages.push_back({.version = info, .cached_bytes = *cached_bytes});
  }
  if (version && usages.empty())
    return MakeError(ErrorCode::kNotFound, "dataset '{}' has no version {}", dataset, *version);
  for (VersionUsage& usage : usages) {
    usage.unique_bytes = counter.GetUniqueBytes(usage.version.number);
    usage.shared_bytes = usage.version.total_bytes - usage.unique_bytes;
  }
  return usages;
}

}  // namespace tidepool
