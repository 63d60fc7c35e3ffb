#pragma once

#include "cluster.h"
#include "oracle.h"

namespace tidepool::simulation {

// Returns a synced deep copy.
SimInode CopyInode(const SimInode& inode);

// Injects overlapping faults for `duration`, and returns once all of them are repaired. Each seed
// enables a random subset of the fault kinds, so that no frequent fault masks a rare one. If
// `fault_name` is not empty, only that kind is enabled.
Task<> InjectFaults(Cluster& cluster, Oracle& oracle, Duration duration,
                    std::string_view fault_name = {});

}  // namespace tidepool::simulation
