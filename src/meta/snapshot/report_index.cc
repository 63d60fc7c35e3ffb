#include "meta/snapshot/report_index.h"

#include <algorithm>

namespace tidepool {
namespace {

constexpr int kReporterLifetimeIntervalCount = 10;

void ApplyRank(IndexedAttempt& attempt, const wire::RankState& rank) {
  attempt.rejected_ballot = std::max(attempt.rejected_ballot, rank.rejected_ballot());
  attempt.min_step = std::max(attempt.min_step, rank.min_step());
  attempt.min_durable_step = std::max(attempt.min_durable_step, rank.min_durable_step());
  if (rank.loaded_ballot() == 0 || rank.loaded_ballot() < attempt.loaded_ballot) return;
  if (rank.loaded_ballot() > attempt.loaded_ballot) {
    attempt.loaded_ballot = rank.loaded_ballot();
    attempt.loaded_ranks.assign(attempt.join.rank_count, false);
    attempt.loaded_count = 0;
  }
  if (!attempt.loaded_ranks[rank.rank()]) ++attempt.loaded_count;
  attempt.loaded_ranks[rank.rank()] = true;
}

void ApplyLayout(IndexedSnapshot& snapshot, IndexedPart& part, const wire::PartReportT& report) {
  if (part.layout.piece_count() == 0) part.layout = report.layout;
  if (part.layout.root_hash() == report.layout.root_hash()) return;
  part.is_ambiguous = true;
  snapshot.conflict = std::format("two processes with the rank {} saved it", report.rank);
}

void ApplyOrigin(IndexedSnapshot& snapshot, IndexedPart& part, const wire::PartReportT& report) {
  if (!std::exchange(snapshot.has_origin, true)) {
    snapshot.name = report.name;
    snapshot.is_durable = report.is_durable;
  }
  if (report.name != snapshot.name) {
    snapshot.conflict =
        std::format("its ranks used the names {:?} and {:?}", snapshot.name, report.name);
  }
  if (report.is_durable != snapshot.is_durable) {
    snapshot.is_durable = true;
    snapshot.conflict = "it is durable only on some ranks";
  }
  if (report.pieces == 0 || report.copy_count == 0 || std::exchange(part.is_replicated, true))
    return;
  ++snapshot.replicated_count;
  snapshot.min_copy_count = std::min(snapshot.min_copy_count, report.copy_count);
  snapshot.total_bytes += report.layout.data_size();
}

}  // namespace

bool IndexedPart::IsUploaded() const {
  return has_finished_writer || std::ranges::any_of(holdings, &Holding::is_uploaded);
}

std::shared_ptr<Reporter> ReportIndex::RecordRequest(const SessionKey& key, TimePoint now,
                                                     Duration interval) {
  std::shared_ptr<Reporter>& reporter = reporters_[key];
  if (!reporter) reporter = std::make_shared<Reporter>();
  reporter->last_request_time = now;
  reporter->interval = interval;
  return reporter;
}

void ReportIndex::ApplyReport(const std::shared_ptr<Reporter>& reporter, uint64_t number,
                              wire::SnapshotReportT report,
                              std::span<const wire::ReportSectionT> sections,
                              const wire::SnapshotJobT& job) {
  reporter->report_number = number;
  reporter->host = std::move(report.host);
  reporter->rack = std::move(report.rack);
  reporter->is_upload_failing = report.is_upload_failing;
  reporter->ranks.clear();
  reporter->has_attached_rank = false;
  for (const wire::AttemptReportT& attempt : report.attempts) {
    if (IsFenced(job, attempt.attempt) || !ApplyAttempt(attempt)) continue;
    if (!attempt.is_detached) reporter->has_attached_rank = true;
    for (const wire::RankState& rank : attempt.ranks)
      reporter->ranks.emplace_back(attempt.attempt.nonce(), rank.rank());
  }
  std::ranges::sort(reporter->ranks);
  std::vector<AppliedSection> applied;
  for (const wire::ReportSectionT& section : sections) {
    const AppliedSection* indexed = FindIndexedSection(*reporter, section);
    applied.push_back(indexed != nullptr ? *indexed
                                         : ApplySection(reporter, section, report.parts, job));
  }
  reporter->sections = std::move(applied);
}

const AppliedSection* ReportIndex::FindIndexedSection(const Reporter& reporter,
                                                      const wire::ReportSectionT& section) const {
  const auto applied =
      std::ranges::find(reporter.sections, GetSnapshotKey(section.id), &AppliedSection::key);
  const IndexedSnapshot* snapshot = FindSnapshot(section.id);
  const bool is_indexed = applied != reporter.sections.end() && snapshot != nullptr &&
                          applied->change_number == section.change_number &&
                          applied->snapshot_serial_number == snapshot->serial_number;
  return is_indexed ? &*applied : nullptr;
}

AppliedSection ReportIndex::ApplySection(const std::shared_ptr<Reporter>& reporter,
                                         const wire::ReportSectionT& section,
                                         std::span<wire::PartReportT> parts,
                                         const wire::SnapshotJobT& job) {
  AppliedSection applied{.key = GetSnapshotKey(section.id),
                         .change_number = section.change_number,
                         .serial_number = ++last_serial_number_};
  bool is_complete = true;
  for (wire::PartReportT& part : parts) {
    if (!IsSameSnapshot(part.id, section.id)) continue;
    const bool has_rank = std::ranges::binary_search(
        reporter->ranks, std::pair(part.id.attempt().nonce(), part.rank));
    // Only a node holds pieces, and only a rank's own session speaks for it.
    if (!reporter->host.empty() || (has_rank && part.pieces == 0))
      ApplyPart(reporter, part, has_rank, applied.serial_number, job);
    // A later report may have the rank. Until an origin is durable, the part may look unneeded.
    if (FindSnapshot(part.id) == nullptr ||
        (part.is_origin && !has_rank && !IsFenced(job, part.id.attempt()))) {
      is_complete = false;
    }
  }
  if (const IndexedSnapshot* snapshot = FindSnapshot(section.id);
      snapshot != nullptr && is_complete)
    applied.snapshot_serial_number = snapshot->serial_number;
  return applied;
}

bool ReportIndex::ApplyAttempt(const wire::AttemptReportT& report) {
  const auto is_valid = [&](const wire::RankState& rank) {
    return rank.rank() < report.join->rank_count;
  };
  if (!report.join || report.join->rank_count > kMaxJobRankCount || report.ranks.empty() ||
      report.attempt.number() >= kMaxSnapshotCounter ||
      !std::ranges::all_of(report.ranks, is_valid)) {
    return false;
  }
  const auto [entry, is_new] = attempts_.try_emplace(report.attempt.nonce());
  IndexedAttempt& attempt = entry->second;
  if (is_new) attempt = {.id = report.attempt, .join = *report.join};
  if (attempt.join.rank_count != report.join->rank_count) return false;
  for (const wire::RankState& rank : report.ranks) ApplyRank(attempt, rank);
  // A session that a rank has left during the restore has an older ballot.
  if (report.is_running && attempt.running_ballot == 0)
    attempt.running_ballot =
        std::ranges::max(report.ranks, {}, &wire::RankState::loaded_ballot).loaded_ballot();
  return true;
}

void ReportIndex::ApplyPart(const std::shared_ptr<Reporter>& reporter, wire::PartReportT& report,
                            bool has_rank, uint64_t section_serial_number,
                            const wire::SnapshotJobT& job) {
  auto entry = snapshots_.find(GetSnapshotKey(report.id));
  if (entry == snapshots_.end()) {
    if (!IsSnapshotNeeded(job, report.id, report.is_durable) || report.id.step() == UINT64_MAX ||
        report.id.attempt().number() >= kMaxSnapshotCounter) {
      return;
    }
    entry = snapshots_
                .emplace(GetSnapshotKey(report.id),
                         IndexedSnapshot{.id = report.id, .serial_number = ++last_serial_number_})
                .first;
  }
  IndexedSnapshot& snapshot = entry->second;
  IndexedPart& part = snapshot.parts[report.rank];
  if (report.pieces != 0) ApplyLayout(snapshot, part, report);
  if (report.is_origin && has_rank) ApplyOrigin(snapshot, part, report);
  if (report.pieces != 0 && !report.replicas.empty()) {
    if (part.replicas.empty()) part.replication_time = reporter->last_request_time;
    part.replicas = std::move(report.replicas);
  }
  if (!report.upload_error.empty()) snapshot.upload_error = report.upload_error;

  snapshot.uploaded_count -= part.IsUploaded() ? 1 : 0;
  auto holding = std::ranges::find_if(
      part.holdings, [&](const Holding& other) { return other.reporter == reporter; });
  if (holding == part.holdings.end()) holding = part.holdings.insert(holding, {reporter});
  holding->section_serial_number = section_serial_number;
  holding->pieces = report.pieces;
  holding->is_origin = report.is_origin;
  holding->is_uploaded = report.is_uploaded;
  holding->has_upload_error = !report.upload_error.empty();
  snapshot.uploaded_count += part.IsUploaded() ? 1 : 0;
}

bool ReportIndex::MarkWriterFinished(const wire::SnapshotId& id, uint32_t rank) {
  IndexedSnapshot& snapshot = snapshots_[GetSnapshotKey(id)];
  snapshot.id = id;
  if (snapshot.serial_number == 0) snapshot.serial_number = ++last_serial_number_;
  IndexedPart& part = snapshot.parts[rank];
  const bool is_new = !part.IsUploaded();
  if (is_new) ++snapshot.uploaded_count;
  part.has_finished_writer = true;
  return is_new;
}

void ReportIndex::RemoveUnneeded(const wire::SnapshotJobT& job) {
  std::erase_if(attempts_, [&](const auto& entry) { return IsFenced(job, entry.second.id); });
  std::erase_if(snapshots_, [&](const auto& entry) {
    return !IsSnapshotNeeded(job, entry.second.id, entry.second.is_durable);
  });
}

void ReportIndex::RemoveSilentReporters(TimePoint now) {
  std::erase_if(reporters_, [&](const auto& entry) {
    return entry.second.use_count() == 1 &&
           !entry.second->IsLive(now, kReporterLifetimeIntervalCount);
  });
}

const IndexedAttempt* ReportIndex::FindAttempt(const wire::AttemptId& id) const {
  const auto entry = attempts_.find(id.nonce());
  return entry == attempts_.end() ? nullptr : &entry->second;
}

const IndexedAttempt* ReportIndex::FindNewestAttempt() const {
  const auto entry = std::ranges::max_element(
      attempts_, {}, [](const auto& other) { return other.second.id.number(); });
  return entry == attempts_.end() ? nullptr : &entry->second;
}

const IndexedSnapshot* ReportIndex::FindSnapshot(const wire::SnapshotId& id) const {
  const auto entry = snapshots_.find(GetSnapshotKey(id));
  return entry == snapshots_.end() ? nullptr : &entry->second;
}

}  // namespace tidepool
