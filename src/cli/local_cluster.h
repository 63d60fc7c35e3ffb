// Creates, starts and stops a cluster on one machine. The caller holds LockCluster()'s result.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "cli/cluster_layout.h"
#include "io/file_descriptor.h"

namespace tidepool {

// Waits for other `up` and `down` commands on `directory`, and excludes them until it is closed.
Result<FileDescriptor> LockCluster(const std::filesystem::path& directory);

// Applies `update` to the cluster's stored settings, or to the defaults for a new cluster, and
// writes its files. An existing file is replaced only if the new settings change its text, so edits
// survive a restart. Fails if that would change a running process or the source's location.
Result<ClusterLayout> ConfigureCluster(const std::filesystem::path& directory,
                                       const std::function<void(ClusterSettings&)>& update);

// Returns the processes whose name or role is in `names`, or all of them if it is empty.
Result<std::vector<ClusterProcess>> SelectProcesses(const ClusterLayout& layout,
                                                    const std::vector<std::string>& names);

// Starts those of `processes` that do not run, and waits until they are ready. After a failure it
// stops the ones that it started. A zero `timeout` does not wait.
Status StartProcesses(const ClusterLayout& layout, std::vector<ClusterProcess> processes,
                      Duration timeout);

// Returns how many of `processes` were running.
Result<size_t> StopProcesses(std::vector<ClusterProcess> processes);

}  // namespace tidepool
