#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"
#include "io/address.h"

namespace tidepool {

// Decides which of the processes that send heartbeats under one node name is listed. A new process
// replaces the previous one at once, as after a restart. If the previous one keeps sending
// heartbeats, the one that started first has the name, so that all metadata nodes agree.
class NameClaims {
 public:
  struct Process {
    int64_t start_time_ms = 0;
    Address address;
    bool is_leaving = false;
  };

  // Records a heartbeat at `time`, and forgets the processes that were last heard before
  // `expiry_time`. Returns whether `process` has the name.
  bool RecordHeartbeat(Process process, Duration time, Duration expiry_time);

  // Returns an empty string unless several running processes claim the name.
  [[nodiscard]] std::string DescribeConflict() const;

 private:
  struct Claim {
    Process process;
    Duration heartbeat_time{};
    int overlap_count = 0;  // Of its heartbeats since a later claim.
  };

  [[nodiscard]] bool IsRunning(const Claim& claim) const;
  [[nodiscard]] const Claim& GetOwner() const;

  std::vector<Claim> claims_;  // In the order of their first heartbeats.
};

}  // namespace tidepool
