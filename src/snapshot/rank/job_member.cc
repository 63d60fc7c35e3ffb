// A member's life cycle, its restore and its reports. job_member_saves.cc has its saves.
#include "snapshot/rank/job_member.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <utility>

#include "format/label.h"
#include "snapshot/part/part_reader.h"

namespace tidepool {
namespace {

// For the last reports, whose outcome can depend on other ranks.
constexpr Duration kCloseTimeout = 5s;
constexpr Duration kMapTimeout = 250ms;
constexpr Duration kLocateRetryDelay = 100ms;
// A smaller part crosses the node's socket in less time than a further connection takes.
constexpr uint64_t kMinMappedSize = 4 << 20;
constexpr uint64_t kUnknownNonce = UINT64_MAX;  // Nonces are random, or 0 without a record.

bool IsWorthMapping(const wire::PartLocationT& location, std::string_view node_name) {
  const auto has_all_pieces = [&](const wire::PieceHolderT& holder) {
    return holder.host == node_name &&
           std::cmp_equal(std::popcount(holder.pieces), location.layout.piece_count());
  };
  return location.layout.data_size() >= kMinMappedSize &&
         std::ranges::any_of(location.holders, has_all_pieces);
}

bool HasUnknownHolder(const wire::PartLocationsT& locations, const MemberList* list) {
  const auto is_unknown = [&](const wire::PieceHolderT& holder) {
    return list == nullptr ||
           !std::ranges::binary_search(list->members, holder.host, {}, &Member::name);
  };
  return std::ranges::any_of(locations.parts, [&](const wire::PartLocationT& part) {
    return std::ranges::any_of(part.holders, is_unknown);
  });
}

Status ValidateOptions(std::string_view dataset, const SnapshotJobOptions& options) {
  if (options.rank >= options.rank_count || options.rank_count > kMaxSnapshotRankCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "rank is {} and rank_count is {}, expected rank < rank_count <= {}",
                     options.rank, options.rank_count, kMaxSnapshotRankCount);
  }
  if (options.copy_count == 0 || options.copy_count > kMaxSnapshotCopyCount) {
    return MakeError(ErrorCode::kInvalidArgument, "copy_count is {}, expected 1 to {}",
                     options.copy_count, kMaxSnapshotCopyCount);
  }
  if (options.version && !options.should_restore)
    return MakeError(ErrorCode::kInvalidArgument, "version is set, but should_restore is false");
  return ValidateDatasetName(dataset).and_then(
      [&] { return ValidateLabel("attempt_token", options.attempt_token); });
}

std::string DescribeState(const wire::SavedStateT* state) {
  if (state == nullptr) return "no state";
  return state->version != 0 ? std::format("version {}", state->version)
                             : std::format("snapshot of step {}", state->id.step());
}

// A node may deliver a join long after its sender has died. Each request therefore names the
// attempt that it replaces, which the rank learns from the reply to one that can replace none.
Task<Result<wire::SnapshotJobT>> ReplaceCurrentAttempt(MetaClient& meta,
                                                       wire::JoinJobRequestT join) {
  for (join.predecessor_nonce = kUnknownNonce;;) {
    Result<wire::SnapshotJobT> record = co_await meta.JoinSnapshotJob(join);
    if (!record || !record->has_other_predecessor) co_return record;
    join.predecessor_nonce = record->attempt.nonce();
  }
}

}  // namespace

Task<Result<std::unique_ptr<JobMember>>> JobMember::Join(ClientCore& core, std::string dataset,
                                                         SnapshotJobOptions options) {
  if (const Status status = ValidateOptions(dataset, options); !status)
    co_return std::unexpected(status.error());
  wire::JoinJobRequestT join;
  join.dataset = std::move(dataset);
  join.token = options.attempt_token;
  join.rank_count = options.rank_count;
  join.version = options.version;
  join.should_restore = options.should_restore;
  Result<wire::SnapshotJobT> record = co_await ReplaceCurrentAttempt(core.meta(), join);
  if (!record) co_return std::unexpected(record.error());
  const Result<ClientContext> context = co_await core.OpenContext(record->source);
  if (!context) co_return std::unexpected(context.error());
  co_return std::unique_ptr<JobMember>(
      new JobMember(core, *context, std::move(join), options, *std::move(record)));
}

