#pragma once

#include <memory>

#include "io/clock.h"
#include "sim/sim_file_system.h"

namespace tidepool {

// Returns one process's Disk: `file_system` with the delays and faults of its conditions().
std::unique_ptr<Disk> MakeSimDisk(SimFileSystem& file_system, Clock& clock, Random& random);

}  // namespace tidepool
