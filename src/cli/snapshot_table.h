#pragma once

#include <vector>

#include "tidepool/catalog.h"

namespace tidepool {

void PrintSnapshotTable(const std::vector<SnapshotInfo>& snapshots);
// Prints the table below a command's other output, unless it is empty.
void AppendSnapshotTable(const std::vector<SnapshotInfo>& snapshots);

}  // namespace tidepool
