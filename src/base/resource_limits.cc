#include "base/resource_limits.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <string>

namespace tidepool {
namespace {

// Returns 0 for a number that is absent or says "max".
std::array<int64_t, 2> ReadNumbers(const std::filesystem::path& path) {
  std::array<int64_t, 2> numbers = {};
  std::ifstream(path) >> numbers[0] >> numbers[1];
  return numbers;
}

void ApplyDirectoryLimits(ResourceLimits& limits, const std::filesystem::path& directory) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    const int64_t size = ReadNumbers(directory / name)[0];
    if (size > 0) limits.memory_size = std::min<uint64_t>(limits.memory_size, size);
  }
  for (const auto& [quota, period] : {ReadNumbers(directory / "cpu.max"),
                                      {ReadNumbers(directory / "cpu.cfs_quota_us")[0],
                                       ReadNumbers(directory / "cpu.cfs_period_us")[0]}}) {
    if (quota <= 0 || period <= 0) continue;
    limits.core_count =
        static_cast<uint32_t>(std::min<int64_t>(limits.core_count, ((quota - 1) / period) + 1));
  }
}

}  // namespace

ResourceLimits ReadResourceLimits() {
  const auto machine_core_count = static_cast<uint32_t>(sysconf(_SC_NPROCESSORS_ONLN));
  std::array<cpu_set_t, 8> affinity = {};  // One set holds only 1,024 cores.
  const bool has_affinity = sched_getaffinity(0, sizeof(affinity), affinity.data()) == 0;
  return ApplyCgroupLimits(
      {.memory_size = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)),
       .core_count =
           has_affinity ? CPU_COUNT_S(sizeof(affinity), affinity.data()) : machine_core_count,
       .machine_core_count = machine_core_count},
      "/");
}

// A line is ID:CONTROLLERS:PATH, without controllers in version 2. A container can have its own
// cgroup mounted as the root, in which case the directories of PATH are absent.
ResourceLimits ApplyCgroupLimits(ResourceLimits limits,
                                 const std::filesystem::path& root_directory) {
  std::ifstream cgroups(root_directory / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(cgroups, id, ':') &&
                                          std::getline(cgroups, controllers, ':') &&
                                          std::getline(cgroups, path);) {
    std::filesystem::path directory = root_directory / "sys/fs/cgroup" / controllers;
    ApplyDirectoryLimits(limits, directory);
    for (const auto& component : std::filesystem::path(path).relative_path()) {
      ApplyDirectoryLimits(limits, directory /= component);
    }
  }
  return limits;
}

}  // namespace tidepool
