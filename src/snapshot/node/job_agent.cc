#include "snapshot/node/job_agent.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/log.h"
#include "snapshot/part/shared_memory.h"

namespace tidepool {
namespace {

// A running job restores its record within seconds after the catalog has lost it.
constexpr Duration kUnknownAttemptTimeout = 60s;
// Longer than the report of a new copy takes, which ends the repair's task.
constexpr Duration kRepairInterval = 2s;

bool IsUploading(const wire::SnapshotJobT& job, const wire::SnapshotId& id) {
  return job.upload && IsSameSnapshot(job.upload->id, id);
}

// Returns whether nothing remains to be decided about the snapshot `id`.
bool IsResolved(const wire::SnapshotJobT& job, const wire::SnapshotId& id, bool is_durable) {
  if (IsUploading(job, id)) return false;
  if (!IsSameAttempt(job.attempt, id.attempt())) return IsFenced(job, id.attempt());
  return id.step() < job.min_step && (!is_durable || id.step() < job.min_durable_step);
}

void AddHolder(std::vector<wire::PieceHolderT>& holders, const std::string& host, uint32_t piece) {
  auto holder = std::ranges::find(holders, host, &wire::PieceHolderT::host);
  if (holder == holders.end()) holder = holders.insert(holder, {.host = host});
  holder->pieces |= 1U << piece;
}

std::unique_ptr<wire::PartFailureT> MakeFailure(uint64_t step, const Error& error) {
  return std::make_unique<wire::PartFailureT>(
      wire::PartFailureT{.step = step, .error = error.message});
}

}  // namespace

JobAgent::JobAgent(const Dependencies& dependencies, std::string dataset)
    : dependencies_(dependencies),
      dataset_(std::move(dataset)),
      session_(dependencies.runtime, dependencies.rpc,
               {.metadata = dependencies.metadata,
                .make_report = std::bind_front(&JobAgent::MakeReport, this),
                .on_directive = std::bind_front(&JobAgent::ApplyDirective, this)}) {}

void JobAgent::AddRank(const std::shared_ptr<RankSession>& session) {
  ranks_.push_back(session);
  session->reply().node_name = dependencies_.node_name;
  if (record_.revision != 0) session->reply().job = std::make_unique<wire::SnapshotJobT>(record_);
  NotifyRankChanged(*session, /*is_urgent=*/session->report().ranks.front().loaded_ballot() != 0 ||
                                  session->report().ranks.front().rejected_ballot() != 0);
}

void JobAgent::NotifyRankChanged(const RankSession& session, bool is_urgent) {
  const wire::AttemptReportT& report = session.report();
  const wire::RankState& state = report.ranks.front();
  const auto has_yet_to_vote = [&](const std::weak_ptr<RankSession>& weak_rank) {
    const std::shared_ptr<RankSession> other = weak_rank.lock();
    return other && !other->report().is_detached &&
           IsSameAttempt(other->report().attempt, report.attempt) &&
           other->report().ranks.front().loaded_ballot() != state.loaded_ballot();
  };
  const bool is_rejection = state.rejected_ballot() > state.loaded_ballot();
  NotifyChanged(is_urgent && (is_rejection || std::ranges::none_of(ranks_, has_yet_to_vote)));
}

std::vector<uint32_t> JobAgent::ListRanks(const wire::AttemptId& attempt) const {
  std::vector<uint32_t> ranks;
  for (const std::weak_ptr<RankSession>& weak_session : ranks_) {
    const std::shared_ptr<RankSession> session = weak_session.lock();
    if (session && !session->report().is_detached &&
        IsSameAttempt(session->report().attempt, attempt))
      ranks.push_back(session->rank());
  }
  std::ranges::sort(ranks);
  return ranks;
}

size_t JobAgent::ComputeRotation(const Part& part, uint32_t piece) const {
  const std::vector<uint32_t> ranks = ListRanks(part.report.id.attempt());
  const size_t rank_index = std::ranges::lower_bound(ranks, part.report.rank) - ranks.begin();
  const size_t holder_count = 1 + ((kMaxDataPieceCount - 1) / std::max<size_t>(ranks.size(), 1));
  return (rank_index * holder_count) + ((std::max(piece, 1U) - 1) % holder_count);
}

size_t JobAgent::CountOwnParts(const wire::SnapshotId& id,
                               const std::function<bool(const Part&)>& predicate) const {
  return std::ranges::count_if(std::views::values(parts_), [&](const Part& part) {
    return part.report.is_origin && IsSameSnapshot(part.report.id, id) && predicate(part);
  });
}

void JobAgent::StartPart(std::shared_ptr<RankSession> origin, wire::SubmitRequestT request,
                         SharedBuffer data) {
  builds_.Spawn(BuildOwnPart(std::move(origin), std::move(request), std::move(data)));
}

Status JobAgent::CheckNeeded(const wire::SnapshotId& id, bool is_durable) const {
  if (record_.revision == 0 || IsSnapshotNeeded(record_, id, is_durable)) return {};
  return MakeError(ErrorCode::kConflict, "snapshot {} of {} has ended", id.step(), dataset_);
}

void JobAgent::AddReplica(const wire::PieceAddressT& address, bool is_durable, Piece piece) {
  const wire::PartLocationT& location = *address.location;
  Part& part = GetOrAddPart(location.id, location.rank, location.layout);
  part.is_durable |= is_durable;
  AddPiece(part, address.piece, std::move(piece));
}

void JobAgent::AddPiece(Part& part, uint32_t index, Piece piece) {
  const wire::ReadPieceRequestT name{.dataset = dataset_,
                                     .id = part.report.id,
                                     .rank = part.report.rank,
                                     .root_hash = part.report.layout.root_hash(),
                                     .piece = index};
  part.pieces[index] = {std::move(piece.checksums),
                        dependencies_.pieces.AddPiece(name, std::move(piece.bytes))};
  part.report.pieces |= 1U << index;
}

Result<std::pair<FileDescriptor, uint64_t>> JobAgent::OpenStagingFile(
    const wire::ReadPieceRequestT& request) const {
  const auto part = parts_.find(GetPartKey(request));
  if (part == parts_.end() || !part->second.staging.file)
    return MakeError(ErrorCode::kNotFound, "no rank of this host has staged the part");
  return ReopenReadOnly(*part->second.staging.file).transform([&](FileDescriptor file) {
    return std::pair(std::move(file), part->second.report.layout.data_size());
  });
}

JobAgent::Part& JobAgent::GetOrAddPart(const wire::SnapshotId& id, uint32_t rank,
                                       const wire::PartLayout& layout) {
  Part& part = parts_[{id.attempt().nonce(), id.step(), rank, layout.root_hash()}];
  part.report.id = id;
  part.report.rank = rank;
  part.report.layout = layout;
  part.confirmation_time = dependencies_.runtime.clock().Now();
  return part;
}

JobAgent::Part* JobAgent::FindPart(const wire::PartLocationT& location) {
  const auto part = parts_.find({location.id.attempt().nonce(), location.id.step(), location.rank,
                                 location.layout.root_hash()});
  return part == parts_.end() ? nullptr : &part->second;
}

wire::PartLocationT JobAgent::LocateOwnPart(const Part& part) const {
  const wire::PartReportT& report = part.report;
  wire::PartLocationT location{
      .id = report.id, .rank = report.rank, .layout = report.layout, .holders = report.replicas};
  location.holders.push_back({.host = dependencies_.node_name, .pieces = report.pieces});
  return location;
}

Replicator::Request JobAgent::MakeCopyRequest(const Part& part, wire::PartLocationT location,
                                              uint32_t piece) const {
  AddHolder(location.holders, dependencies_.node_name, piece);
  std::erase_if(location.holders,
                [&](const auto& holder) { return ((holder.pieces >> piece) & 1) == 0; });
  return {
      .dataset = dataset_,
      .location = std::move(location),
      .piece = piece,
      .rotation = part.report.is_origin ? ComputeRotation(part, piece) : part.report.rank + piece,
      .checksums = part.pieces.at(piece).checksums,
      .is_durable = part.is_durable};
}

wire::SnapshotReportT JobAgent::MakeReport() {
  wire::SnapshotReportT report;
  report.dataset = dataset_;
  report.host = dependencies_.node_name;
  report.rack = dependencies_.replicator.GetPlacement()->GetAvoidableRack();
  report.is_upload_failing = is_upload_failing_ = dependencies_.publisher.IsFailing();
  std::erase_if(ranks_, [](const auto& rank) { return rank.expired(); });
  for (const auto& rank : ranks_) {
    const std::shared_ptr<RankSession> session = rank.lock();
    const wire::AttemptReportT& own = session->report();
    const auto shared = std::ranges::find_if(report.attempts, [&](const auto& other) {
      return IsSameAttempt(other.attempt, own.attempt) && other.join->owner == own.join->owner;
    });
    if (shared == report.attempts.end()) {
      report.attempts.push_back(own);
    } else {
      shared->is_running |= own.is_running;
      shared->is_detached &= own.is_detached;
      shared->ranks.push_back(own.ranks.front());
    }
  }
  for (const Part& part : std::views::values(parts_)) report.parts.push_back(part.report);
  return report;
}

void JobAgent::ApplyDirective(const wire::SnapshotDirectiveT& directive) {
  const bool has_new_record = directive.job && directive.job->revision > record_.revision;
  if (has_new_record) {
    if (GetDraftAttempt(*directive.job) != GetDraftAttempt(record_)) ResetUploads();
    record_ = *directive.job;
    ApplyRecord();
  }
  for (const auto& weak_rank : ranks_) {
    const std::shared_ptr<RankSession> rank = weak_rank.lock();
    if (!rank) continue;
    rank->reply().refusal = directive.refusal;
    if (!has_new_record) continue;
    rank->reply().job = std::make_unique<wire::SnapshotJobT>(record_);
    rank->reply_changed().NotifyAll();
  }
  const TimePoint now = dependencies_.runtime.clock().Now();
  for (Part& part : std::views::values(parts_)) {
    if (directive.job && directive.job->attempt.number() >= part.report.id.attempt().number())
      part.confirmation_time = now;
  }
  const auto is_unknown = [&](const auto& entry) {
    return now > entry.second.confirmation_time + kUnknownAttemptTimeout;
  };
  if (std::erase_if(parts_, is_unknown) > 0) NotifyChanged(/*is_urgent=*/false);
  if (dependencies_.publisher.IsFailing() != is_upload_failing_) NotifyChanged(/*is_urgent=*/false);

  for (const wire::PartLocationT& location : directive.uploads) {
    if (Part* part = FindPart(location)) StartUpload(*part, location);
  }
  for (const wire::RepairTaskT& task : directive.repairs) {
    Part* part = task.location ? FindPart(*task.location) : nullptr;
    if (part != nullptr && part->replication.empty())
      part->replication.Spawn(RepairPart(*part, *task.location, task.pieces));
  }
}

void JobAgent::ResetUploads() {
  for (Part& part : std::views::values(parts_)) {
    part.upload.CancelAll();
    part.report.is_uploaded = false;
    part.report.upload_error.clear();
  }
  NotifyChanged(/*is_urgent=*/false);
}

void JobAgent::ApplyRecord() {
  if (record_.revision == 0) return;
  const auto is_garbage = [&](const auto& entry) {
    return !IsSnapshotNeeded(record_, entry.second.report.id, entry.second.is_durable);
  };
  bool has_changed = std::erase_if(parts_, is_garbage) > 0;
  for (Part& part : std::views::values(parts_)) {
    if (part.origin && IsResolved(record_, part.report.id, part.is_durable)) {
      part.origin = nullptr;
      has_changed = true;
    }
    if (part.report.is_origin) StartUpload(part, LocateOwnPart(part));
  }
  if (has_changed) NotifyChanged(/*is_urgent=*/false);
}

Task<> JobAgent::BuildOwnPart(std::shared_ptr<RankSession> origin, wire::SubmitRequestT request,
                              SharedBuffer data) {
  const wire::SnapshotId id(origin->report().attempt, request.step);
  Result<BuiltPart> built = co_await BuildPart(dependencies_.runtime, id, origin->rank(),
                                               data.memory, std::move(request.objects));
  if (built && request.data_checksum &&
      request.data_checksum != CombineChecksums(std::span(built->pieces).subspan(1))) {
    built = MakeError(ErrorCode::kMalformedData, "the part was damaged on its way to node {}",
                      dependencies_.node_name);
  }
  if (!built) {
    origin->reply().upload_failure = MakeFailure(request.step, built.error());
    FailSnapshot(*origin, request.step, built.error());
    co_return;
  }
  Part& part = GetOrAddPart(id, origin->rank(), built->layout);
  for (auto&& [index, piece] : std::views::enumerate(built->pieces))
    AddPiece(part, index, std::move(piece));
  part.report.is_origin = true;
  part.report.name = std::move(request.name);
  part.report.is_durable = part.is_durable = request.is_durable;
  part.origin = std::move(origin);
  part.staging = std::move(data);
  part.replication.Spawn(ReplicatePart(part, request.copy_count));
  const auto is_other_origin = [&](const Part& other) { return &other != &part; };
  // The first durable part makes the service begin the draft.
  NotifyChanged(/*is_urgent=*/part.is_durable && CountOwnParts(id, is_other_origin) == 0);
  ApplyRecord();
}

Task<> JobAgent::ReplicatePart(Part& part, uint32_t copy_count) {
  copy_count = std::min<size_t>(copy_count, dependencies_.replicator.GetPlacement()->host_count());
  Status status;
  if (copy_count == 0) {
    status = MakeError(ErrorCode::kUnavailable, "the node has not joined the cluster");
  } else {
    status = co_await ForEachConcurrently(
        part.pieces.size(), part.pieces.size(),
        [&](size_t piece) { return ReplicatePiece(part, copy_count, piece); });
  }
  if (status) {
    part.report.copy_count = copy_count;
    const wire::SnapshotId& id = part.report.id;
    const auto is_replicated = [](const Part& other) { return other.report.copy_count != 0; };
    NotifyChanged(/*is_urgent=*/CountOwnParts(id, is_replicated) >= ListRanks(id.attempt()).size());
  } else if (part.origin) {
    FailSnapshot(*part.origin, part.report.id.step(), status.error());
  }
}

Task<Status> JobAgent::ReplicatePiece(Part& part, uint32_t copy_count, uint32_t piece) {
  for (uint32_t count = 1; count < copy_count; ++count) {
    const Replicator::Request request = MakeCopyRequest(part, LocateOwnPart(part), piece);
    const Result<std::string> host = co_await dependencies_.replicator.AddCopy(request);
    if (!host) co_return std::unexpected(host.error());
    AddHolder(part.report.replicas, *host, piece);
  }
  co_return {};
}

Task<> JobAgent::RepairPart(Part& part, wire::PartLocationT location, uint32_t pieces) {
  for (uint32_t piece = 0; piece <= kMaxDataPieceCount; ++piece) {
    if ((((pieces & part.report.pieces) >> piece) & 1) == 0) continue;
    Replicator::Request request = MakeCopyRequest(part, location, piece);
    request.is_repair = true;
    const Result<std::string> host = co_await dependencies_.replicator.AddCopy(request);
    if (!host) LogDebug("cannot repair a snapshot", {{"error", host.error().message}});
  }
  co_await dependencies_.runtime.clock().Sleep(kRepairInterval);
}

void JobAgent::StartUpload(Part& part, wire::PartLocationT location) {
  if (!IsUploading(record_, part.report.id) || part.report.is_uploaded ||
      !part.report.upload_error.empty()) {
    return;
  }
  part.upload_source = {
      .dataset = dataset_, .location = location, .mapped_data = part.staging.memory};
  if (!part.upload.empty()) return;
  part.upload.Spawn([this, &part, location, upload = *record_.upload]() -> Task<> {
    const Status status = co_await dependencies_.publisher.PublishPart(part.upload_source, upload);
    part.report.is_uploaded = status.has_value();
    part.report.upload_error = status.error_or(Error()).message;
    const auto is_uploading = [&](const Part& other) {
      return &other != &part && !other.upload.empty();
    };
    NotifyChanged(/*is_urgent=*/!status || CountOwnParts(location.id, is_uploading) == 0);
    if (status) co_return;
    LogWarning("cannot upload a snapshot",
               {{"part", FormatSnapshotPart(dataset_, location.id, location.rank)},
                {"error", status.error().message}});
    if (!part.origin) co_return;
    part.origin->reply().upload_failure = MakeFailure(location.id.step(), status.error());
    part.origin->reply_changed().NotifyAll();
  });
}

void JobAgent::FailSnapshot(RankSession& origin, uint64_t step, const Error& error) {
  origin.AbandonStep(step);
  origin.reply().replication_failure = MakeFailure(step, error);
  origin.reply_changed().NotifyAll();
  NotifyChanged(/*is_urgent=*/true);
}

}  // namespace tidepool
