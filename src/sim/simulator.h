// Runs any number of Runtimes in one thread, in virtual time, as a function of a seed:
//
//   Simulator simulator(seed);
//   SimProcess& process = simulator.AddMachine("host-0").AddProcess();
//   auto node = simulator.Run(Node::Start(process, config));  // Listens on "host-0:7000".
//   simulator.RunFor(10s);
//   node->reset();  // Kills it: its tasks are cancelled and its connections close.
#pragma once

#include <list>
#include <memory>
#include <string>

#include "io/runtime.h"
#include "io/task_runner.h"
#include "sim/sim_clock.h"
#include "sim/sim_disk.h"
#include "sim/sim_network.h"

namespace tidepool {

class SimMachine;
class Simulator;

// One thread of a simulated process.
class SimProcess final : public Runtime {
 public:
  SimProcess(Simulator& simulator, SimMachine& machine);

  // While paused, as by SIGSTOP, none of its sleeps, socket or disk operations completes.
  void SetPaused(bool is_paused) { clock_.SetPaused(is_paused); }
  // Delays the results of workers, as the ready sockets of a saturated thread do.
  void set_worker_delay(Duration delay) { worker_delay_ = delay; }
  SimMachine& machine() { return machine_; }

  SimClock& clock() override { return clock_; }
  Network& network() override { return *network_; }
  Disk& disk() override { return *disk_; }
  Random& random() override { return random_; }
  Task<> RunOnWorker(std::move_only_function<void()> function) override;

 private:
  SimMachine& machine_;
  SimClock clock_;
  Random random_;
  Duration worker_delay_ = 1us;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Disk> disk_;
};

// A host name, a network link and a file system, shared by the machine's processes.
class SimMachine {
 public:
  SimMachine(Simulator& simulator, const std::string& name);

  SimProcess& AddProcess() { return processes_.emplace_back(simulator_, *this); }

  [[nodiscard]] const std::string& name() const { return link_.name; }
  SimLink& link() { return link_; }
  SimFileSystem& file_system() { return file_system_; }

 private:
  Simulator& simulator_;
  SimLink& link_;
  SimFileSystem file_system_;
  std::list<SimProcess> processes_;
};

// Owns the machines, and must outlive every object that uses them. Run() aborts on a deadlock.
class Simulator final : public TaskRunner {
 public:
  explicit Simulator(uint64_t seed = 1, SimNetworkOptions network_options = {});

  // `link_rate` is in bytes per second in each direction, and 0 means unlimited.
  SimMachine& AddMachine(const std::string& name, double link_rate = 0);
  void RunFor(Duration duration) { Run(clock_.Sleep(duration)); }

  // The clock and random numbers of the test itself.
  Clock& clock() { return clock_; }
  Random& random() { return random_; }
  SimNetwork& network() { return network_; }

 private:
  friend class SimProcess;

  void RunUntil(const bool& is_done) override;

  VirtualTime time_;
  SimClock clock_{time_};
  Random random_;
  SimNetwork network_;
  std::list<SimMachine> machines_;
};

}  // namespace tidepool
