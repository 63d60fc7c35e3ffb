// Derives from a ReportIndex where pieces are, and who replaces a lost node. It has no I/O.
#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "meta/snapshot/report_index.h"

namespace tidepool {

struct ReporterTasks {
  std::vector<wire::PartLocationT> uploads;
  std::vector<wire::RepairTaskT> repairs;
};

struct HolderSurvey {
  std::unordered_map<const Reporter*, ReporterTasks> tasks;
  std::string upload_problem;  // Why the job's upload cannot finish. Empty if it can.
  wire::SnapshotId newest_id;
  // The fewest of any piece of that snapshot, by the holders' own reports. Absent if copies are
  // missing that a holder may be about to report.
  std::optional<uint32_t> live_copy_count;
  bool has_live_reporter = false;
  bool has_attached_rank = false;
};

// Visits every part that `job` needs. Metadata nodes with the same reports assign the same tasks.
HolderSurvey SurveyHolders(const ReportIndex& reports, const wire::SnapshotJobT& job,
                           TimePoint now);

// Lists the live holders before the silent ones, and none if the part's content is ambiguous.
wire::PartLocationT LocatePart(const ReportIndex& reports, const wire::SnapshotId& id,
                               uint32_t rank, TimePoint now);

// Returns whether a piece of the part has no connected holder, while the index lacks the origin's
// report, which names all holders.
bool MayHaveUnknownHolder(const ReportIndex& reports, const wire::SnapshotId& id, uint32_t rank,
                          TimePoint now);

// Returns the fewest holders of any piece.
uint32_t CountCopies(const wire::PartLocationT& location);

}  // namespace tidepool
