#include "meta/gc/collection_precondition.h"

#include <algorithm>

namespace tidepool {

Task<Status> CheckCollectionIsSafe(ServiceContext& context, const DatasetState& state,
                                   const std::set<uint64_t>& versions) {
  if (Status status = co_await context.watermarks.CheckSource(); !status) co_return status;
  const auto expired = std::ranges::find_if(versions, [&](uint64_t number) {
    const VersionRecord& version = *state.FindVersion(number);
    return version.state == VersionState::kDeleted && version.delete_request_id.empty();
  });
  if (expired == versions.end()) co_return {};

  std::vector<const VersionRecord*> successors;
  for (const VersionRecord& version : state.GetRecords<VersionRecord>()) {
    if (version.IsVisible() && version.number > *expired) successors.push_back(&version);
  }
  const Result<UnreadableVersions> unreadable =
      co_await FindUnreadableVersions(context, state.name, successors);
  if (!unreadable || unreadable->empty()) co_return DiscardValue(unreadable);
  const auto& [number, cause] = *unreadable->begin();
  co_return MakeError(ErrorCode::kConflict,
                      "version {} is kept, because version {} is unreadable; restore or delete "
                      "that version: {}",
                      *expired, number, cause);
}

}  // namespace tidepool
