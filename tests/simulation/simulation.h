#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace tidepool::simulation {

struct SimulationReport {
  std::vector<std::string> violations;
  std::map<std::string, uint64_t> event_counts;
  uint64_t trace_hash = 0;
};

// Runs a cluster with clients and faults, repairs it, cuts the power of every machine, and then
// verifies every version and that collection frees every blob. The report is a function of the
// arguments. `fault_name`, unless it is empty, names the only kind of fault to inject.
SimulationReport RunSimulation(uint64_t seed, std::string_view fault_name = {});

}  // namespace tidepool::simulation
