#include "meta/snapshot/holder_survey.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/checksum.h"

namespace tidepool {
namespace {

// A second uploader only wastes bandwidth, but a needless repair also holds memory.
constexpr int kUploaderSilenceIntervalCount = 3;
constexpr int kHolderSilenceIntervalCount = 5;
constexpr uint32_t kMaxPieceCount = 32;

struct PieceCopies {
  const std::string* host = nullptr;
  uint32_t pieces = 0;
  bool is_live = false;
  const Holding* holding = nullptr;  // Null if only the origin has named the holder.
};

// Returns the minimum of `count_copies(bit)` over the pieces of `layout`, or 0 without any.
template <typename Function>
uint32_t CountFewestCopies(const wire::PartLayout& layout, Function count_copies) {
  uint32_t min_count = layout.piece_count() == 0 ? 0 : UINT32_MAX;
  for (uint32_t index = 0; index < std::min(layout.piece_count(), kMaxPieceCount); ++index)
    min_count = std::min(min_count, static_cast<uint32_t>(count_copies(1U << index)));
  return min_count;
}

const IndexedPart* FindPart(const IndexedSnapshot* snapshot, uint32_t rank) {
  if (snapshot == nullptr) return nullptr;
  const auto entry = snapshot->parts.find(rank);
  return entry == snapshot->parts.end() || entry->second.is_ambiguous ? nullptr : &entry->second;
}

// Returns one element for each host. That of a restarted node is from its latest session.
std::vector<PieceCopies> ListCopies(const IndexedPart& part, TimePoint now, int interval_count) {
  std::vector<PieceCopies> copies;
  copies.reserve(part.holdings.size());
  const auto find_host = [&](const std::string& host) {
    return std::ranges::find_if(copies, [&](const auto& other) { return *other.host == host; });
  };
  Duration interval = kHeartbeatInterval;
  for (const Holding& holding : part.holdings) {
    const Reporter& reporter = *holding.reporter;
    interval = std::max(interval, reporter.interval);
    if (reporter.host.empty()) continue;
    const PieceCopies copy{&reporter.host, holding.IsCurrent() ? holding.pieces : 0,
                           reporter.IsLive(now, interval_count), &holding};
    if (const auto other = find_host(reporter.host); other == copies.end()) {
      copies.push_back(copy);
    } else if (reporter.last_request_time > other->holding->reporter->last_request_time) {
      *other = copy;
    }
  }
  const bool is_replication_recent = now - part.replication_time < interval_count * interval;
  for (const wire::PieceHolderT& replica : part.replicas) {
    const auto other = find_host(replica.host);
    if (other == copies.end()) {
      copies.push_back({&replica.host, replica.pieces, is_replication_recent});
    } else if (other->holding != nullptr && other->pieces != 0 && is_replication_recent) {
      other->pieces |= replica.pieces;  // Its report may precede the arrival of further pieces.
    }
  }
  std::erase_if(copies, [](const PieceCopies& copy) { return copy.pieces == 0; });
  return copies;
}

wire::PartLocationT MakeLocation(const wire::SnapshotId& id, uint32_t rank, const IndexedPart& part,
                                 const std::vector<PieceCopies>& copies, bool lists_silent) {
  wire::PartLocationT location{.id = id, .rank = rank, .layout = part.layout};
  for (const bool is_live : {true, false}) {
    for (const PieceCopies& copy : copies) {
      if (copy.is_live == is_live && (is_live || lists_silent))
        location.holders.push_back({.host = *copy.host, .pieces = copy.pieces});
    }
  }
  return location;
}

// Returns a live reporter that `is_eligible`, or null. The choice varies with `seed`.
template <typename Predicate>
const Reporter* ChooseHolder(const std::vector<PieceCopies>& copies, uint64_t seed,
                             Predicate is_eligible) {
  const Reporter* chosen = nullptr;
  uint64_t max_score = 0;
  for (const PieceCopies& copy : copies) {
    if (!copy.is_live || copy.holding == nullptr || !is_eligible(*copy.holding)) continue;
    if (const uint64_t score = ComputeHash64(AsBytes(*copy.host), seed); score >= max_score) {
      max_score = score;
      chosen = copy.holding->reporter.get();
    }
  }
  return chosen;
}

// Returns whether one rack has all live copies of `piece`, although another could take one.
bool IsInOneRack(const std::vector<PieceCopies>& copies, uint32_t piece) {
  const std::string* rack = nullptr;
  for (const PieceCopies& copy : copies) {
    if (!copy.is_live || (copy.pieces & piece) == 0) continue;
    if (copy.holding == nullptr) return false;
    const std::string& own_rack = copy.holding->reporter->rack;
    if (own_rack.empty() || (rack != nullptr && *rack != own_rack)) return false;
    rack = &own_rack;
  }
  return true;
}

size_t CountConnectedCopies(const std::vector<PieceCopies>& copies, uint32_t piece) {
  return std::ranges::count_if(copies, [&](const PieceCopies& copy) {
    return copy.is_live && (copy.pieces & piece) != 0 &&
           (copy.holding == nullptr || !copy.holding->reporter->is_disconnected);
  });
}

// Omits the copies that only the origin has named, because its list may be of any age.
size_t CountReportedCopies(const std::vector<PieceCopies>& copies, uint32_t piece) {
  return std::ranges::count_if(copies, [&](const PieceCopies& copy) {
    return copy.is_live && copy.holding != nullptr && (copy.holding->pieces & piece) != 0 &&
           !copy.holding->reporter->is_disconnected;
  });
}

// Returns the fewest connected copies of any piece of the part.
uint32_t PlanRepairs(const wire::SavedStateT& state, uint32_t rank, const IndexedPart& part,
                     const std::vector<PieceCopies>& copies, HolderSurvey& survey) {
  std::map<const Reporter*, uint32_t> repaired_pieces;
  const uint32_t min_count = CountFewestCopies(part.layout, [&](uint32_t piece) {
    const auto count = std::ranges::count_if(
        copies, [&](const auto& copy) { return copy.is_live && (copy.pieces & piece) != 0; });
    const auto has_piece = [&](const Holding& holding) { return (holding.pieces & piece) != 0; };
    const bool needs_copy =
        count < state.copy_count || (state.copy_count > 1 && IsInOneRack(copies, piece));
    const Reporter* holder = needs_copy ? ChooseHolder(copies, rank, has_piece) : nullptr;
    if (holder != nullptr) repaired_pieces[holder] |= piece;
    return CountConnectedCopies(copies, piece);
  });
  for (const auto& [holder, pieces] : repaired_pieces) {
    wire::RepairTaskT& task = survey.tasks[holder].repairs.emplace_back();
    task.location = std::make_unique<wire::PartLocationT>(
        MakeLocation(state.id, rank, part, copies, /*lists_silent=*/false));
    task.pieces = pieces;
  }
  return min_count;
}

// Returns whether the part is uploaded, or has an uploader. A node whose upload is failing may be
// the only one that cannot reach the source, so another holder uploads too.
bool PlanUpload(const wire::SnapshotId& id, uint32_t rank, const IndexedPart& part, TimePoint now,
                HolderSurvey& survey) {
  const auto can_upload = [](const Holding& holding) { return !holding.has_upload_error; };
  const auto is_healthy = [&](const Holding& holding) {
    return can_upload(holding) && !holding.reporter->is_upload_failing;
  };
  const auto is_uploading_origin = [&](const Holding& holding) {
    return holding.is_origin && holding.IsCurrent() && is_healthy(holding) &&
           holding.reporter->IsLive(now, kUploaderSilenceIntervalCount);
  };
  if (part.IsUploaded() || std::ranges::any_of(part.holdings, is_uploading_origin)) return true;
  const std::vector<PieceCopies> copies = ListCopies(part, now, kUploaderSilenceIntervalCount);
  const wire::PartLocationT location = MakeLocation(id, rank, part, copies, /*lists_silent=*/false);
  if (CountCopies(location) == 0) return false;
  const Reporter* healthy_holder = ChooseHolder(copies, rank, is_healthy);
  bool has_uploader = false;
  for (const PieceCopies& copy : copies) {
    if (!copy.is_live || copy.holding == nullptr || !can_upload(*copy.holding)) continue;
    // If all are failing, each continues with the current holders.
    const Reporter* holder = copy.holding->reporter.get();
    if (healthy_holder != nullptr && holder != healthy_holder) continue;
    survey.tasks[holder].uploads.push_back(location);
    has_uploader = true;
  }
  return has_uploader;
}

void SurveyUpload(const ReportIndex& reports, const wire::SnapshotUploadT& upload, TimePoint now,
                  HolderSurvey& survey) {
  std::vector<bool> live_ranks(upload.rank_count);
  for (const auto& reporter : reports.GetReporters()) {
    if (!reporter->has_attached_rank || !reporter->IsLive(now, kUploaderSilenceIntervalCount))
      continue;
    for (const auto& [nonce, rank] : reporter->ranks) {
      if (nonce == upload.id.attempt().nonce() && rank < upload.rank_count) live_ranks[rank] = true;
    }
  }
  const IndexedSnapshot* snapshot = reports.FindSnapshot(upload.id);
  for (uint32_t rank = 0; rank < upload.rank_count; ++rank) {
    const IndexedPart* part = FindPart(snapshot, rank);
    if (part != nullptr && PlanUpload(upload.id, rank, *part, now, survey)) continue;
    // A live rank may not have reached the step yet. Otherwise it raises its `min_durable_step`.
    const bool has_failed =
        part != nullptr && std::ranges::any_of(part->holdings, &Holding::has_upload_error);
    if ((live_ranks[rank] && !has_failed) || !survey.upload_problem.empty()) continue;
    survey.upload_problem =
        has_failed ? std::format("the part of rank {} failed: {}", rank, snapshot->upload_error)
                   : std::format("no running node has the part of rank {}", rank);
  }
}

}  // namespace

HolderSurvey SurveyHolders(const ReportIndex& reports, const wire::SnapshotJobT& job,
                           TimePoint now) {
  HolderSurvey survey;
  for (const auto& reporter : reports.GetReporters()) {
    if (!reporter->IsLive(now, kUploaderSilenceIntervalCount)) continue;
    survey.has_live_reporter = true;
    if (reporter->has_attached_rank) survey.has_attached_rank = true;
  }
  for (const wire::SavedStateT& state : job.snapshots) {
    const IndexedSnapshot* snapshot = reports.FindSnapshot(state.id);
    uint32_t connected_count = UINT32_MAX;
    uint32_t reported_count = UINT32_MAX;
    for (uint32_t rank = 0; rank < state.rank_count; ++rank) {
      const IndexedPart* part = FindPart(snapshot, rank);
      if (part == nullptr) {
        connected_count = reported_count = 0;
        continue;
      }
      const std::vector<PieceCopies> copies = ListCopies(*part, now, kHolderSilenceIntervalCount);
      const auto count_reported = std::bind_front(CountReportedCopies, std::cref(copies));
      connected_count = std::min(connected_count, PlanRepairs(state, rank, *part, copies, survey));
      reported_count = std::min(reported_count, CountFewestCopies(part->layout, count_reported));
    }
    if (&state != &job.snapshots.front()) continue;
    survey.newest_id = state.id;
    if (reported_count >= std::min(connected_count, state.copy_count))
      survey.live_copy_count = reported_count;
  }
  if (job.upload) SurveyUpload(reports, *job.upload, now, survey);
  return survey;
}

wire::PartLocationT LocatePart(const ReportIndex& reports, const wire::SnapshotId& id,
                               uint32_t rank, TimePoint now) {
  const IndexedPart* part = FindPart(reports.FindSnapshot(id), rank);
  if (part == nullptr) return {.id = id, .rank = rank};
  return MakeLocation(id, rank, *part, ListCopies(*part, now, kUploaderSilenceIntervalCount),
                      /*lists_silent=*/true);
}

bool MayHaveUnknownHolder(const ReportIndex& reports, const wire::SnapshotId& id, uint32_t rank,
                          TimePoint now) {
  const IndexedPart* part = FindPart(reports.FindSnapshot(id), rank);
  if (part == nullptr || part->is_replicated) return part == nullptr;
  const std::vector<PieceCopies> copies = ListCopies(*part, now, kUploaderSilenceIntervalCount);
  return CountFewestCopies(part->layout, [&](uint32_t piece) {
           return CountConnectedCopies(copies, piece);
         }) == 0;
}

uint32_t CountCopies(const wire::PartLocationT& location) {
  return CountFewestCopies(location.layout, [&](uint32_t piece) {
    return std::ranges::count_if(location.holders,
                                 [&](const auto& holder) { return (holder.pieces & piece) != 0; });
  });
}

}  // namespace tidepool
