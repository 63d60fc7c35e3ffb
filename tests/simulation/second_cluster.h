// A cluster with its own etcd that takes over the source of the simulated cluster.
#pragma once

#include "cluster.h"
#include "oracle.h"

namespace tidepool::simulation {

// Starts the second cluster and recovers it, which succeeds only while no metadata node of
// `cluster` can refuse. It then publishes, collects garbage, usually adopts, and stops after
// `duration`. It reports a violation if `cluster` gives a stale listing after that publish, or if
// the second cluster deletes an inherited blob before its adoption.
Task<> RunSecondCluster(Cluster& cluster, Oracle& oracle, Duration duration);

}  // namespace tidepool::simulation
