#include "meta/snapshot/job_tracker.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "control/audit_actions.h"

namespace tidepool {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kLocationPollInterval = 20ms;
// A reader waits as long for a silent holder that it knows.
constexpr Duration kUnknownHolderTimeout = 10s;
// The other metadata nodes leave the commit to the upload's committer for this long.
constexpr Duration kCommitTakeoverDelay = 2s;
constexpr Duration kCommitTakeoverDelayPerRank = 200us;
constexpr Duration kCommitRetryDelay = 1s;
constexpr Duration kUploadConfirmationInterval = 5s;
constexpr int kUploadStallIntervalCount = 30;
constexpr int kRankConfirmationsPerTimeout = 4;
constexpr int kCatalogSilenceIntervalCount = 2;
// The job's key, an aborted upload, a new draft and the one that it fences, twice.
constexpr size_t kMaxWriteCount = 8 + kMaxAbortedDraftCount;

PeerIdentity GetOwnerIdentity(const wire::JoinJobRequestT& join) {
  return {.roles = join.is_owner_admin ? kPublisherRoles : RoleSet{Role::kPublisher},
          .name = join.owner};
}

// A job's snapshots and upload belong to its owner, like a draft.
Status CheckJobPermission(const MetaConfig& config, const DatasetState& state,
                          const wire::SnapshotJobRecordT& record,
                          const wire::JoinJobRequestT& join) {
  const Permissions permissions(config.grants, join.owner, join.is_owner_admin);
  Status allowed = permissions.CheckPublish(state);
  if (!allowed || (record.job->snapshots.empty() && !record.job->upload) ||
      permissions.CheckDraft(state, {.owner = record.join->owner})) {
    return allowed;
  }
  return MakeError(ErrorCode::kPermissionDenied,
                   "{:?} needs a write grant for dataset {:?}: its snapshots belong to {:?}",
                   join.owner, state.name, record.join->owner);
}

// Marks `reporter` as disconnected if its latest request is cancelled.
class PollGuard {
 public:
  explicit PollGuard(Reporter& reporter) : reporter_(reporter), number_(++reporter.request_count) {
    reporter_.is_disconnected = false;
  }
  PollGuard(PollGuard&&) = delete;
  ~PollGuard() {
    if (!is_answered && reporter_.request_count == number_) reporter_.is_disconnected = true;
  }

  bool is_answered = false;

 private:
  Reporter& reporter_;
  uint64_t number_;
};

}  // namespace

void SetOwner(wire::JoinJobRequestT& join, const PeerIdentity& peer) {
  if (peer.roles.Contains(Role::kNode) && !join.owner.empty()) return;
  join.owner = peer.name;
  join.is_owner_admin = peer.roles.Contains(Role::kAdmin);
}

JobTracker::JobTracker(TrackerContext& context, std::string dataset)
    : context_(context),
      clock_(context.service.runtime.clock()),
      dataset_(std::move(dataset)),
      editor_dependencies_{
          .reports = reports_,
          .random = context.service.runtime.random(),
          .open_draft =
              [this](DatasetTransaction& transaction, const wire::DraftRequestT& request,
                     const wire::JoinJobRequestT& join) {
                const Permissions permissions(context_.service.config.grants, join.owner,
                                              join.is_owner_admin);
                return ValidateLabel("draft name", request.name)
                    .and_then([&] { return permissions.CheckPublish(transaction.state()); })
                    .and_then([&] {
                      return context_.drafts.OpenAttempt(transaction, request, permissions);
                    });
              },
          .committer_id = context.service.runtime.random()()},
      joins_({}, [this](const std::string& /*key*/, const JoinBatcher::Batch& batch) {
        return JoinBatch(batch);
      }) {
  tasks_.Spawn(FollowReports());
  tasks_.Spawn(SurveyPeriodically());
}

std::optional<uint32_t> JobTracker::CountLiveCopies(const wire::SnapshotJobT& job,
                                                    bool may_be_cached) const {
  if (may_be_cached && IsSameSnapshot(survey_.newest_id, job.snapshots.front().id))
    return survey_.live_copy_count;
  return SurveyHolders(reports_, job, clock_.Now()).live_copy_count;
}

bool JobTracker::IsIdle() const {
  return state_ && reports_.reporter_count() == 0 && job().snapshots.empty() && !job().upload;
}

Duration JobTracker::GetInterval() const {
  return std::max(context_.membership.heartbeat_interval(),
                  ComputeHeartbeatInterval(reports_.reporter_count()));
}

