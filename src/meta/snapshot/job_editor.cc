#include "meta/snapshot/job_editor.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "meta/drafts/draft_service.h"
#include "meta/records/snapshot_lineage.h"

namespace tidepool {
namespace {

constexpr size_t kMaxFencedTokenCount = 32;
constexpr size_t kMaxUploadResultCount = 4;
constexpr size_t kMaxErrorMessageSize = 1024;
constexpr uint32_t kMaxBallotIncrement = 1 << 20;

bool IsCompleteVersion(const VersionRecord& version) {
  return version.state <= VersionState::kDeleting && !version.is_partial;
}

wire::SavedStateT DescribeVersion(const VersionRecord& version) {
  return {.name = version.draft,
          .total_bytes = version.total_bytes,
          .completed_at_ms = version.published_at_ms,
          .version = version.number,
          .content_id = ComputeContentId(GetManifestRoot(&version))};
}

// The commit of an earlier job's checkpoint would end the attempt that begins.
void AbortForeignSaves(DatasetTransaction& transaction) {
  const auto is_foreign_save = [](const DraftRecord& draft) {
    return draft.state == DraftState::kOpen && draft.is_checkpoint && draft.base_version == 0 &&
           !ParseUploadToken(draft.token);
  };
  // The newest come first. A job has one such draft, besides abandoned ones.
  for (size_t count = 0; count < kMaxAbortedDraftCount; ++count) {
    const auto* draft = transaction.state().FindLastRecord<DraftRecord>(is_foreign_save);
    if (draft == nullptr) return;
    AbortAttempt(transaction, *draft, "fenced by a job that began later");
  }
}

Error MakeSaveError(const wire::SnapshotId& id, std::string_view reason) {
  return {ErrorCode::kConflict,
          std::format("the durable save of step {} was abandoned: {}", id.step(), reason)};
}

}  // namespace

wire::SnapshotJobRecordT DecodeJobRecord(const std::string& value) {
  auto record = Deserialize<wire::SnapshotJobRecordT>(AsBytes(value)).value_or({});
  if (!record.job) record.job = std::make_unique<wire::SnapshotJobT>();
  if (!record.join) record.join = std::make_unique<wire::JoinJobRequestT>();
  if (!record.uploader) record.uploader = std::make_unique<wire::JoinJobRequestT>();
  return record;
}

JobEditor::JobEditor(DatasetTransaction& transaction, const Dependencies& dependencies)
    : transaction_(transaction),
      dependencies_(dependencies),
      key_(GetSnapshotJobKey(state().name)),
      record_(DecodeJobRecord(transaction.GetValue(key_))) {}

Status JobEditor::Join(const wire::JoinJobRequestT& request) {
  if (request.token == record_.join->token) return CheckRepeatedJoin(request);
  if (std::ranges::contains(record_.fenced_token_hashes, ComputeHash64(AsBytes(request.token)))) {
    return MakeError(ErrorCode::kConflict,
                     "a later attempt on dataset '{}' has replaced the one with attempt_token "
                     "{:?}: each launch needs a new token",
                     request.dataset, request.token);
  }
  uint64_t number = std::max(job_.attempt.number(), FindNewestPublisher(state()).number());
  for (const IndexedSnapshot& snapshot : dependencies_.reports.GetSnapshots())
    number = std::max(number, snapshot.id.attempt().number());
  number = std::max<uint64_t>(number + 1, std::max<int64_t>(transaction_.now_ms(), 0));
  if (request.version) {
    if (const auto version = state().ResolveVersion(*request.version); !version)
      return std::unexpected(version.error());
  }
  if (request.predecessor_nonce && request.predecessor_nonce != job_.attempt.nonce()) return {};
  const Status status = BeginAttempt({number, dependencies_.random()}, request);
  if (status) AbortForeignSaves(transaction_);
  return status;
}

Status JobEditor::CheckRepeatedJoin(const wire::JoinJobRequestT& request) const {
  const wire::JoinJobRequestT& first = *record_.join;
  if (job_.phase == wire::JobPhase::Running) {
    return MakeError(ErrorCode::kConflict,
                     "all ranks with attempt_token {:?} have already restored dataset '{}': each "
                     "launch needs a new token",
                     request.token, request.dataset);
  }
  if (request.rank_count == first.rank_count && request.version == first.version &&
      request.should_restore == first.should_restore) {
    return {};
  }
  return MakeError(ErrorCode::kConflict,
                   "another rank with attempt_token {:?} passed other options: rank_count {}, "
                   "version {} and should_restore {}",
                   request.token, first.rank_count,
                   first.version ? std::to_string(*first.version) : "unset", first.should_restore);
}

Result<JobEditor::Offer> JobEditor::ChooseOffer(const wire::JoinJobRequestT& join,
                                                const wire::SavedStateT* snapshot,
                                                uint64_t rejected_version) const {
  if (join.version) {
    const auto version = state().ResolveVersion(*join.version);
    return version && rejected_version == 0 ? Offer{.version = *version}
                                            : Offer{.has_failed = true};
  }
  if (!join.should_restore) return Offer{};
  const auto* version = state().FindLastRecord<VersionRecord>([&](const VersionRecord& other) {
    return IsCompleteVersion(other) && (rejected_version == 0 || other.number < rejected_version);
  });
  if (snapshot != nullptr && (version == nullptr || !IsNewerThanSnapshot(*version, *snapshot)))
    return Offer{.is_snapshot = true};
  if (version == nullptr) return Offer{.has_failed = rejected_version != 0};
  if (version->IsVisible()) return Offer{.version = version};
  return MakeError(ErrorCode::kUnavailable, "version {} of dataset '{}' is being committed",
                   version->number, state().name);
}

void JobEditor::ApplyOffer(const Offer& offer) {
  has_job_changed_ = true;
  job_.phase = offer.has_failed ? wire::JobPhase::Failed : wire::JobPhase::Restoring;
  job_.offered_state.reset();
  if (offer.is_snapshot)
    job_.offered_state = std::make_unique<wire::SavedStateT>(job_.snapshots.front());
  if (offer.version != nullptr)
    job_.offered_state = std::make_unique<wire::SavedStateT>(DescribeVersion(*offer.version));
  // By the invariant, a snapshot that is not older than the upload continues it.
  if (job_.upload && (!offer.is_snapshot || IsSavedBefore(job_.offered_state->id, job_.upload->id)))
    AbortUpload(MakeSaveError(job_.upload->id, "a later attempt restores another state"));
}

void JobEditor::ReplaceAttempt(const wire::AttemptId& id) {
  has_job_changed_ = true;
  if (!record_.join->token.empty()) {
    std::vector<uint64_t>& hashes = record_.fenced_token_hashes;
    if (hashes.size() >= kMaxFencedTokenCount) hashes.erase(hashes.begin());
    hashes.push_back(ComputeHash64(AsBytes(record_.join->token)));
  }
  *record_.join = {};
  record_.rejected_version = 0;
  record_.known_version = state().head.last_version;
  job_.attempt = id;
  job_.rank_count = 0;
  job_.phase = wire::JobPhase::Restoring;
  job_.ballot = 0;
  job_.offered_state.reset();
  job_.min_step = 0;
  job_.min_durable_step = 0;
}

Status JobEditor::BeginAttempt(const wire::AttemptId& id, const wire::JoinJobRequestT& join) {
  const Result<Offer> offer =
      ChooseOffer(join, job_.snapshots.empty() ? nullptr : &job_.snapshots.front(), 0);
  if (!offer) return std::unexpected(offer.error());
  ReplaceAttempt(id);
  *record_.join = join;
  job_.rank_count = join.rank_count;
  job_.ballot = 1;
  ApplyOffer(*offer);
  if (join.version || !join.should_restore) job_.snapshots.clear();
  return {};
}

void JobEditor::DropSnapshots(const std::string& reason) {
  if (!job_.snapshots.empty()) has_job_changed_ = true;
  job_.snapshots.clear();
  if (job_.upload) AbortUpload(MakeSaveError(job_.upload->id, reason));
}

void JobEditor::AdvanceBallot(const IndexedAttempt& attempt) {
  has_job_changed_ = true;
  const uint32_t highest = std::max({job_.ballot, attempt.loaded_ballot, attempt.rejected_ballot});
  if (highest > UINT32_MAX - kMaxBallotIncrement) {
    job_.phase = wire::JobPhase::Failed;
    return;
  }
  job_.ballot = highest + 1 + (dependencies_.random() % kMaxBallotIncrement);
}

Status JobEditor::ApplyReports() {
  const ReportIndex& reports = dependencies_.reports;
  CheckUpload();
  if (std::erase_if(job_.snapshots, std::bind_front(IsUndoneByDeletion, std::cref(state()))) != 0)
    has_job_changed_ = true;
  const IndexedAttempt* attempt = reports.FindNewestAttempt();
  if (attempt == nullptr || IsFenced(job_, attempt->id)) return {};
  if (Status status = RestoreLostAttempt(*attempt); !status) return status;
  FenceIfSuperseded();
  if (!IsSameAttempt(job_.attempt, attempt->id) || attempt->join.rank_count != job_.rank_count)
    return {};
  if (job_.phase == wire::JobPhase::Restoring) return CountVotes(*attempt);
  if (job_.phase != wire::JobPhase::Running) return {};
  for (const IndexedSnapshot& snapshot : reports.GetSnapshots()) {
    if (!IsSameAttempt(snapshot.id.attempt(), job_.attempt)) continue;
    ResolveDurableSave(*attempt, snapshot);
    ResolveSnapshot(*attempt, snapshot);
  }
  return {};
}

void JobEditor::FenceIfSuperseded() {
  const VersionRecord* foreign = FindNewestForeignVersion(state(), /*needs_checkpoint=*/true);
  if (job_.rank_count != 0 && foreign != nullptr && foreign->number > record_.known_version)
    ReplaceAttempt({job_.attempt.number() + 1, dependencies_.random()});
}

Status JobEditor::RestoreLostAttempt(const IndexedAttempt& attempt) {
  const bool is_known = IsSameAttempt(job_.attempt, attempt.id) && job_.rank_count != 0;
  if (is_known && (attempt.running_ballot == 0 || attempt.running_ballot == job_.ballot ||
                   job_.phase == wire::JobPhase::Running)) {
    return {};
  }
  const std::string reason = "the catalog has lost the state that its successor restored";
  // A dead job that wakes must not follow the versions of its successor.
  if (const wire::AttemptId publisher = FindNewestPublisher(state());
      publisher.number() > attempt.id.number()) {
    ReplaceAttempt(publisher);
    DropSnapshots(reason);
    return {};
  }
  if (attempt.running_ballot == 0) {
    if (Status status = BeginAttempt(attempt.id, attempt.join); !status) return status;
    AdvanceBallot(attempt);  // Ranks may be loading the lost offer of the first ballot.
    return {};
  }
  if (!is_known) ReplaceAttempt(attempt.id);
  has_job_changed_ = true;
  *record_.join = attempt.join;
  job_.rank_count = attempt.join.rank_count;
  job_.phase = wire::JobPhase::Running;
  job_.ballot = attempt.running_ballot;
  // Nothing orders the reported saves and a version of another writer any more.
  job_.min_step = std::max(job_.min_step, attempt.min_step);
  if (const VersionRecord* foreign = FindNewestForeignVersion(state());
      foreign != nullptr && foreign->number == GetLatestNumber(state()) &&
      std::cmp_greater(foreign->published_at_ms, attempt.id.number())) {
    record_.known_version = foreign->number - 1;
    abandonment_reason_ = std::format(
        "the catalog was lost, and another writer has published version {}", foreign->number);
  } else if (GetLatestNumber(state()) < state().head.last_version) {
    abandonment_reason_ = "the catalog was lost, and the newest version is deleted";
  }
  job_.offered_state.reset();
  DropSnapshots(reason);
  return {};
}

Status JobEditor::CountVotes(const IndexedAttempt& attempt) {
  const bool is_snapshot = job_.offered_state && job_.offered_state->version == 0;
  const bool has_all_loaded =
      attempt.loaded_ballot == job_.ballot && attempt.loaded_count == job_.rank_count;
  if (attempt.running_ballot == job_.ballot ||
      (has_all_loaded && attempt.rejected_ballot < job_.ballot)) {
    has_job_changed_ = true;
    job_.phase = wire::JobPhase::Running;
    if (!is_snapshot) job_.snapshots.clear();
  } else if (std::max(attempt.loaded_ballot, attempt.rejected_ballot) > job_.ballot) {
    AdvanceBallot(attempt);  // The catalog has lost that ballot, so the ranks vote again.
  } else if (attempt.rejected_ballot == job_.ballot) {
    const uint64_t rejected_version =
        job_.offered_state && !is_snapshot ? job_.offered_state->version : record_.rejected_version;
    // An expiry may have removed the offered snapshot.
    const size_t rejected_count = is_snapshot && !job_.snapshots.empty() ? 1 : 0;
    const Result<Offer> offer = ChooseOffer(
        *record_.join,
        rejected_count < job_.snapshots.size() ? &job_.snapshots[rejected_count] : nullptr,
        rejected_version);
    if (!offer) return std::unexpected(offer.error());
    if (rejected_count != 0) job_.snapshots.erase(job_.snapshots.begin());
    record_.rejected_version = rejected_version;
    ApplyOffer(*offer);
    AdvanceBallot(attempt);
  }
  return {};
}

void JobEditor::ResolveSnapshot(const IndexedAttempt& attempt, const IndexedSnapshot& snapshot) {
  const uint64_t step = snapshot.id.step();
  const bool is_complete = snapshot.replicated_count == job_.rank_count;
  if (step < job_.min_step ||
      (!is_complete && snapshot.conflict.empty() && step >= attempt.min_step)) {
    return;
  }
  has_job_changed_ = true;
  job_.min_step = step + 1;
  if (!is_complete || !snapshot.conflict.empty()) return;
  std::erase_if(job_.snapshots, [&](const wire::SavedStateT& older) {
    return !job_.upload || !IsSameSnapshot(older.id, job_.upload->id);
  });
  job_.snapshots.insert(job_.snapshots.begin(), {.id = snapshot.id,
                                                 .name = snapshot.name,
                                                 .rank_count = job_.rank_count,
                                                 .copy_count = snapshot.min_copy_count,
                                                 .total_bytes = snapshot.total_bytes,
                                                 .completed_at_ms = transaction_.now_ms(),
                                                 .last_version = state().head.last_version,
                                                 .latest_version = GetLatestNumber(state())});
}

void JobEditor::ResolveDurableSave(const IndexedAttempt& attempt, const IndexedSnapshot& snapshot) {
  const uint64_t step = snapshot.id.step();
  const bool is_uploading = job_.upload && IsSameSnapshot(job_.upload->id, snapshot.id);
  if (step < job_.min_durable_step || (!snapshot.is_durable && !is_uploading)) return;
  std::string_view reason = abandonment_reason_;
  if (!snapshot.conflict.empty()) reason = snapshot.conflict;
  if (reason.empty() && step < attempt.min_durable_step)
    reason = "a rank has skipped it, or cannot provide its part";
  const bool is_abandoned = !reason.empty();
  if (is_uploading && is_abandoned) AbortUpload(MakeSaveError(snapshot.id, reason));
  // Results are recorded in the order of the steps.
  if (is_uploading || job_.upload) return;
  // Only a recovered catalog has the version of a save without its result.
  const std::string token = FormatUploadToken(snapshot.id);
  if (const auto* version = state().FindLastRecord<VersionRecord>(
          [&](const VersionRecord& other) { return other.token == token; })) {
    if (version->state != VersionState::kCommitting) RecordResult(snapshot.id, version->number);
  } else if (is_abandoned) {
    RecordResult(snapshot.id, std::unexpected(MakeSaveError(snapshot.id, reason)));
  } else {
    BeginUpload(snapshot);
  }
}

void JobEditor::BeginUpload(const IndexedSnapshot& snapshot) {
  const Result<DraftRecord> draft =
      dependencies_.open_draft(transaction_,
                               {.dataset = state().name,
                                .name = snapshot.name,
                                .token = FormatUploadToken(snapshot.id),
                                .is_checkpoint = true,
                                .names_fenced_attempt = true},
                               *record_.join);
  if (!draft) {
    RecordResult(snapshot.id, std::unexpected(draft.error()));
    return;
  }
  has_job_changed_ = true;
  *record_.uploader = *record_.join;
  record_.committer_id = dependencies_.committer_id;
  job_.upload = std::make_unique<wire::SnapshotUploadT>(
      wire::SnapshotUploadT{.id = snapshot.id,
                            .name = snapshot.name,
                            .rank_count = job_.rank_count,
                            .draft_attempt = draft->attempt});
}

void JobEditor::CheckUpload() {
  if (!job_.upload) return;
  const IndexedSnapshot* snapshot = dependencies_.reports.FindSnapshot(job_.upload->id);
  const auto* record = state().FindRecord<DraftRecord>(job_.upload->draft_attempt);
  if (const Status current = record == nullptr ? Status() : CheckUploadIsCurrent(state(), *record);
      !current) {
    abandonment_reason_ = current.error().message;
    AbortUpload(MakeSaveError(job_.upload->id, abandonment_reason_));
  } else if (const auto draft = FindOpenDraft(state(), job_.upload->draft_attempt); !draft) {
    AbortUpload(MakeSaveError(job_.upload->id, draft.error().message));
  } else if (snapshot != nullptr && !snapshot->conflict.empty()) {
    AbortUpload(MakeSaveError(snapshot->id, snapshot->conflict));
  }
}

void JobEditor::AbortUpload(const Error& error) {
  const std::string& attempt = job_.upload->draft_attempt;
  if (FindVersionOfAttempt(state(), attempt) != nullptr) return;
  if (const auto draft = FindOpenDraft(state(), attempt))
    AbortAttempt(transaction_, **draft, error.message);
  RecordResult(job_.upload->id, std::unexpected(error));
}

void JobEditor::RecordResult(wire::SnapshotId id, const Result<uint64_t>& version) {
  has_job_changed_ = true;
  wire::UploadResultT result{.id = id, .version = version.value_or(0)};
  if (!version) {
    result.error_code = std::to_underlying(version.error().code);
    result.error_message = version.error().message.substr(0, kMaxErrorMessageSize);
  }
  job_.upload_results.insert(job_.upload_results.begin(), std::move(result));
  if (job_.upload_results.size() > kMaxUploadResultCount) job_.upload_results.pop_back();
  if (IsSameAttempt(id.attempt(), job_.attempt))
    job_.min_durable_step = std::max(job_.min_durable_step, id.step() + 1);
  job_.upload.reset();
  // Only the upload keeps a second snapshot.
  if (job_.snapshots.size() > 1) job_.snapshots.resize(1);
}

void JobEditor::ConfirmUpload(const std::string& draft_attempt) {
  if (!job_.upload || job_.upload->draft_attempt != draft_attempt) return;
  has_record_changed_ = true;
  ++record_.upload_confirmation_count;
}

void JobEditor::CompleteUpload(const std::string& draft_attempt) {
  if (!job_.upload || job_.upload->draft_attempt != draft_attempt) return;
  const VersionRecord* version = FindVersionOfAttempt(state(), draft_attempt);
  if (version != nullptr && version->state != VersionState::kCommitting)
    RecordResult(job_.upload->id, version->number);
}

void JobEditor::FailUpload(const std::string& draft_attempt, const Error& error) {
  if (job_.upload && job_.upload->draft_attempt == draft_attempt) AbortUpload(error);
}

void JobEditor::ConfirmRank() {
  has_record_changed_ = true;
  ++record_.rank_confirmation_count;
}

void JobEditor::Expire() {
  DropSnapshots("the job has had no rank for snapshot_timeout");
  for (const IndexedSnapshot& snapshot : dependencies_.reports.GetSnapshots()) {
    const wire::SnapshotId& id = snapshot.id;
    if (job_.upload || !IsSnapshotNeeded(job_, id, snapshot.is_durable)) continue;
    if (!IsSameAttempt(job_.attempt, id.attempt())) ReplaceAttempt(id.attempt());
    has_job_changed_ = true;
    job_.min_step = std::max(job_.min_step, id.step() + 1);
    job_.min_durable_step = std::max(job_.min_durable_step, id.step() + 1);
  }
}

void JobEditor::Store(uint64_t known_revision) {
  if (has_job_changed_ || (job_.revision != 0 && job_.revision < known_revision)) {
    has_record_changed_ = true;
    job_.dataset = state().name;
    job_.revision = std::max<uint64_t>(std::max(job_.revision, known_revision) + 1,
                                       std::max<int64_t>(transaction_.now_ms(), 0) * 1000);
  }
  if (has_record_changed_) transaction_.PutValue(key_, SerializeToString(record_));
}

}  // namespace tidepool