JobMember::JobMember(ClientCore& core, ClientContext context, wire::JoinJobRequestT join,
                     const SnapshotJobOptions& options, wire::SnapshotJobT record)
    : core_(core),
      context_(std::move(context)),
      join_(std::move(join)),
      rank_(options.rank),
      copy_count_(options.copy_count),
      attempt_(record.attempt),
      record_(std::move(record)),
      fetcher_(std::make_shared<PieceFetcher>(
          core.clock(), core.rpc(),
          PieceFetcher::Options{.get_members = [&core] { return core.members().get(); },
                                .uses_one_holder_thread = true})),
      durable_result_(MakeError(ErrorCode::kNotFound, "the job has made no durable save")) {
  restore_.emplace(context_.activity.delays(), wire::DelayKind::Restore, join_.dataset,
                   DescribeState(record_.offered_state.get()));
  context_.engine.SetSnapshotSource(PieceFetcher::MakeEngineSource(fetcher_));
  const auto is_buffer_needed = [this](uint64_t buffer_id) {
    return std::ranges::any_of(std::views::values(saves_), [&](const Save& save) {
      return save.lease.session_id == link_->session_id() && save.lease.buffer_id == buffer_id;
    });
  };
  link_.emplace(core,
                NodeLink::Callbacks{.make_report = [this] { return MakeAttemptReport(); },
                                    .on_reply = std::bind_front(&JobMember::ApplyNodeReply, this),
                                    .on_change = [this] { ApplyNodeChange(); },
                                    .is_idle = [this] { return saves_.empty(); },
                                    .is_fenced = [this] { return IsFenced(record_, attempt_); },
                                    .is_buffer_needed = is_buffer_needed});
  tasks_.Spawn([this]() -> Task<> {
    while (true) {
      Reconcile();
      co_await changed_.Wait();
    }
  });
}

Status JobMember::CheckActive() const {
  if (is_closed_) return MakeError(ErrorCode::kCancelled, "the snapshot job was closed");
  if (!refusal_.empty()) return MakeError(ErrorCode::kPermissionDenied, "{}", refusal_);
  if (!IsFenced(record_, attempt_)) return {};
  return MakeError(ErrorCode::kConflict, "a later attempt of the job of {} has replaced {:?}",
                   join_.dataset, join_.token);
}

Task<Status> JobMember::WaitWhile(std::function<bool()> condition) {
  while (CheckActive() && condition()) co_await changed_.Wait();
  co_return CheckActive();
}

Result<std::optional<wire::SavedStateT>> JobMember::GetState() {
  if (const Status status = CheckActive(); !status) return std::unexpected(status.error());
  if (is_running_) return MakeError(ErrorCode::kInvalidArgument, "the restore has ended");
  if (record_.phase == wire::JobPhase::Failed) {
    return MakeError(ErrorCode::kMalformedData, "the ranks could not load any version of {}",
                     join_.dataset);
  }
  offered_ballot_ = record_.ballot;
  if (restore_) restore_->set_detail(DescribeState(record_.offered_state.get()));
  if (!record_.offered_state) return std::nullopt;
  return *record_.offered_state;
}

// After an error the rank would reject the snapshot, which frees it. That vote would wait for the
// service too, so the retries delay no restore.
Task<Result<wire::PartLocationsT>> JobMember::LocateParts(wire::LocatePartsRequestT request) {
  while (true) {
    Result<wire::PartLocationsT> reply = co_await core_.meta().LocateParts(request);
    if (reply && HasUnknownHolder(*reply, core_.members().get())) {
      if (const Status status = co_await core_.RefreshMembers(); !status)
        reply = std::unexpected(status.error());
    }
    if (reply || !reply.error().IsRetryable()) co_return reply;
    co_await core_.clock().Sleep(kLocateRetryDelay);
    if (const Status status = CheckActive(); !status) co_return std::unexpected(status.error());
  }
}

