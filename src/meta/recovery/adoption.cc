#include "meta/recovery/adoption.h"

#include <algorithm>
#include <set>
#include <utility>

#include "format/blob_name.h"
#include "meta/records/ownership.h"
#include "meta/records/source_records.h"
#include "meta/recovery/content_audit.h"
#include "meta/recovery/epoch_merge.h"

namespace tidepool {
namespace {

// Each epoch has one suffix, except in a cluster whose first release ended attempt ids with random
// digits. Beyond this count, the empty suffix stands for all.
constexpr size_t kMaxSuffixCount = 1000;
// A dataset's audit fails after this many consecutive attempts that verify no further segment.
constexpr int kMaxStalledAttemptCount = 3;

Task<Result<std::vector<std::string>>> ListInheritedSuffixes(ServiceContext& context) {
  const Ownership ownership(context.epoch(), {});
  std::set<std::string> suffixes;
  const auto add_page = [&](std::vector<SourceObject> page) -> Task<Status> {
    for (const SourceObject& blob : page) {
      if (!IsBlobName(blob.key) || suffixes.contains("")) continue;
      const std::string_view attempt = GetBlobAttempt(blob.key);
      if (!ownership.CanAdopt(attempt)) continue;
      suffixes.emplace(attempt.substr(attempt.size() - kAttemptSuffixLength));
      if (suffixes.size() > kMaxSuffixCount) suffixes = {""};
    }
    co_return {};
  };
  const Status status =
      co_await ForEachSourcePage(context.source, std::string(kDatasetsPrefix), add_page);
  co_return status.transform([&] { return std::vector(std::from_range, suffixes); });
}

// A deleted version may be the last readable one.
Task<Status> CheckVersionsAreReadable(ServiceContext& context, const DatasetState& state,
                                      VerifiedBlocks& verified_blocks) {
  std::set<uint64_t> pinned_numbers;
  for (const NamedPinRecord& pin : state.GetRecords<NamedPinRecord>()) {
    if (!pin.IsTombstone()) pinned_numbers.insert(pin.version);
  }
  std::vector<const VersionRecord*> used;
  std::vector<const VersionRecord*> deleted;
  for (const VersionRecord& version : state.GetRecords<VersionRecord>()) {
    const bool is_deleted = version.state == VersionState::kDeleted;
    if (version.IsVisible() || (is_deleted && pinned_numbers.contains(version.number))) {
      used.push_back(&version);
    } else if (is_deleted && IsInherited(context.epoch(), version)) {
      deleted.push_back(&version);
    }
  }
  Result<UnreadableVersions> unreadable =
      co_await FindUnreadableVersions(context, state.name, used);
  if (unreadable && unreadable->empty())
    unreadable = co_await FindCorruptVersion(context, state.name, used, deleted, verified_blocks);
  if (!unreadable || unreadable->empty()) co_return DiscardValue(unreadable);
  const auto& [number, cause] = *unreadable->begin();
  std::string rescue;
  if (!deleted.empty()) {
    rescue = std::format(
        " (then the adoption frees the deleted versions too, so first keep one with `tidepool pin "
        "create {}@{} NAME --deleted`)",
        state.name, deleted.back()->number);
  }
  co_return MakeError(
      ErrorCode::kConflict,
      "cannot adopt, because {}@{} is unreadable: restore the blobs, or delete the version and "
      "release its pins{}: {}",
      state.name, number, rescue, cause);
}

bool HasCollectedVersion(const DatasetState& earlier_state, const DatasetState& state) {
  return std::ranges::any_of(
      earlier_state.GetRecords<VersionRecord>(), [&](const VersionRecord& earlier) {
        const VersionRecord* version = state.FindVersion(earlier.number);
        return earlier.state < VersionState::kCollecting &&
               (version == nullptr || version->state >= VersionState::kCollecting);
      });
}

// A running job's versions can be collected during the audit. It then continues with their
// successors, which may reference the same inherited data.
Task<Status> AuditDataset(ServiceContext& context, std::string dataset) {
  VerifiedBlocks verified_blocks;
  DatasetStatePtr audited_state;
  Status status;
  for (int stalled_count = 0; stalled_count < kMaxStalledAttemptCount;) {
    const Result<DatasetStatePtr> state = co_await context.datasets.ReadState(dataset);
    if (!state) co_return DiscardValue(state);
    if (audited_state && !HasCollectedVersion(*audited_state, **state)) break;
    audited_state = *state;
    const size_t segment_count = verified_blocks.size();
    status = co_await CheckVersionsAreReadable(context, *audited_state, verified_blocks);
    if (status) break;
    stalled_count = verified_blocks.size() > segment_count ? 0 : stalled_count + 1;
  }
  co_return status;
}

Task<Status> CheckCatalogMatchesSource(ServiceContext& context) {
  const auto states = co_await context.datasets.ReadAllStates();
  if (!states) co_return DiscardValue(states);
  for (const DatasetStatePtr& state : *states) {
    if (Status status = co_await AuditDataset(context, state->name); !status) co_return status;
  }
  const auto unmerged = co_await FindUnmergedRecord(context.source, context.epoch());
  if (!unmerged) co_return DiscardValue(unmerged);
  if (const std::optional<AddedRecord>& record = *unmerged) {
    co_return MakeError(
        ErrorCode::kConflict,
        "cannot adopt, because the catalog lacks {:?} of another epoch: merge it "
        "with `tidepool recover --accept-loss`{}",
        record->key,
        record->is_indexed
            ? ""
            : ". It has no index entry, so if you have restored nothing, it is of a change that a "
              "recovery has interrupted, and you may delete it instead");
  }
  co_return {};
}

}  // namespace

Task<Status> AdoptInheritedData(ServiceContext& context, wire::AdoptRequestT request) {
  if (request.epoch_id != context.epoch().id) {
    co_return MakeError(ErrorCode::kConflict,
                        "epoch {:?} is not the current one, {}, so a recovery has followed the "
                        "confirmation: run `tidepool gc --adopt` again",
                        request.epoch_id.substr(0, 64), context.epoch().id);
  }
  if (!context.epoch().IsRecovered()) co_return {};
  if (Status status = co_await context.watermarks.CheckSource(); !status) co_return status;
  // The listing precedes the checks, so they see the records that were restored with its blobs.
  Result<std::vector<std::string>> suffixes = co_await ListInheritedSuffixes(context);
  if (!suffixes) co_return DiscardValue(suffixes);
  if (Status status = co_await CheckCatalogMatchesSource(context); !status) {
    // After a takeover during the checks, their remedies would damage the new cluster's records.
    const Status source_status = co_await context.watermarks.CheckSource();
    co_return source_status ? status : source_status;
  }
  const AdoptionRecord adoption{context.epoch().id, *std::move(suffixes)};
  co_return DiscardValue(
      co_await context.catalog.Execute({.puts = {{kAdoptionKey, EncodeRecord(adoption)}}}));
}

}  // namespace tidepool