Task<Status> JobTracker::WaitUntilLoaded() {
  const TimePoint deadline = clock_.Now() + kHeartbeatInterval;
  while (!state_) {
    if (!co_await WaitUntil(clock_, deadline, directives_changed_))
      co_return MakeError(ErrorCode::kUnavailable, "the catalog in etcd does not answer");
  }
  co_return {};
}

Task<Result<wire::SnapshotJobT>> JobTracker::Join(wire::JoinJobRequestT request) {
  std::string key = SerializeToString(request);
  return joins_.Submit(std::move(key), std::move(request));
}

Task<Status> JobTracker::JoinBatch(const JoinBatcher::Batch& batch) {
  const wire::JoinJobRequestT& join = batch.front()->request;
  Status status = co_await UpdateRecord([&](JobEditor& editor) {
    return CheckJobPermission(context_.service.config, editor.state(), editor.record(), join)
        .and_then([&] { return editor.Join(join); });
  });
  if (!status) co_return status;
  wire::SnapshotJobT reply = job();
  reply.has_other_predecessor = record_.join->token != join.token;
  // The offer of anything but a snapshot says which version is the latest.
  if (!reply.has_other_predecessor && (!reply.offered_state || reply.offered_state->version != 0))
    status = co_await context_.service.lease.Require();
  reply.source = context_.service.SerializeLocation();
  for (const auto& entry : batch) entry->reply = reply;
  co_return status;
}

Task<Result<wire::PartLocationsT>> JobTracker::LocateParts(wire::LocatePartsRequestT request) {
  if (const Status status = co_await WaitUntilLoaded(); !status)
    co_return std::unexpected(status.error());
  const auto state = std::ranges::find_if(
      job().snapshots, [&](const auto& other) { return IsSameSnapshot(other.id, request.id); });
  const bool is_complete = state != job().snapshots.end();
  const uint32_t copy_count = is_complete ? state->copy_count : 1;
  wire::PartLocationsT locations;
  for (const uint32_t rank : request.ranks) {
    wire::PartLocationT location = LocatePart(reports_, request.id, rank, clock_.Now());
    while (CountCopies(location) < copy_count && !context_.has_all_reports()) {
      co_await clock_.Sleep(kLocationPollInterval);
      location = LocatePart(reports_, request.id, rank, clock_.Now());
    }
    // The caller would reject the snapshot, although another metadata node may know a holder.
    if (is_complete && MayHaveUnknownHolder(reports_, request.id, rank, clock_.Now())) {
      holder_deadline_ = std::min(holder_deadline_, clock_.Now() + kUnknownHolderTimeout);
      if (clock_.Now() < holder_deadline_) {
        co_return MakeError(ErrorCode::kUnavailable,
                            "no connected node has reported the part of rank {}", rank);
      }
    }
    locations.parts.push_back(std::move(location));
  }
  co_return locations;
}

Task<Result<wire::SnapshotPollReplyT>> JobTracker::Poll(wire::SnapshotPollRequestT request,
                                                        const PeerIdentity& peer) {
  const TimePoint start = clock_.Now();
  if (const Status status = co_await WaitUntilLoaded(); !status)
    co_return std::unexpected(status.error());
  const Duration interval = GetInterval();
  const std::shared_ptr<Reporter> reporter =
      reports_.RecordRequest({request.session_id, peer.name}, clock_.Now(), interval);
  wire::SnapshotPollReplyT reply;
  reply.interval_ms = static_cast<uint32_t>(interval / 1ms);
  if (request.known_revision > known_revision_ && request.known_revision < kMaxSnapshotCounter) {
    known_revision_ = request.known_revision;
    needs_read_ = true;
    reports_changed_.NotifyAll();
  }
  // The caller's timeout derives from the interval of the previous reply.
  const Duration delay =
      std::clamp<Duration>(request.interval_ms * 1ms, kHeartbeatInterval, interval);
  if (request.report_number > reporter->report_number) {
    const Result<bool> is_accepted = AcceptReport(reporter, request, peer);
    if (is_accepted != true)
      co_return is_accepted.transform([&](bool) { return std::move(reply); });
  }
  // The call may last an interval.
  std::ignore = std::exchange(request.sections, {});

  PollGuard guard(*reporter);
  const bool had_tasks = survey_.tasks.contains(reporter.get());
  while (job().revision <= request.known_revision &&
         (had_tasks || !survey_.tasks.contains(reporter.get()))) {
    if (!co_await WaitUntil(clock_, start + delay, directives_changed_)) break;
  }
  guard.is_answered = true;
  reply.directive = std::make_unique<wire::SnapshotDirectiveT>();
  wire::SnapshotDirectiveT& directive = *reply.directive;
  if (job().revision != 0) directive.job = std::make_unique<wire::SnapshotJobT>(job());
  directive.refusal = reporter->refusal;
  if (const auto tasks = survey_.tasks.find(reporter.get()); tasks != survey_.tasks.end()) {
    directive.uploads = tasks->second.uploads;
    directive.repairs = tasks->second.repairs;
  }
  co_return reply;
}

