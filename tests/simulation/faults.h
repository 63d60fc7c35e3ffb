#pragma once

#include "cluster.h"
#include "oracle.h"

namespace tidepool::simulation {

// Injects overlapping faults for `duration`, and returns once all of them are repaired. Each seed
// enables a random subset of the fault kinds, so that no frequent fault masks a rare one.
Task<> InjectFaults(Cluster& cluster, Oracle& oracle, Duration duration);

}  // namespace tidepool::simulation