Task<Result<std::shared_ptr<VersionReader>>> JobMember::OpenPart(wire::SavedStateT state,
                                                                 uint32_t rank,
                                                                 PartOptions options) {
  if (rank >= state.rank_count) {
    co_return MakeError(ErrorCode::kInvalidArgument, "rank is {}, but the snapshot has {} ranks",
                        rank, state.rank_count);
  }
  const wire::LocatePartsRequestT request{
      .dataset = join_.dataset,
      .id = state.id,
      .ranks = {rank},
      .shared_rank_count = options.is_shared ? state.rank_count : 0,
      .reader_nonce = attempt_.nonce()};
  const Result<wire::PartLocationsT> reply = co_await LocateParts(request);
  if (!reply) co_return std::unexpected(reply.error());
  if (reply->parts.size() != 1 || reply->parts.front().holders.empty()) {
    co_return MakeError(ErrorCode::kUnavailable, "no node has {}",
                        FormatSnapshotPart(join_.dataset, state.id, rank));
  }
  PartReaderOptions part{.dataset = join_.dataset,
                         .location = reply->parts.front(),
                         .is_shared = options.is_shared,
                         .node_name = node_name_};
  part.location.id = state.id;
  part.location.rank = rank;
  if (IsWorthMapping(part.location, node_name_)) {
    const wire::ReadPieceRequestT key{.dataset = join_.dataset,
                                      .id = state.id,
                                      .rank = rank,
                                      .root_hash = part.location.layout.root_hash()};
    const Result<Buffer> data =
        co_await WithTimeout(core_.clock(), kMapTimeout, NodeLink::MapPart(core_, key));
    part.mapped_data = data.value_or(Buffer());
  }
  co_return co_await OpenPartReader(context_, fetcher_, std::move(part));
}

Task<Result<bool>> JobMember::Vote(bool is_loaded) {
  if (is_running_) co_return CheckActive().transform([] { return true; });
  if (!join_.should_restore) offered_ballot_ = record_.ballot;
  const uint32_t ballot = offered_ballot_;
  if (ballot == 0) co_return MakeError(ErrorCode::kInvalidArgument, "no state has been requested");
  if (!is_loaded && ballot == record_.ballot && !record_.offered_state)
    co_return MakeError(ErrorCode::kInvalidArgument, "there is no state to reject");
  (is_loaded ? loaded_ballot_ : rejected_ballot_) = ballot;
  changed_.NotifyAll();
  const Status status = co_await WaitWhile(
      [&] { return record_.phase == wire::JobPhase::Restoring && record_.ballot == ballot; });
  if (!status) co_return std::unexpected(status.error());
  if (record_.phase != wire::JobPhase::Running) co_return false;
  if (record_.ballot != ballot || rejected_ballot_ == ballot) {
    co_return MakeError(ErrorCode::kConflict,
                        "the job runs with a state that rank {} has not loaded: another process "
                        "has used this rank and attempt_token, or the catalog was lost",
                        rank_);
  }
  is_running_ = true;
  restore_.reset();
  changed_.NotifyAll();
  co_return true;
}

Result<SnapshotJobStatus> JobMember::GetStatus() const {
  return CheckActive().transform([&] { return status_; });
}

