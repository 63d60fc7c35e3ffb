#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "io/runtime.h"

namespace tidepool {

// Identifies a process across PID reuse, containers and reboots.
struct ProcessIdentity {
  std::string boot_id;
  uint64_t pid_namespace = 0;
  int32_t pid = 0;
  uint64_t start_time = 0;  // Clock ticks since boot, or 0 if unknown.
};

// An id that the machine lists until the object is destroyed or its process exits. A forked child
// does not inherit it.
using Marker = std::shared_ptr<void>;
inline constexpr uint64_t kMarkerIdLimit = uint64_t{1} << 62;

// The processes that the caller can observe. Simulations supply their own.
class ProcessTable {
 public:
  virtual ~ProcessTable() = default;

  [[nodiscard]] virtual ProcessIdentity GetOwnIdentity() const = 0;
  // Returns the firmware's (DMI) UUID, which no disk image contains, or "" if it is unreadable.
  [[nodiscard]] virtual std::string GetMachineId() const { return {}; }
  // `pid` is in the caller's PID namespace.
  [[nodiscard]] virtual std::optional<ProcessIdentity> FindProcess(int32_t pid) const = 0;
  // Returns true only on proof that `process`, which ran on this machine, has exited.
  [[nodiscard]] virtual bool HasExited(const ProcessIdentity& process) const = 0;

  [[nodiscard]] virtual Result<Marker> AddMarker(uint64_t id) const = 0;
  // Returns whether any process of the machine, in any namespace, holds the marker. It is atomic.
  // It is false on a system without markers, and for the markers of the previous release.
  [[nodiscard]] virtual Result<bool> HasMarker(uint64_t id) const = 0;
  // Returns the ids of the markers that the processes which FindProcess() observes held throughout
  // the call, and possibly further ids. The set is empty on a system without markers.
  [[nodiscard]] virtual Task<Result<std::set<uint64_t>>> ListMarkers(Runtime& runtime) const = 0;
};

// Returns the table that reads /proc. Thread-safe.
const ProcessTable& GetSystemProcessTable();

}  // namespace tidepool
