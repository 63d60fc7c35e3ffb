#include "meta/collector.h"

#include <algorithm>
#include <utility>

#include "base/base64.h"
#include "base/log.h"
#include "format/blob_name.h"
#include "format/manifest_cursor.h"
#include "meta/draft_service.h"
#include "meta/process_pin_service.h"
#include "meta/record_verification.h"
#include "meta/source_records.h"

namespace tidepool {
namespace {

constexpr size_t kDeleteConcurrency = 16;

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

// Calls `update(transaction, record)` on each record in `ids` that is still in `expected_state`.
template <typename Record, typename Update>
Task<Status> UpdateEach(DatasetStore& datasets, const std::string& dataset,
                        std::vector<std::string> ids, decltype(Record::state) expected_state,
                        Update update) {
  co_return co_await ForEachConcurrently(ids.size(), kMaxKeysPerTransaction, [&](size_t index) {
    return datasets.UpdateRecords(
        dataset, 1, [&, index](DatasetTransaction& transaction) -> Status {
          const auto* record = transaction.state().FindRecord<Record>(ids[index]);
          if (record != nullptr && record->state == expected_state) update(transaction, *record);
          return {};
        });
  });
}

std::vector<std::string> GetIds(const std::set<uint64_t>& versions) {
  return versions | std::views::transform(FormatSequenceNumber) | std::ranges::to<std::vector>();
}

std::vector<std::string> GetIds(const std::set<std::string>& attempts) {
  return {std::from_range, attempts};
}

}  // namespace

Collector::Plan::Plan(DatasetStatePtr snapshot) : state(std::move(snapshot)) {
  for (const VersionRecord& version : state->GetRecords<VersionRecord>()) {
    if (version.state == VersionState::kCollecting) versions.insert(version.number);
  }
  for (const DraftRecord& draft : state->GetRecords<DraftRecord>()) {
    if (draft.state == DraftState::kAborted) attempts.insert(draft.attempt);
  }
}

Task<Result<wire::CollectReplyT>> Collector::Collect(CollectionMode mode) {
  const Permit lock = co_await lock_.Acquire();
  const auto states = co_await context_.datasets.ReadAllStates();
  if (!states) co_return std::unexpected(states.error());
  wire::CollectReplyT report;
  Status result;
  for (const DatasetStatePtr& state : *states) {
    const Status status = co_await CollectDataset(state, mode, report);
    if (result && !status)
      result = AddContext(status.error(), std::format("cannot collect dataset '{}'", state->name));
  }
  if (mode != CollectionMode::kDryRun) freed_bytes_ += report.freed_bytes;
  co_return result.transform([&] { return report; });
}

Task<Status> Collector::CollectDataset(DatasetStatePtr state, CollectionMode mode,
                                       wire::CollectReplyT& report) {
  Result<Plan> plan = co_await ProposePlan(state);
  if (!plan) co_return std::unexpected(plan.error());
  if (mode == CollectionMode::kBackground && plan->versions.empty() && plan->attempts.empty())
    co_return {};
  if (Status status = co_await VerifyRecords(context_, state->name); !status) co_return status;
  if (mode != CollectionMode::kDryRun) plan = co_await CommitPlan(*plan);
  if (!plan) co_return std::unexpected(plan.error());

  if (Status status = co_await DeleteGarbage(*plan, mode, report); !status) co_return status;
  report.version_count += plan->versions.size();
  report.draft_count += plan->attempts.size();
  if (mode == CollectionMode::kDryRun) co_return {};
  co_return co_await FinishPlan(*plan);
}

Task<Result<Collector::Plan>> Collector::ProposePlan(DatasetStatePtr state) {
  Plan plan(state);
  for (const DraftRecord& draft : state->GetRecords<DraftRecord>()) {
    const Result<bool> is_abandoned = co_await IsAbandoned(state->name, draft);
    if (!is_abandoned) co_return std::unexpected(is_abandoned.error());
    if (*is_abandoned) plan.attempts.insert(draft.attempt);
  }
  std::set<uint64_t> candidates;
  for (const VersionRecord& version : state->GetRecords<VersionRecord>()) {
    if (version.state == VersionState::kDeleted && !IsHeldByRecord(*state, version.number))
      candidates.insert(version.number);
  }
  const auto may_have_lost_pin = [&](uint64_t number) {
    return rollbacks_.PredatesObservation(state->name, number);
  };
  if (std::ranges::any_of(candidates, may_have_lost_pin) && !co_await rollbacks_.WaitForReports()) {
    LogInfo("collection waits for the heartbeats of listed hosts", {{"dataset", state->name}});
    std::erase_if(candidates, may_have_lost_pin);
  }
  if (candidates.empty()) co_return plan;

  // A host restores its pins before it stops being awaited, so the reads are in the reverse order.
  const Result<std::set<std::string>> awaited_hosts = co_await ReadAwaitedHosts(context_.catalog);
  if (!awaited_hosts) co_return std::unexpected(awaited_hosts.error());
  if (!awaited_hosts->empty()) {
    std::erase_if(candidates,
                  [&](uint64_t number) { return state->FindVersion(number)->is_recovered; });
  }
  const Status status = co_await ScanPinGroups(
      context_.catalog, state->name,
      [&](const wire::PinGroupT& group) { candidates.erase(group.version); });
  if (!status) co_return std::unexpected(status.error());
  plan.versions.merge(candidates);
  co_return plan;
}

Task<Result<bool>> Collector::IsAbandoned(const std::string& dataset, const DraftRecord& draft) {
  if (draft.state != DraftState::kOpen) {
    draft_progress_.erase(draft.attempt);
    co_return false;
  }
  // The wall clock covers restarts of this node, and the monotonic clock covers wrong wall clocks.
  const Clock& clock = context_.runtime.clock();
  const auto is_expired = [&](const DraftProgress& progress) {
    const WallTime cutoff = clock.GetWallTime() - context_.config.draft_timeout;
    return clock.Now() - progress.observed_at >= context_.config.draft_timeout ||
           (progress.last_upload <= cutoff && draft.created_at_ms <= ToUnixMilliseconds(cutoff));
  };
  const auto [entry, is_new] =
      draft_progress_.try_emplace(draft.attempt, WallTime::min(), clock.Now());
  DraftProgress& progress = entry->second;
  if (!is_new && !is_expired(progress)) co_return false;

  WallTime last_upload = WallTime::min();
  const auto find_last_upload = [&](std::vector<SourceObject> page) -> Task<Status> {
    for (const SourceObject& blob : page)
      last_upload = std::max(last_upload, blob.modification_time);
    co_return {};
  };
  const Status status = co_await ForEachSourcePage(
      context_.source, GetAttemptPrefix(dataset, draft.attempt), find_last_upload);
  if (!status) co_return std::unexpected(status.error());
  if (last_upload != progress.last_upload) progress = {last_upload, clock.Now()};
  co_return is_expired(progress);
}

Task<Result<Collector::Plan>> Collector::CommitPlan(const Plan& proposal) {
  const std::string& dataset = proposal.state->name;
  const auto abort_draft = [](DatasetTransaction& transaction, const DraftRecord& draft) {
    AbortAttempt(transaction, draft, "aborted after draft_timeout without an upload");
  };
  // The scan of the process pins missed only pins that were created after the proposal's snapshot.
  const auto start_collecting = [&](DatasetTransaction& transaction, const VersionRecord& version) {
    if (version.late_pin_count == proposal.state->FindVersion(version.number)->late_pin_count) {
      transaction.SetRecordState(version, VersionState::kCollecting);
    }
  };
  Status status = co_await UpdateEach<DraftRecord>(
      context_.datasets, dataset, GetIds(proposal.attempts), DraftState::kOpen, abort_draft);
  if (status) {
    status =
        co_await UpdateEach<VersionRecord>(context_.datasets, dataset, GetIds(proposal.versions),
                                           VersionState::kDeleted, start_collecting);
  }
  if (!status) co_return std::unexpected(status.error());

  const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(dataset);
  if (!state) co_return std::unexpected(state.error());
  Plan plan(*state);
  // Neither a recovery nor a restored snapshot may bring back a version whose blobs are gone.
  const std::vector<std::string> ids = GetIds(plan.versions);
  status = co_await ForEachConcurrently(ids.size(), kSourceRecordConcurrency, [&](size_t index) {
    return context_.records.WriteVersion(dataset,
                                         *plan.state->FindRecord<VersionRecord>(ids[index]));
  });
  if (status) status = co_await context_.records.RollForward(dataset);
  if (status) status = co_await context_.catalog.AdvanceWatermark();
  co_return status.transform([&] { return std::move(plan); });
}

Task<Status> Collector::DeleteGarbage(const Plan& plan, CollectionMode mode,
                                      wire::CollectReplyT& report) {
  const std::string& dataset = plan.state->name;
  MarkSet marks(context_.config.gc_memory / sizeof(uint64_t));
  Status status;
  if (mode == CollectionMode::kBackground && plan.versions.empty()) {
    // No version references an aborted attempt, so no manifest needs to be read.
    for (const std::string& attempt : plan.attempts) {
      if (status)
        status = co_await SweepBlobs(plan, GetAttemptPrefix(dataset, attempt), marks, mode, report);
    }
    co_return status;
  }
  for (bool has_pass = true; status && has_pass; has_pass = marks.StartNextPass()) {
    status = co_await MarkBlobs(plan, marks);
    if (status) status = co_await SweepBlobs(plan, GetDatasetPrefix(dataset), marks, mode, report);
  }
  co_return status;
}

Task<Status> Collector::MarkBlobs(const Plan& plan, MarkSet& marks) {
  for (const VersionRecord& version : plan.state->GetRecords<VersionRecord>()) {
    if (version.IsTombstone() || plan.versions.contains(version.number)) continue;
    const Status status = co_await WalkManifestBlobs(
        context_.MakeBoundedPageLoader(), DecodeBase64(version.manifest_root_base64),
        [&](const std::string& name) { marks.Mark(name); });
    if (status) continue;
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
  marks.FinishMarking();
  co_return {};
}

Task<Status> Collector::SweepBlobs(const Plan& plan, std::string blob_prefix, const MarkSet& marks,
                                   CollectionMode mode, wire::CollectReplyT& report) {
  const std::string prefix = GetDatasetPrefix(plan.state->name);
  const std::string first_new_attempt =
      FormatAttemptPrefix(context_.catalog.epoch().number, plan.state->head.attempt_count + 1);
  const auto is_retained = [&](const SourceObject& blob) {
    const std::string attempt =
        blob.key.substr(prefix.size(), blob.key.find('/', prefix.size()) - prefix.size());
    const auto* draft = plan.state->FindRecord<DraftRecord>(attempt);
    const bool is_open =
        draft != nullptr && draft->state == DraftState::kOpen && !plan.attempts.contains(attempt);
    return is_open || attempt >= first_new_attempt || !ValidateId("attempt", attempt) ||
           !marks.IsGarbage(blob.key);
  };
  const auto sweep_page = [&](std::vector<SourceObject> page) -> Task<Status> {
    std::erase_if(page, is_retained);
    report.blob_count += page.size();
    for (const SourceObject& blob : page) report.freed_bytes += blob.size;
    if (mode == CollectionMode::kDryRun) co_return {};
    co_return co_await ForEachConcurrently(page.size(), kDeleteConcurrency, [&](size_t index) {
      return context_.source.Delete(page[index].key);
    });
  };
  co_return co_await ForEachSourcePage(context_.source, std::move(blob_prefix), sweep_page);
}

Task<Status> Collector::FinishPlan(const Plan& plan) {
  const auto finish_version = [](DatasetTransaction& transaction, VersionRecord version) {
    version.manifest_root_base64.clear();
    transaction.SetRecordState(std::move(version), VersionState::kCollected);
  };
  const auto finish_draft = [](DatasetTransaction& transaction, const DraftRecord& draft) {
    transaction.SetRecordState(draft, DraftState::kCollected);
  };
  const std::string& dataset = plan.state->name;
  const Status status = co_await UpdateEach<VersionRecord>(
      context_.datasets, dataset, GetIds(plan.versions), VersionState::kCollecting, finish_version);
  if (!status) co_return status;
  co_return co_await UpdateEach<DraftRecord>(context_.datasets, dataset, GetIds(plan.attempts),
                                             DraftState::kAborted, finish_draft);
}

}  // namespace tidepool
