// A process uses one cluster. The payload of each request of a MetaChannel is that cluster's id,
// and a server of another cluster refuses the request before it has any effect.
#pragma once

#include <string_view>

#include "control/cluster_identity_generated.h"
#include "control/protocol.h"

namespace tidepool {

// Served by both the metadata service and the host agent.
inline constexpr ControlMethod<wire::EmptyT, wire::ClusterIdentityT> kIdentifyCluster{42};
// The same method of the metadata service, with the optional request that only it reads.
inline constexpr ControlMethod<wire::ClusterIdentityT, wire::ClusterIdentityT> kConfirmCluster{
    kIdentifyCluster.index};

// The payload of a caller that has found no serving metadata node. It matches no cluster.
inline constexpr std::string_view kUnknownClusterId = "unknown";

// Fails if `request` names another cluster than the server's `cluster_id`. The error is retryable,
// because the caller has other servers, and an earlier attempt may have taken effect.
Status CheckRequestCluster(const Message& request, std::string_view cluster_id);

// Fails with kInvalidArgument unless the host's node is in the cluster of the metadata nodes.
Status CheckNodeCluster(const Address& node, std::string_view node_cluster_id,
                        std::string_view cluster_id);

}  // namespace tidepool
