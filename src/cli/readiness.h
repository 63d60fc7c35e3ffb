#pragma once

#include <span>

#include "cli/cluster_layout.h"

namespace tidepool {

// Polls the health endpoint of each process until it reports readiness. If a process exits or
// `timeout` passes, the error includes the end of its log.
Status WaitUntilReady(const ClusterLayout& layout, std::span<const ClusterProcess> processes,
                      Duration timeout);

// A ready node has only itself in its member list for certain. This waits until the nodes and
// metadata nodes among `processes` list as many available nodes as `processes` contains.
Status WaitForMemberLists(const ClusterLayout& layout, std::span<const ClusterProcess> processes,
                          Duration timeout);

}  // namespace tidepool
