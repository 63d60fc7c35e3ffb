#include "cli/snapshot_table.h"

#include "base/units.h"
#include "cli/output.h"

namespace tidepool {

void PrintSnapshotTable(const std::vector<SnapshotInfo>& snapshots) {
  Table table = {{"DATASET", "SNAPSHOT (NOT DURABLE)", "AGE", "SIZE", "RANKS", "COPIES"}};
  for (const SnapshotInfo& snapshot : snapshots) {
    const std::string live_count =
        snapshot.live_copy_count ? std::to_string(*snapshot.live_copy_count) : "?";
    table.push_back({snapshot.dataset, snapshot.name, FormatDuration(snapshot.age),
                     FormatSize(snapshot.total_bytes), std::to_string(snapshot.rank_count),
                     std::format("{} of {}{}", live_count, snapshot.copy_count,
                                 snapshot.live_copy_count == 0 ? " (lost)" : "")});
  }
  PrintTable(table);
}

void AppendSnapshotTable(const std::vector<SnapshotInfo>& snapshots) {
  if (snapshots.empty()) return;
  PrintLine("");
  PrintSnapshotTable(snapshots);
}

}  // namespace tidepool