Task<Status> JobMember::Close() {
  if (is_closed_) co_return {};
  restore_.reset();
  co_await context_.activity.delays().SendReport();
  const auto has_save = [this](auto predicate) {
    return std::ranges::any_of(std::views::values(saves_), predicate);
  };
  const auto depends_on_process = [](const Save& save) {
    if (!save.is_submitted) return false;
    if (save.needs_own_upload) return !save.upload_status;
    if (save.options.is_durable) return !save.is_at_node || !save.can_node_upload;
    return save.may_complete && !save.is_at_node;
  };
  const Status status = co_await WaitWhile([&] { return has_save(depends_on_process); });
  if (status) {
    // The other ranks wait for what only this one can report.
    const std::function<bool()> has_pending_report = [&] {
      const bool has_unreported_skip =
          skip_end_step_ > record_.min_step && direct_report_stage_ != ReportStage::kAcknowledged;
      return has_save(&Save::needs_own_upload) || (has_unreported_skip && !link_->is_responsive());
    };
    std::ignore = co_await WithTimeout(core_.clock(), kCloseTimeout, WaitWhile(has_pending_report));
  }
  is_closed_ = true;
  tasks_.CancelAll();
  changed_.NotifyAll();
  const Permit permit = co_await begin_mutex_.Acquire();
  direct_session_.reset();
  saves_.clear();
  link_.reset();
  private_memory_ = {};
  if (status && std::exchange(has_unreported_error_, false))
    co_return DiscardValue(durable_result_);
  co_return {};
}

void JobMember::ApplyRecord(const wire::SnapshotJobT& record) {
  // A record of an earlier attempt is from a catalog that has yet to learn of this one.
  if (record.revision <= record_.revision || IsFenced(record_, attempt_) ||
      record.attempt.number() < attempt_.number()) {
    return;
  }
  if (is_running_ && record.phase != wire::JobPhase::Running && !IsFenced(record, attempt_)) return;
  if (GetDraftAttempt(record) != GetDraftAttempt(record_)) {
    for (Save& save : std::views::values(saves_)) {
      save.upload.CancelAll();
      if (save.upload_status.value_or(Status())) save.upload_status.reset();
    }
  }
  record_ = record;
  changed_.NotifyAll();
  if (IsFenced(record_, attempt_)) return;
  if (!record_.snapshots.empty() && IsSameAttempt(record_.snapshots.front().id.attempt(), attempt_))
    status_.snapshot_step = record_.snapshots.front().id.step();
  for (auto entry = saves_.begin(); entry != saves_.end();) {
    auto& [step, save] = *entry;
    if (step < record_.min_step) save.may_complete = false;
    const bool is_resolved =
        save.is_submitted &&
        (save.options.is_durable ? step < record_.min_durable_step : step < record_.min_step);
    if (is_resolved && save.options.is_durable) ResolveDurableSave(save);
    entry = is_resolved ? saves_.erase(entry) : std::next(entry);
  }
}

void JobMember::ApplyNodeReply(const wire::AttachReplyT& reply) {
  if (link_->is_local()) {
    node_name_ = reply.node_name;
    fetcher_->SetLocalNode(node_name_, core_.config().node_socket);
  }
  if (reply.can_upload && reply.job && reply.job->upload) {
    const wire::SnapshotId& id = reply.job->upload->id;
    if (IsSameAttempt(id.attempt(), attempt_) && saves_.contains(id.step()) &&
        !std::exchange(saves_.at(id.step()).can_node_upload, true))
      changed_.NotifyAll();
  }
  if (const auto& failure = reply.replication_failure; failure && saves_.contains(failure->step)) {
    if (std::exchange(saves_.at(failure->step).may_complete, false))
      RecordSkip(failure->step, failure->error);
  }
  if (const auto& failure = reply.upload_failure; failure && saves_.contains(failure->step)) {
    Save& save = saves_.at(failure->step);
    if (!std::exchange(save.needs_own_upload, save.options.is_durable)) changed_.NotifyAll();
  }
  ApplyDecisions(reply.job.get(), reply.refusal);
}

void JobMember::ApplyDecisions(const wire::SnapshotJobT* record, const std::string& refusal) {
  if (std::exchange(refusal_, refusal) != refusal) changed_.NotifyAll();
  if (record != nullptr) ApplyRecord(*record);
}

void JobMember::ApplyNodeChange() {
  for (Save& save : std::views::values(saves_)) {
    if (!save.is_submitted || save.lease.session_id == link_->session_id()) continue;
    save.submission.CancelAll();
    RecordNodeFailure(save, "the session at the node has ended");
  }
  changed_.NotifyAll();
}