Result<bool> JobTracker::AcceptReport(const std::shared_ptr<Reporter>& reporter,
                                      const wire::SnapshotPollRequestT& request,
                                      const PeerIdentity& peer) {
  if (request.report.empty()) return false;
  auto decoded = Deserialize<wire::SnapshotReportT>(AsBytes(request.report));
  if (!decoded) return std::unexpected(decoded.error());
  wire::SnapshotReportT& report = *decoded;
  for (const wire::ReportSectionT& section : request.sections) {
    if (reports_.FindIndexedSection(*reporter, section) != nullptr ||
        (reports_.FindSnapshot(section.id) == nullptr &&
         !IsSnapshotNeeded(job(), section.id, /*is_durable=*/true))) {
      continue;
    }
    if (section.parts.empty()) return false;
    auto snapshot = Deserialize<wire::SnapshotReportT>(AsBytes(section.parts));
    if (!snapshot) return std::unexpected(snapshot.error());
    report.parts.append_range(snapshot->parts | std::views::as_rvalue);
  }
  if (!peer.roles.Contains(Role::kNode)) report.host.clear();
  reporter->refusal.clear();
  for (wire::AttemptReportT& attempt : report.attempts) {
    if (!attempt.join) continue;
    SetOwner(*attempt.join, peer);
    if (const Status allowed =
            CheckJobPermission(context_.service.config, *state_, record_, *attempt.join);
        !allowed) {
      reporter->refusal = allowed.error().message;
      attempt.join.reset();
    }
  }
  reports_.ApplyReport(reporter, request.report_number, std::move(report), request.sections, job());
  reports_changed_.NotifyAll();
  return true;
}

Task<Status> JobTracker::UpdateRecord(Edit edit) {
  const Permit permit = co_await update_mutex_.Acquire();
  const std::string key = GetSnapshotJobKey(dataset_);
  for (bool is_rolled_forward = false;; is_rolled_forward = true) {
    Status outcome;
    DatasetStatePtr state;
    const auto edit_record = [&](DatasetTransaction& transaction) -> Result<std::string> {
      JobEditor editor(transaction, editor_dependencies_);
      outcome = editor.ApplyReports();
      if (outcome && edit) outcome = edit(editor);
      editor.Store(known_revision_);
      state = &transaction.state() == transaction.snapshot().get()
                  ? transaction.snapshot()
                  : std::make_shared<DatasetState>(transaction.state());
      return transaction.GetValue(key);
    };
    Result<std::string> record = co_await context_.service.datasets.UpdateRecords(
        dataset_, kMaxWriteCount, edit_record, {key});
    if (!record) co_return std::unexpected(record.error());
    AdoptRecord(std::move(state), *std::move(record));
    if (GetErrorCode(outcome) != ErrorCode::kUnavailable || is_rolled_forward) co_return outcome;
    outcome = co_await context_.service.records.RollForward(dataset_);
    if (!outcome) co_return outcome;
  }
}

void JobTracker::AdoptRecord(DatasetStatePtr state, std::string encoded_record) {
  if (!std::exchange(state_, std::move(state))) directives_changed_.NotifyAll();
  last_read_time_ = clock_.Now();
  if (encoded_record == encoded_record_) return;
  encoded_record_ = std::move(encoded_record);
  const uint64_t previous_revision = job().revision;
  record_ = DecodeJobRecord(encoded_record_);
  known_revision_ = std::max(known_revision_, job().revision);
  last_change_time_ = clock_.Now();
  idle_duration_ = 0s;

  const std::string draft_attempt = job().upload ? job().upload->draft_attempt : "";
  if (draft_attempt != upload_.draft_attempt) {
    const auto* ended = state_->FindRecord<DraftRecord>(upload_.draft_attempt);
    if (ended != nullptr && ended->state == DraftState::kAborted) {
      // It writes the draft's record, without which a rollback of the catalog could reopen it.
      tasks_.Spawn([this, attempt = ended->attempt]() -> Task<> {
        std::ignore =
            co_await context_.drafts.AbortDraft({.dataset = dataset_, .attempt = attempt});
      });
    }
    upload_ = {.draft_attempt = draft_attempt, .confirmation_time = clock_.Now()};
    for (ReporterTasks& tasks : survey_.tasks | std::views::values) tasks.uploads.clear();
  }
  if (std::exchange(upload_.confirmation_count, record_.upload_confirmation_count) !=
      record_.upload_confirmation_count) {
    upload_.confirmation_time = clock_.Now();
    upload_.stall_duration = 0s;
  }
  if (job().revision == previous_revision) return;
  holder_deadline_ = kNoDeadline;
  reports_.RemoveUnneeded(job());
  directives_changed_.NotifyAll();
  reports_changed_.NotifyAll();
}

