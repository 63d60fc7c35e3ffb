// The checks of `tidepool doctor` that contact the cluster. Each ends within its own timeout.
#pragma once

#include <optional>
#include <string>

#include "cli/finding.h"
#include "client/runtime/client_config.h"
#include "control/protocol.h"

namespace tidepool {

struct MetadataFindings {
  Finding service;
  Finding clock;
  std::optional<wire::ClusterDescriptionT> cluster;  // Absent if no metadata node answered.
};

// Asks each of `addresses` for the description of the cluster and of the node `node_name`.
Task<MetadataFindings> CheckMetadata(Runtime& runtime, RpcClient& rpc,
                                     std::vector<Address> addresses, std::string node_name);

// Checks the release of etcd. `addresses` are those of the metadata nodes.
Finding CheckEtcdVersion(const wire::ClusterDescriptionT& cluster,
                         const std::vector<Address>& addresses);

// Checks that this process can read `source`, and that it is the cluster's current one.
Task<Finding> CheckSource(Runtime& runtime, SourceConfig source, Security security);

// Checks the node that `cluster` describes. `connection` is the result of connecting to its socket.
Finding CheckNode(const wire::ClusterDescriptionT& cluster, const std::string& node_name,
                  const Status& connection);

// Checks the counters of flash failures at a node's `metrics_address`.
Task<Finding> CheckFlashErrors(Runtime& runtime, Address metrics_address, Security security);

}  // namespace tidepool
