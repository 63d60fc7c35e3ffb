#include "meta/gc/collector.h"

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <ranges>
#include <utility>

#include "base/base64.h"
#include "base/checksum.h"
#include "base/log.h"
#include "format/blob_name.h"
#include "format/manifest_walk.h"
#include "meta/drafts/attempt_directory.h"
#include "meta/drafts/draft_service.h"
#include "meta/epoch/record_index.h"
#include "meta/gc/attempt_listing.h"
#include "meta/gc/blob_listing.h"
#include "meta/gc/collection_precondition.h"
#include "meta/pins/process_pin_service.h"
#include "meta/records/ownership.h"
#include "meta/records/source_records.h"

namespace tidepool {
namespace {

// Half of the mark sets, so that `tidepool gc` leaves the others to background collections.
constexpr size_t kDatasetConcurrency = MarkMemory::kMaxSetCount / 2;
constexpr int kMaxProposalCount = 3;

bool MayHaveGarbage(const DatasetState& state) {
  const auto is_deleted = [](const VersionRecord& version) {
    return version.state == VersionState::kDeleted || version.state == VersionState::kCollecting;
  };
  return state.head.unswept_version != 0 ||
         std::ranges::any_of(state.GetRecords<VersionRecord>(), is_deleted) ||
         !std::ranges::all_of(state.GetRecords<DraftRecord>(), &DraftRecord::IsTombstone);
}

bool IsHeldByRecord(const DatasetState& state, uint64_t version) {
  const auto is_pin = [&](const NamedPinRecord& pin) {
    return pin.version == version && !pin.IsTombstone();
  };
  const auto is_child = [&](const DraftRecord& draft) {
    return draft.base_version == version && draft.state == DraftState::kOpen;
  };
  return std::ranges::any_of(state.GetRecords<NamedPinRecord>(), is_pin) ||
         std::ranges::any_of(state.GetRecords<DraftRecord>(), is_child);
}

// A scan of the process pins misses only pins that are created while it runs.
bool WasPinnedSince(const DatasetState& snapshot, const VersionRecord& deleted_version) {
  return deleted_version.late_pin_count !=
         snapshot.FindVersion(deleted_version.number)->late_pin_count;
}

// Returns whether an awaited session may hold `version`, and adds the hosts of those to `report`.
bool ReportLostPins(const PinSessionTable& session_table, const std::string& dataset,
                    const VersionRecord& version, wire::CollectReplyT& report) {
  bool may_be_held = false;
  for (const wire::SessionT& session : session_table.sessions | std::views::values) {
    if (!session_table.MayHoldLostPin(session, dataset, version)) continue;
    may_be_held = true;
    const std::string host = GetHolderName(session);
    const auto position = std::ranges::lower_bound(report.awaited_hosts, host);
    if (position == report.awaited_hosts.end() || *position != host)
      report.awaited_hosts.insert(position, host);
  }
  return may_be_held;
}

// `current` was read after a blob of `attempt` was listed. An attempt of this epoch that it does
// not count was therefore lost in a rollback, and can never commit.
bool HasBegunSince(const DatasetState& snapshot, const DatasetState& current, uint64_t epoch_number,
                   const std::string& attempt) {
  if (attempt >= FormatAttemptPrefix(epoch_number + 1, 0)) return true;
  return attempt >= FormatAttemptPrefix(epoch_number, snapshot.head.attempt_count + 1) &&
         attempt < FormatAttemptPrefix(epoch_number, current.head.attempt_count + 1);
}

Task<Result<bool>> HasBlobs(SourceStore& source, std::string dataset, std::string attempt) {
  bool has_blobs = false;
  const auto visit_page = [&](std::vector<SourceObject> /*page*/) -> Task<Status> {
    has_blobs = true;
    co_return {};
  };
  const Status status = co_await ForEachAttemptPage(source, dataset, attempt, visit_page);
  co_return status.transform([&] { return has_blobs; });
}

ManifestWalker MakeMarkingWalker(const ServiceContext& context, MarkSet& marks) {
  return {context.MakeBoundedPageLoader(),
          [&marks](const std::string& name, uint64_t /*min_size*/) { marks.Mark(name); },
          ManifestWalker::kVersionConcurrency};
}

std::vector<std::string> GetIds(const std::set<uint64_t>& versions) {
  return versions | std::views::transform(FormatSequenceNumber) | std::ranges::to<std::vector>();
}

std::vector<std::string> GetIds(const std::set<std::string>& attempts) {
  return {std::from_range, attempts};
}

}  // namespace

Collector::Plan::Plan(DatasetStatePtr snapshot, const Ownership& epoch_ownership)
    : state(std::move(snapshot)), ownership(&epoch_ownership) {
  for (const VersionRecord& version : state->GetRecords<VersionRecord>()) {
    if (version.state != VersionState::kCollecting) continue;
    (ownership->OwnsVersion(version) ? versions : unadopted_versions).insert(version.number);
  }
  for (const DraftRecord& draft : state->GetRecords<DraftRecord>()) {
    if (draft.state == DraftState::kAborted) attempts.insert(draft.attempt);
  }
}

Task<Result<wire::CollectReplyT>> Collector::Collect(CollectionMode mode) {
  // One collection uses one ownership, because it decides which manifests are marked.
  const Result<Ownership> ownership = co_await ReadOwnership(context_.catalog, context_.epoch());
  if (!ownership) co_return std::unexpected(ownership.error());
  const auto states = co_await context_.datasets.ReadAllStates();
  if (!states) co_return std::unexpected(states.error());
  Result<std::set<std::string>> datasets_to_sweep;
  if (mode != CollectionMode::kBackground) {
    if (const Status status = co_await context_.watermarks.CheckSource(); !status)
      co_return std::unexpected(status.error());
    datasets_to_sweep = co_await sweep_filter_.FindDatasetsToSweep(*states);
  }
  if (!datasets_to_sweep) co_return std::unexpected(datasets_to_sweep.error());
  std::set<std::string> names = FindDatasetsWithGarbage(*states);
  names.insert_range(*datasets_to_sweep);
  const std::vector datasets(std::from_range, names);
  wire::CollectReplyT report;
  std::vector<Result<bool>> outcomes(datasets.size());
  Status result = co_await ForEachConcurrently(
      datasets.size(), kDatasetConcurrency, [&](size_t index) -> Task<Status> {
        outcomes[index] = co_await CollectExclusively(datasets[index], mode,
                                                      datasets_to_sweep->contains(datasets[index]),
                                                      *ownership, report);
        co_return {};
      });
  for (const auto& [dataset, outcome] : std::views::zip(datasets, outcomes)) {
    if (result && !outcome)
      result = AddContext(outcome.error(), std::format("cannot collect dataset '{}'", dataset));
  }
  // After a failure, the erasure of the tombstones does this. Its watermark could overlap a backup.
  for (size_t index = 0; index < datasets.size(); ++index) {
    if (!result || mode == CollectionMode::kDryRun) break;
    if (outcomes[index] != true) continue;
    if (!co_await SaveAndWatermarkUsedTokens(context_, datasets[index])) break;
  }
  co_return result.transform([&] { return report; });
}

std::set<std::string> Collector::FindDatasetsWithGarbage(
    const std::vector<DatasetStatePtr>& states) {
  std::set<std::string> datasets;
  std::set<std::string> open_attempts;
  for (const DatasetStatePtr& state : states) {
    if (MayHaveGarbage(*state)) datasets.insert(state->name);
    for (const DraftRecord& draft : state->GetRecords<DraftRecord>()) {
      if (draft.state == DraftState::kOpen) open_attempts.insert(draft.attempt);
    }
  }
  std::erase_if(draft_progress_,
                [&](const auto& entry) { return !open_attempts.contains(entry.first); });
  return datasets;
}

Task<Result<bool>> Collector::CollectExclusively(std::string dataset, CollectionMode mode,
                                                 bool needs_sweep, const Ownership& ownership,
                                                 wire::CollectReplyT& report) {
  while (!busy_datasets_.insert(dataset).second) {
    if (mode == CollectionMode::kBackground) co_return false;
    co_await dataset_released_.Wait();
  }
  const boost::scope::defer_guard release_dataset([&] {
    busy_datasets_.erase(dataset);
    dataset_released_.NotifyAll();
  });
  co_return co_await CollectDataset(dataset, mode, needs_sweep, ownership, report);
}

Task<Result<bool>> Collector::CollectDataset(std::string dataset, CollectionMode mode,
                                             bool needs_sweep, const Ownership& ownership,
                                             wire::CollectReplyT& report) {
  Result<Plan> plan = co_await ProposeCurrentPlan(dataset, mode, ownership, report);
  if (!plan) co_return std::unexpected(plan.error());
  const DatasetStatePtr state = plan->state;
  const auto report_kept_versions = [&] {
    report.unadopted_version_count += plan->unadopted_versions.size();
    for (const VersionRecord& version : state->GetRecords<VersionRecord>()) {
      // The committed plan omits a version if a pin or a restart of etcd followed the proposal.
      const VersionRecord* current = plan->state->FindVersion(version.number);
      if (version.state == VersionState::kDeleted && current != nullptr &&
          current->state == VersionState::kDeleted && !plan->versions.contains(version.number) &&
          !plan->unadopted_versions.contains(version.number))
        ++report.held_version_count;
    }
  };
  needs_sweep |= state->head.unswept_version != 0;
  if (!needs_sweep && plan->versions.empty() && plan->attempts.empty()) {
    report_kept_versions();
    co_return false;
  }
  Status status = co_await context_.verifier.CompareDataset(state->name);
  if (status) status = co_await CheckCollectionIsSafe(context_, *state, plan->versions);
  if (!status) co_return std::unexpected(status.error());
  if (mode != CollectionMode::kDryRun) plan = co_await CommitPlan(*plan);
  if (!plan) co_return std::unexpected(plan.error());

  status = co_await DeleteGarbage(*plan, mode, report);
  if (!status) co_return std::unexpected(status.error());
  report_kept_versions();
  report.version_count += plan->versions.size();
  report.draft_count += plan->attempts.size();
  if (mode == CollectionMode::kDryRun) co_return false;
  status = co_await WritePlanWatermark(*plan);
  if (status) status = co_await FinishPlan(*plan);
  if (status) status = plan->postponement;
  co_return status.transform([&] { return !plan->versions.empty(); });
}

Task<Result<Collector::Plan>> Collector::ProposeCurrentPlan(std::string dataset,
                                                            CollectionMode mode,
                                                            const Ownership& ownership,
                                                            wire::CollectReplyT& report) {
  for (int proposal_count = 1;; ++proposal_count) {
    const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(dataset);
    if (!state) co_return std::unexpected(state.error());
    Result<Plan> plan = co_await ProposePlan(Plan(*state, ownership), mode, report);
    if (!plan || proposal_count == kMaxProposalCount ||
        (*state)->generation >= context_.catalog.latest_generation())
      co_return plan;
  }
}

Task<Result<Collector::Plan>> Collector::ProposePlan(Plan plan, CollectionMode mode,
                                                     wire::CollectReplyT& report) {
  const DatasetStatePtr state = plan.state;
  for (const DraftRecord& draft : state->GetRecords<DraftRecord>()) {
    const Result<bool> is_abandoned = co_await IsAbandoned(state->name, draft);
    if (!is_abandoned) co_return std::unexpected(is_abandoned.error());
    if (*is_abandoned) plan.attempts.insert(draft.attempt);
  }
  std::set<uint64_t> candidates;
  for (const VersionRecord& version : state->GetRecords<VersionRecord>()) {
    if (version.state != VersionState::kDeleted) continue;
    if (mode == CollectionMode::kBackground && !plan.ownership->OwnsVersion(version)) continue;
    if (!IsHeldByRecord(*state, version.number)) candidates.insert(version.number);
  }
  if (candidates.empty()) co_return plan;
  if (const Status status = co_await RemovePinnedVersions(*state, candidates, report); !status)
    co_return std::unexpected(status.error());
  for (const uint64_t number : candidates) {
    const bool is_owned = plan.ownership->OwnsVersion(*state->FindVersion(number));
    (is_owned ? plan.versions : plan.unadopted_versions).insert(number);
  }
  co_return plan;
}

Task<Status> Collector::RemovePinnedVersions(const DatasetState& state,
                                             std::set<uint64_t>& versions,
                                             wire::CollectReplyT& report) {
  const auto erase_pinned = [&](const wire::PinGroupT& group) { versions.erase(group.version); };
  Status status = co_await ScanPinGroups(context_.catalog, state.name, erase_pinned);
  while (status && !versions.empty()) {
    status = co_await rounds_.CheckNewGeneration();
    if (status) status = co_await rounds_.WaitForReports();
    if (!status) break;
    // A session restores its pins before it stops being awaited, so the reads are in reverse order.
    const PinSessionTable session_table = context_.session_table.current();
    status = co_await ScanPinGroups(context_.catalog, state.name, erase_pinned);
    if (!status) break;
    const Result<DatasetStatePtr> current = co_await context_.datasets.ReadState(state.name);
    if (!current) co_return std::unexpected(current.error());
    std::erase_if(versions, [&](uint64_t number) {
      const VersionRecord* version = (*current)->FindVersion(number);
      return version == nullptr || WasPinnedSince(state, *version) ||
             ReportLostPins(session_table, state.name, *version, report);
    });
    if (versions.empty()) break;
    // Checked last, because a rollback at any time before it invalidates the reads above.
    const Result<uint64_t> round_id = co_await rounds_.CheckRound();
    if (!round_id || *round_id == session_table.header.round_id) co_return DiscardValue(round_id);
  }
  co_return status;
}

Task<Result<bool>> Collector::IsAbandoned(const std::string& dataset, const DraftRecord& draft) {
  if (draft.state != DraftState::kOpen) co_return false;
  // The wall clock covers restarts of this node, and the monotonic clock covers wrong wall clocks.
  const Clock& clock = context_.runtime.clock();
  const auto is_expired = [&](const DraftProgress& progress) {
    const WallTime cutoff = clock.GetWallTime() - context_.config.draft_timeout;
    return clock.Now() - progress.observed_at >= context_.config.draft_timeout ||
           (progress.last_upload <= cutoff && draft.created_at_ms <= ToUnixMilliseconds(cutoff));
  };
  const auto [entry, is_new] =
      draft_progress_.try_emplace(draft.attempt, WallTime::min(), clock.Now());
  // A copy, because a concurrent collection may erase the entry.
  DraftProgress progress = entry->second;
  if (!is_new && !is_expired(progress)) co_return false;

  WallTime last_upload = WallTime::min();
  const auto find_last_upload = [&](std::vector<SourceObject> page) -> Task<Status> {
    for (const SourceObject& blob : page)
      last_upload = std::max(last_upload, blob.modification_time);
    co_return {};
  };
  const Status status =
      co_await ForEachAttemptPage(context_.source, dataset, draft.attempt, find_last_upload);
  if (!status) co_return std::unexpected(status.error());
  if (last_upload != progress.last_upload) progress = {last_upload, clock.Now()};
  draft_progress_[draft.attempt] = progress;
  co_return is_expired(progress);
}

Task<Result<Collector::Plan>> Collector::CommitPlan(const Plan& proposal) {
  const std::string& dataset = proposal.state->name;
  const auto abort_draft = [](DatasetTransaction& transaction, const DraftRecord& draft) {
    if (draft.state == DraftState::kOpen)
      AbortAttempt(transaction, draft, "aborted after draft_timeout without an upload");
  };
  const auto start_collecting = [&](DatasetTransaction& transaction, const VersionRecord& version) {
    if (version.state == VersionState::kDeleted && !WasPinnedSince(*proposal.state, version) &&
        !IsHeldByRecord(transaction.state(), version.number) &&
        transaction.state().generation == proposal.state->generation) {
      transaction.SetRecordState(version, VersionState::kCollecting);
    }
  };
  DatasetStore& datasets = context_.datasets;
  Status status = co_await datasets.UpdateEachRecord<DraftRecord>(
      dataset, GetIds(proposal.attempts), abort_draft);
  if (status) {
    status = co_await datasets.UpdateEachRecord<VersionRecord>(dataset, GetIds(proposal.versions),
                                                               start_collecting);
  }
  if (!status) co_return std::unexpected(status.error());

  const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(dataset);
  if (!state) co_return std::unexpected(state.error());
  Plan plan(*state, *proposal.ownership);
  plan.unadopted_versions = proposal.unadopted_versions;
  // Neither a recovery nor a rollback may bring back a version or a draft whose blobs are gone.
  status = co_await WritePlanRecords(plan);
  if (status) status = co_await IndexPlanRecords(plan);
  if (!status) co_return std::unexpected(status.error());
  if (plan.postponement) status = co_await context_.records.RollForward(dataset);
  // The pending changes may need the space that the sweep frees.
  if (GetErrorCode(status) == ErrorCode::kStorageFull) std::swap(status, plan.postponement);
  plan.needs_watermark = !plan.versions.empty() && context_.config.source.CountEndpoints() > 1;
  if (status) status = co_await WritePlanWatermark(plan);
  co_return status.transform([&] { return std::move(plan); });
}

Task<Status> Collector::IndexPlanRecords(const Plan& plan) {
  if (plan.versions.empty()) co_return {};
  std::vector<RecordPath> paths;
  paths.reserve(plan.versions.size());
  for (const uint64_t number : plan.versions)
    paths.push_back(GetRecordPath(plan.state->name, *plan.state->FindVersion(number)));
  // After this, every recovery has the records, and none offers those versions for a pin.
  if (Status status = co_await context_.catalog.VerifyEpochIsCurrent(); !status) co_return status;
  co_return co_await IndexUnlessFull(context_.source, context_.epoch(), paths);
}

Task<Status> Collector::WritePlanWatermark(Plan& plan) {
  if (!plan.needs_watermark) co_return {};
  const Status status = co_await context_.watermarks.AdvanceWatermark();
  plan.needs_watermark = !status;
  co_return GetErrorCode(status) == ErrorCode::kStorageFull ? Status() : status;
}

Task<Status> Collector::WritePlanRecords(Plan& plan) {
  const DatasetState& state = *plan.state;
  const std::vector versions(std::from_range, std::exchange(plan.versions, {}));
  const std::vector attempts(std::from_range, std::exchange(plan.attempts, {}));
  bool is_full = false;
  const auto write_version = [&](const VersionRecord& version) -> Task<Status> {
    if (plan.versions.contains(version.number)) co_return {};
    Status status;
    if (is_full) {
      // The deletion record supersedes the commit record, whose space the new record takes.
      RecordPath path = GetRecordPath(state.name, version);
      path.stage = std::to_underlying(VersionState::kLive);
      status = co_await context_.watermarks.CheckControlEndpoint();
      if (status)
        status = DiscardValue(co_await context_.source.Delete(path.Format(context_.epoch())));
    }
    if (status) status = co_await context_.records.WriteVersion(state.name, version);
    if (status) plan.versions.insert(version.number);
    co_return status;
  };
  const auto write_draft = [&](const DraftRecord& draft) -> Task<Status> {
    if (plan.attempts.contains(draft.attempt)) co_return {};
    if (is_full) {
      // Only a draft whose blobs return the space of its record may take the last of it.
      const Result<bool> has_blobs = co_await HasBlobs(context_.source, state.name, draft.attempt);
      if (has_blobs != true) co_return DiscardValue(has_blobs);
    }
    const Status status = co_await context_.records.WriteDraft(state.name, draft, is_full);
    if (status) plan.attempts.insert(draft.attempt);
    co_return status;
  };
  const auto write_record = [&](size_t index) {
    return index < versions.size()
               ? write_version(*state.FindVersion(versions[index]))
               : write_draft(*state.FindRecord<DraftRecord>(attempts[index - versions.size()]));
  };
  const size_t record_count = versions.size() + attempts.size();
  Status status =
      co_await ForEachConcurrently(record_count, kSourceRecordConcurrency, write_record);
  is_full = GetErrorCode(status) == ErrorCode::kStorageFull;
  if (is_full)
    status = co_await ForEachConcurrently(record_count, kSourceRecordConcurrency, write_record);
  if (GetErrorCode(status) == ErrorCode::kStorageFull) std::swap(status, plan.postponement);
  co_return status;
}

Task<Status> Collector::DeleteGarbage(Plan& plan, CollectionMode mode,
                                      wire::CollectReplyT& report) {
  const bool is_incremental =
      mode == CollectionMode::kBackground && plan.state->head.unswept_version == 0;
  if (is_incremental && plan.versions.empty() && plan.attempts.empty()) co_return {};
  MarkSet marks = co_await mark_memory_.CreateSet();
  if (is_incremental) plan.swept_attempts = co_await FindAffectedAttempts(plan);
  // No version references an aborted attempt, so no manifest needs to be read.
  if (is_incremental && plan.versions.empty())
    co_return co_await SweepBlobs(plan, marks, mode, report);
  Status status;
  for (bool has_pass = true; status && has_pass; has_pass = marks.StartNextPass()) {
    status = co_await MarkBlobs(plan, marks);
    if (status && mode != CollectionMode::kBackground)
      status = co_await MarkUnadoptedBlobs(plan, marks);
    marks.FinishMarking();
    if (status) status = co_await SweepBlobs(plan, marks, mode, report);
  }
  co_return status;
}

Task<std::set<std::string>> Collector::FindAffectedAttempts(const Plan& plan) {
  self_contained_.ForgetCollectedVersions(*plan.state);
  std::set<std::string> attempts = plan.attempts;
  for (const uint64_t number : plan.versions) {
    const VersionRecord& version = *plan.state->FindVersion(number);
    if (!co_await self_contained_.IsSelfContained(plan.state->name, version)) co_return {};
    attempts.insert(version.attempt);
  }
  co_return attempts;
}

Task<Status> Collector::MarkBlobs(Plan& plan, MarkSet& marks) {
  ManifestWalker walker = MakeMarkingWalker(context_, marks);
  for (const VersionRecord& version : plan.state->GetRecords<VersionRecord>()) {
    if (version.IsTombstone() || plan.versions.contains(version.number)) continue;
    // Before the adoption, no blob that an inherited version references is owned.
    if (!plan.ownership->OwnsVersion(version)) continue;
    if (!plan.swept_attempts.empty() && !plan.swept_attempts.contains(version.attempt)) {
      if (co_await self_contained_.IsSelfContained(plan.state->name, version)) continue;
    }
    const Status status = co_await walker.Walk(DecodeBase64(version.manifest_root_base64));
    if (status) continue;
    // Its reader may have cached the lost pages. They reference only inherited blobs.
    if (!status.error().IsRetryable() && version.state == VersionState::kDeleted &&
        IsInherited(context_.epoch(), version)) {
      LogWarning(
          "a pinned, deleted version is unreadable, so collection keeps its dataset's inherited "
          "blobs",
          {{"dataset", plan.state->name},
           {"version", version.number},
           {"cause", status.error().message}});
      plan.has_marked_inherited_blobs = false;
      continue;
    }
    // Incomplete marks never sweep, but a retry succeeds if another collector removed the version.
    const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(plan.state->name);
    if (!state) co_return std::unexpected(state.error());
    const VersionRecord* current = (*state)->FindVersion(version.number);
    if (current == nullptr || current->state >= VersionState::kCollecting) {
      co_return MakeError(ErrorCode::kUnavailable, "another collection removed version {}",
                          version.number);
    }
    co_return AddContext(status.error(), std::format("manifest of version {}", version.number));
  }
  co_return {};
}

Task<Status> Collector::MarkUnadoptedBlobs(const Plan& plan, MarkSet& marks) {
  ManifestWalker walker = MakeMarkingWalker(context_, marks);
  for (const VersionRecord& version : plan.state->GetRecords<VersionRecord>()) {
    if (version.IsTombstone() || plan.ownership->OwnsVersion(version) ||
        plan.unadopted_versions.contains(version.number))
      continue;
    const Status status = co_await walker.Walk(DecodeBase64(version.manifest_root_base64));
    if (!status && status.error().IsRetryable()) co_return status;
  }
  co_return {};
}

Task<Status> Collector::SweepBlobs(const Plan& plan, const MarkSet& marks, CollectionMode mode,
                                   wire::CollectReplyT& report) {
  const uint64_t epoch_number = context_.epoch().number;
  const auto is_retained = [&](const DatasetState& current, const SourceObject& blob) {
    const std::string attempt(GetBlobAttempt(blob.key));
    const auto* draft = plan.state->FindRecord<DraftRecord>(attempt);
    // A rollback can reopen an aborted draft until the source has its record.
    const bool is_open =
        draft != nullptr && !draft->IsTombstone() && !plan.attempts.contains(attempt);
    const bool may_be_unmarked =
        !plan.has_marked_inherited_blobs && !IsOwnAttempt(context_.epoch(), attempt);
    return is_open || may_be_unmarked ||
           HasBegunSince(*plan.state, current, epoch_number, attempt) || !IsBlobName(blob.key) ||
           !marks.IsGarbage(blob.key);
  };
  const auto report_if_unowned = [&](const SourceObject& blob) {
    const std::string_view attempt = GetBlobAttempt(blob.key);
    if (plan.ownership->OwnsAttempt(attempt)) return false;
    if (plan.ownership->CanAdopt(attempt)) report.unadopted_bytes += blob.size;
    return true;
  };
  const auto sweep_page = [&](std::vector<SourceObject> page) -> Task<Status> {
    const Result<DatasetStatePtr> current = co_await context_.datasets.ReadState(plan.state->name);
    if (!current) co_return std::unexpected(current.error());
    // A rollback repeats attempt numbers, so HasBegunSince could miss a new attempt.
    if ((*current)->generation != plan.state->generation)
      co_return MakeError(ErrorCode::kUnavailable, "etcd restarted or failed during the sweep");
    std::erase_if(page, std::bind_front(is_retained, std::cref(**current)));
    std::erase_if(page, report_if_unowned);
    if (page.empty()) co_return {};
    // The listing may have come from another disk.
    if (Status status = co_await context_.watermarks.CheckSource(); !status) co_return status;
    report.blob_count += page.size();
    if (mode == CollectionMode::kDryRun) co_return co_await PredictFreedBytes(page, report);
    co_return co_await DeleteBlobs(plan.state->name, page, report);
  };
  BlobSelection selection{plan.state->name, plan.swept_attempts, marks.GetFirstPartition(),
                          marks.GetLastPartition()};
  co_return co_await ForEachBlobPage(context_.source, std::move(selection), sweep_page);
}

Task<Status> Collector::DeleteBlobs(const std::string& dataset,
                                    const std::vector<SourceObject>& blobs,
                                    wire::CollectReplyT& report) {
  // As a job of its own, a dataset's batches take turns with other datasets' and with the records.
  const DeleteResults results = co_await context_.source.DeleteBlobs(
      {std::from_range, blobs | std::views::transform(&SourceObject::key)},
      ComputeHash64(AsBytes(dataset)));
  Status status;
  for (const auto& [blob, result] : std::views::zip(blobs, results)) {
    if (status) status = DiscardValue(result);
    if (result != DeleteOutcome::kFreed) continue;
    report.freed_bytes += blob.size;
    freed_bytes_ += blob.size;
  }
  co_return status;
}

// The first blob stands for its page. Only a deletion shows that the bucket also keeps a blob that
// predates its versioning.
Task<Status> Collector::PredictFreedBytes(const std::vector<SourceObject>& blobs,
                                          wire::CollectReplyT& report) {
  const SourceConfig& source = context_.config.source;
  if (!blobs.empty() && !source.url.empty() && source.s3.keep_deleted_versions) {
    const auto first = co_await context_.source.Stat({.key = blobs.front().key});
    if (!first && first.error().code != ErrorCode::kNotFound) co_return DiscardValue(first);
    if (first && first->is_versioned) co_return {};
  }
  for (const SourceObject& blob : blobs) report.freed_bytes += blob.size;
  co_return {};
}

Task<Status> Collector::FinishPlan(const Plan& plan) {
  const auto finish_version = [](DatasetTransaction& transaction, VersionRecord version) {
    if (version.state != VersionState::kCollecting) return;
    version.manifest_root_base64.clear();
    transaction.SetRecordState(std::move(version), VersionState::kCollected);
  };
  const auto finish_draft = [](DatasetTransaction& transaction, const DraftRecord& draft) {
    if (draft.state == DraftState::kAborted)
      transaction.SetRecordState(draft, DraftState::kCollected);
  };
  const std::string& dataset = plan.state->name;
  for (const std::string& attempt : plan.attempts)
    co_await RemoveAttemptDirectoryIfEmpty(context_, dataset, attempt);
  const auto finish_sweep = [&](DatasetTransaction& transaction) -> Status {
    if (transaction.state().head.unswept_version == plan.state->head.unswept_version)
      transaction.MutateHead().unswept_version = 0;
    return {};
  };
  Status status = co_await context_.datasets.UpdateEachRecord<VersionRecord>(
      dataset, GetIds(plan.versions), finish_version);
  if (status && plan.state->head.unswept_version != 0)
    status = co_await context_.datasets.UpdateRecords(dataset, 1, finish_sweep);
  if (!status) co_return status;
  co_return co_await context_.datasets.UpdateEachRecord<DraftRecord>(dataset, GetIds(plan.attempts),
                                                                     finish_draft);
}

}  // namespace tidepool
