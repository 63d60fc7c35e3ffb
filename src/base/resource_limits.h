#pragma once

#include <cstdint>
#include <filesystem>

namespace tidepool {

// What a process may use of its machine.
struct ResourceLimits {
  uint64_t memory_size = 0;  // The smaller of physical memory and the cgroup limit.
  uint32_t core_count = 1;   // The smaller of the CPU affinity and the cgroup quota, rounded up.
  uint32_t machine_core_count = 1;
};

// Returns the limits of this process.
ResourceLimits ReadResourceLimits();

// Lowers `limits` to those of this process's cgroups and their ancestors, of version 1 or 2. It
// reads proc/self/cgroup and sys/fs/cgroup under `root_directory`.
ResourceLimits ApplyCgroupLimits(ResourceLimits limits,
                                 const std::filesystem::path& root_directory);

}  // namespace tidepool