wire::RankState JobMember::ComputeRankState() const {
  const Save* snapshot = FindPendingSnapshot();
  const Save* durable = FindPendingVersion();
  const bool has_failed = durable != nullptr && !durable->upload_status.value_or(Status());
  return {rank_, loaded_ballot_, rejected_ballot_,
          snapshot == nullptr ? next_step_ : snapshot->options.step,
          durable == nullptr || has_failed ? next_step_ : durable->options.step};
}

wire::AttemptReportT JobMember::MakeAttemptReport() const {
  wire::AttemptReportT report;
  report.attempt = attempt_;
  report.join = std::make_unique<wire::JoinJobRequestT>(join_);
  report.is_running = is_running_;
  report.ranks = {ComputeRankState()};
  return report;
}

wire::SnapshotReportT JobMember::MakeDirectReport() const {
  wire::SnapshotReportT report;
  report.dataset = join_.dataset;
  report.attempts = {MakeAttemptReport()};
  for (const auto& [step, save] : saves_) {
    if (!save.needs_own_upload) continue;
    wire::PartReportT& part = report.parts.emplace_back();
    part.id = GetId(step);
    part.rank = rank_;
    part.is_origin = true;
    part.name = save.options.name;
    part.is_durable = true;
    part.is_uploaded = save.upload_status && *save.upload_status;
    if (save.upload_status) part.upload_error = save.upload_status->error_or(Error()).message;
  }
  return report;
}

void JobMember::StartDirectSession() {
  const auto make_report = [this] {
    if (direct_report_stage_ == ReportStage::kChanged) direct_report_stage_ = ReportStage::kSent;
    return MakeDirectReport();
  };
  const auto apply_directive = [this](const wire::SnapshotDirectiveT& directive) {
    if (direct_report_stage_ == ReportStage::kSent) {
      direct_report_stage_ = ReportStage::kAcknowledged;
      changed_.NotifyAll();
    }
    ApplyDecisions(directive.job.get(), directive.refusal);
  };
  direct_session_.emplace(core_.runtime(), core_.rpc(),
                          SnapshotSession::Options{.metadata = core_.config().metadata,
                                                   .make_report = make_report,
                                                   .on_directive = apply_directive});
}

void JobMember::Reconcile() {
  if (IsFenced(record_, attempt_)) {
    saves_.clear();
    direct_session_.reset();
    return;
  }
  std::erase_if(saves_, [](const auto& entry) {
    const Save& save = entry.second;
    return save.is_submitted && !save.may_complete && !save.options.is_durable;
  });
  const wire::RankState state = ComputeRankState();
  const wire::RankState previous = std::exchange(reported_state_, state);
  const bool is_urgent =
      state.loaded_ballot() != previous.loaded_ballot() ||
      state.rejected_ballot() != previous.rejected_ballot() ||
      (previous.min_step() < skip_end_step_ && state.min_step() != previous.min_step());
  link_->SendReport(is_urgent);
  if (state.min_step() != previous.min_step()) direct_report_stage_ = ReportStage::kChanged;

  bool has_own_upload = false;
  for (auto& [step, save] : saves_) {
    has_own_upload |= save.needs_own_upload;
    if (save.needs_own_upload && save.upload.empty() && !save.upload_status && record_.upload &&
        IsSameSnapshot(record_.upload->id, GetId(step))) {
      save.upload.Spawn(UploadOwnPart(save, *record_.upload));
    }
  }
  if (link_->is_responsive() && !has_own_upload) {
    direct_session_.reset();
  } else if (direct_session_) {
    direct_session_->NotifyChanged(/*is_urgent=*/true);
  } else {
    StartDirectSession();
  }
  if (staging_size_ > 0 && FindPendingSnapshot() == nullptr) link_->PrefetchLease(staging_size_);
}

}  // namespace tidepool