bool JobTracker::HasPendingDecision() {
  const std::string key = GetSnapshotJobKey(dataset_);
  DatasetTransaction transaction(state_, {{key, {key, encoded_record_}}}, clock_.GetWallTime());
  JobEditor editor(transaction, editor_dependencies_);
  const Status status = editor.ApplyReports();
  editor.Store(0);
  return !status || transaction.HasWrites();
}

Task<> JobTracker::FollowReports() {
  // The periodic read finds the changes of other nodes that no session has mentioned.
  for (TimePoint read_time;;) {
    if (std::exchange(needs_read_, false) || clock_.Now() >= read_time || HasPendingDecision()) {
      read_time = clock_.Now() + kHeartbeatInterval;
      if (!co_await UpdateRecord()) {
        needs_read_ = true;
        co_await clock_.Sleep(kRetryDelay);
      }
      StartCommitIfDue();
      continue;
    }
    StartCommitIfDue();
    co_await WaitUntil(clock_, read_time, reports_changed_);
  }
}

void JobTracker::StartCommitIfDue() {
  if (!job().upload || !commit_task_.empty()) return;
  const wire::SnapshotUploadT& upload = *job().upload;
  const IndexedSnapshot* snapshot = reports_.FindSnapshot(upload.id);
  if ((snapshot == nullptr || snapshot->uploaded_count < upload.rank_count) &&
      FindVersionOfAttempt(*state_, upload.draft_attempt) == nullptr) {
    upload_.commit_time.reset();
    upload_.commit_refusal.clear();
    return;
  }
  if (!upload_.commit_time) {
    upload_.commit_time = clock_.Now();
    if (record_.committer_id != editor_dependencies_.committer_id)
      *upload_.commit_time +=
          kCommitTakeoverDelay + upload.rank_count * kCommitTakeoverDelayPerRank;
  }
  if (clock_.Now() >= *upload_.commit_time)
    commit_task_.Spawn(CommitUpload(upload, GetOwnerIdentity(*record_.uploader)));
}

Task<> JobTracker::CommitUpload(wire::SnapshotUploadT upload, PeerIdentity owner) {
  const std::string& attempt = upload.draft_attempt;
  wire::CommitRequestT request{.dataset = dataset_, .attempt = attempt, .is_partial = false};
  for (uint32_t rank = 0; rank < upload.rank_count; ++rank)
    request.writers.push_back(FormatPartWriter(rank));
  AuditEvent event = MakeAuditEvent(kCommitDraft.GetId(), owner);
  event.dataset = dataset_;
  event.target = "attempt " + attempt;
  LogAuditStart(event);

  const Generation generation = context_.service.catalog.latest_generation();
  const Result<wire::VersionT> version =
      co_await context_.drafts.CommitDraft(std::move(request), owner);
  if (version) event.target = std::format("version {}", version->number);
  LogAuditOutcome(event, DiscardValue(version));
  // After a new generation, a change that a rollback has erased could look like a completed one.
  if (context_.service.catalog.latest_generation() == generation) {
    if (version) {
      std::ignore = co_await UpdateRecord([&](JobEditor& editor) -> Status {
        editor.CompleteUpload(attempt);
        return {};
      });
    } else if (version.error().code == ErrorCode::kConflict) {
      // A report may be of a writer in the save's previous draft, which a recovery has discarded.
      if (upload_.draft_attempt == attempt) upload_.commit_refusal = version.error().message;
    } else if (!version.error().IsRetryable()) {
      std::ignore = co_await UpdateRecord([&](JobEditor& editor) -> Status {
        editor.FailUpload(attempt, version.error());
        return {};
      });
    }
  }
  if (upload_.draft_attempt == attempt) upload_.commit_time = clock_.Now() + kCommitRetryDelay;
}

