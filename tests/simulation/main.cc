#include <CLI/CLI.hpp>
#include <print>

#include "base/log.h"
#include "simulation.h"
#include "trainer.h"

int main(int argument_count, char** arguments) {
  CLI::App app("Runs deterministic cluster simulations. TIDEPOOL_LOG=info prints every event.");
  std::vector<uint64_t> seeds;
  app.add_option("SEED", seeds, "Seeds to run")->required();
  bool runs_job = false;
  app.add_flag("--snapshots", runs_job, "Run a training job that saves snapshots");
  std::string fault_name;
  app.add_option("--fault", fault_name, "The only kind of fault to inject");
  CLI11_PARSE(app, argument_count, arguments);

  tidepool::SetDefaultLogLevel(tidepool::LogLevel::kOff);
  bool has_violation = false;
  for (const uint64_t seed : seeds) {
    const auto report = runs_job ? tidepool::simulation::RunSnapshotSimulation(seed, fault_name)
                                 : tidepool::simulation::RunSimulation(seed, fault_name);
    std::println("seed {}: trace {:016x} {}", seed, report.trace_hash, report.event_counts);
    for (const std::string& violation : report.violations) {
      std::println("seed {}: VIOLATION {}", seed, violation);
      has_violation = true;
    }
  }
  return has_violation ? 1 : 0;
}
