#pragma once

#include <functional>
#include <set>
#include <string>

#include "control/process_table_testing.h"
#include "sim/simulator.h"

namespace tidepool::simulation {

// A simulated machine with its process table.
class Host final : public SimulatedProcessTable {
 public:
  explicit Host(SimMachine& machine) : machine_(machine) { set_listing_delay(25ms); }

  ProcessIdentity AddProcess();
  void RemoveProcess(const ProcessIdentity& process) { live_pids_.erase(process.pid); }
  void Reboot() { ++boot_count_; }
  [[nodiscard]] SimMachine& machine() const { return machine_; }

  [[nodiscard]] ProcessIdentity GetOwnIdentity() const override { return MakeIdentity(1); }
  [[nodiscard]] std::string GetMachineId() const override { return machine_.name(); }
  [[nodiscard]] std::optional<ProcessIdentity> FindProcess(int32_t pid) const override;
  [[nodiscard]] bool HasExited(const ProcessIdentity& process) const override {
    return !live_pids_.contains(process.pid);
  }

 private:
  [[nodiscard]] ProcessIdentity MakeIdentity(int32_t pid) const;

  SimMachine& machine_;
  int boot_count_ = 0;
  int32_t next_pid_ = 2;
  std::set<int32_t> live_pids_;
};

// A restartable process. All of its state lives in the frame of `main`, so Kill() discards it.
class Program {
 public:
  using Main = std::function<Task<>(Program&)>;

  Program(std::string name, Host& host, Main main)
      : name_(std::move(name)), host_(host), main_(std::move(main)) {}

  // Each does nothing if the program is already in that state.
  void Start();
  void Kill();
  void SetPaused(bool is_paused) { runtime_->SetPaused(is_paused); }

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] Host& host() const { return host_; }
  [[nodiscard]] SimProcess& runtime() const { return *runtime_; }
  [[nodiscard]] const ProcessIdentity& identity() const { return identity_; }

 private:
  std::string name_;
  Host& host_;
  Main main_;
  SimProcess* runtime_ = nullptr;
  ProcessIdentity identity_;
  TaskGroup task_;
};

}  // namespace tidepool::simulation