Task<> JobTracker::SurveyPeriodically() {
  while (true) {
    const Duration interval = GetInterval();
    co_await clock_.Sleep(interval);
    if (!state_ || !context_.has_all_reports()) continue;
    reports_.RemoveSilentReporters(clock_.Now());
    survey_ = SurveyHolders(reports_, job(), clock_.Now());
    if (!survey_.tasks.empty()) directives_changed_.NotifyAll();
    if (job().upload) std::ignore = co_await SuperviseUpload(interval);
    std::ignore = co_await SuperviseRanks(interval);
  }
}

Task<Status> JobTracker::SuperviseRanks(Duration elapsed) {
  const Duration timeout = context_.service.config.snapshot_timeout;
  const uint64_t revision = job().revision;
  const uint64_t count = record_.rank_confirmation_count;
  const auto is_unchanged = [&](const JobEditor& editor) {
    return editor.record().job->revision == revision &&
           editor.record().rank_confirmation_count == count;
  };
  if (survey_.has_attached_rank) {
    idle_duration_ = 0s;
    if (revision == 0 || clock_.Now() - last_change_time_ < timeout / kRankConfirmationsPerTimeout)
      co_return {};
    co_return co_await UpdateRecord([&](JobEditor& editor) -> Status {
      if (is_unchanged(editor)) editor.ConfirmRank();
      return {};
    });
  }
  // The time counts only if a rank's report, or another node's confirmation, could have arrived.
  if (clock_.Now() - last_read_time_ <= kCatalogSilenceIntervalCount * elapsed &&
      (survey_.has_live_reporter || !context_.membership.MayBePartitioned())) {
    idle_duration_ += elapsed;
  }
  if (idle_duration_ < timeout) co_return {};
  const Status status = co_await UpdateRecord([&](JobEditor& editor) -> Status {
    if (is_unchanged(editor)) editor.Expire();
    return {};
  });
  if (status) idle_duration_ = 0s;
  co_return status;
}

Task<Status> JobTracker::SuperviseUpload(Duration elapsed) {
  const wire::SnapshotUploadT upload = *job().upload;
  const uint64_t count = upload_.confirmation_count;
  const std::string problem =
      survey_.upload_problem.empty() ? upload_.commit_refusal : survey_.upload_problem;
  if (problem.empty()) {
    upload_.needs_writers = true;
    if (clock_.Now() - upload_.confirmation_time < kUploadConfirmationInterval) co_return {};
    co_return co_await UpdateRecord([&](JobEditor& editor) -> Status {
      if (editor.record().upload_confirmation_count == count)
        editor.ConfirmUpload(upload.draft_attempt);
      return {};
    });
  }
  // Without any session, this node may be the one that is cut off, and nobody awaits its decision.
  if (survey_.has_live_reporter) upload_.stall_duration += elapsed;
  const bool has_timed_out = upload_.stall_duration >= kUploadStallIntervalCount * elapsed;
  if (!has_timed_out && !std::exchange(upload_.needs_writers, false)) co_return {};
  const Result<bool> has_new_writers = co_await ReadFinishedWriters(upload);
  if (!has_new_writers) upload_.needs_writers = true;
  if (has_new_writers != false || !has_timed_out) co_return DiscardValue(has_new_writers);
  co_return co_await UpdateRecord([&](JobEditor& editor) -> Status {
    if (editor.record().upload_confirmation_count != count) return {};
    editor.FailUpload(upload.draft_attempt,
                      {ErrorCode::kIoError, std::format("the durable save of step {} failed: {}",
                                                        upload.id.step(), problem)});
    return {};
  });
}

Task<Result<bool>> JobTracker::ReadFinishedWriters(wire::SnapshotUploadT upload) {
  const std::string prefix = GetWriterKey(upload.draft_attempt);
  bool has_new_writers = false;
  const auto mark_writer = [&](CatalogEntry& entry) -> Status {
    const std::string_view writer = std::string_view(entry.key).substr(prefix.size());
    const std::string_view digits = writer.substr(writer.find('-') + 1);
    uint32_t rank = 0;
    std::from_chars(digits.begin(), digits.end(), rank);
    if (upload_.draft_attempt == upload.draft_attempt && rank < upload.rank_count &&
        writer == FormatPartWriter(rank) && reports_.MarkWriterFinished(upload.id, rank)) {
      has_new_writers = true;
    }
    return {};
  };
  const Status status = co_await context_.service.catalog.ScanPrefix(prefix, mark_writer);
  reports_changed_.NotifyAll();
  co_return status.transform([&] { return has_new_writers; });
}

}  // namespace tidepool
