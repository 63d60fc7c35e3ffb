// A training job that saves snapshots and versions, and a scheduler that restarts it.
#pragma once

#include <cstdint>
#include <string_view>

#include "simulation.h"

namespace tidepool::simulation {

// Runs such a job under the faults of RunSimulation, and checks the promises of snapshots.
SimulationReport RunSnapshotSimulation(uint64_t seed, std::string_view fault_name = {});

}  // namespace tidepool::simulation
