#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tidepool {

// Identifies a process across PID reuse, containers and reboots.
struct ProcessIdentity {
  std::string boot_id;
  uint64_t pid_namespace = 0;
  int32_t pid = 0;
  uint64_t start_time = 0;  // Clock ticks since boot.
};

// The processes that the caller can observe. Simulations supply their own.
class ProcessTable {
 public:
  virtual ~ProcessTable() = default;

  [[nodiscard]] virtual ProcessIdentity GetOwnIdentity() const = 0;
  // `pid` is in the caller's PID namespace.
  [[nodiscard]] virtual std::optional<ProcessIdentity> FindProcess(int32_t pid) const = 0;
  // Returns true only on proof that `process`, which ran on this machine, has exited.
  [[nodiscard]] virtual bool HasExited(const ProcessIdentity& process) const = 0;
};

// Returns the table that reads /proc. Thread-safe.
const ProcessTable& GetSystemProcessTable();

}  // namespace tidepool
