#include "control/cluster_identity.h"

namespace tidepool {

Status CheckRequestCluster(const Message& request, std::string_view cluster_id) {
  const std::string_view expected_id = AsString(request.payload.span());
  if (expected_id.empty() || expected_id == cluster_id) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "it serves cluster {}, and this process uses cluster {:.64}: correct "
                   "'metadata', or restart the process if the cluster was replaced",
                   cluster_id, expected_id);
}

Status CheckNodeCluster(const Address& node, std::string_view node_cluster_id,
                        std::string_view cluster_id) {
  if (node_cluster_id == cluster_id) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the node at 'node_socket' ({}) is in cluster {}, and this process uses cluster "
                   "{} of 'metadata'",
                   node, node_cluster_id, cluster_id);
}

}  // namespace tidepool
