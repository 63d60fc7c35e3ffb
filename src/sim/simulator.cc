#include "sim/simulator.h"

#include <cstdlib>
#include <print>

namespace tidepool {

SimProcess::SimProcess(Simulator& simulator, SimMachine& machine)
    : machine_(machine),
      clock_(simulator.time_),
      random_(simulator.random()()),
      network_(simulator.network().Attach(machine.link(), clock_)),
      disk_(MakeSimDisk(machine.file_system(), clock_, random_)) {}

Task<> SimProcess::RunOnWorker(std::move_only_function<void()> function) {
  function();
  co_await clock_.Sleep(worker_delay_);
}

SimMachine::SimMachine(Simulator& simulator, const std::string& name)
    : simulator_(simulator), link_(simulator.network().AddLink(name)) {}

Simulator::Simulator(uint64_t seed, SimNetworkOptions network_options)
    : random_(seed), network_(clock_, random_(), network_options) {}

SimMachine& Simulator::AddMachine(const std::string& name, double link_rate) {
  SimMachine& machine = machines_.emplace_back(*this, name);
  machine.link().uplink.set_rate(link_rate);
  machine.link().downlink.set_rate(link_rate);
  return machine;
}

void Simulator::RunUntil(const bool& is_done) {
  while (true) {
    RunReadyTasks();
    if (is_done) return;
    if (time_.timers.GetNextDeadline() == kNoDeadline) {
      std::println(stderr, "simulation deadlock: no task is ready and no timer is set");
      std::abort();
    }
    time_.now = time_.timers.GetNextDeadline();
    time_.timers.WakeExpired(time_.now);
  }
}

}  // namespace tidepool
