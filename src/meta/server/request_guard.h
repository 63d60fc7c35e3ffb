#pragma once

#include <span>
#include <string>
#include <type_traits>

#include "control/audit_actions.h"
#include "control/snapshot_protocol.h"
#include "meta/records/dataset_store.h"
#include "meta/records/grants.h"

namespace tidepool {

// Enforces the grants on one request to the metadata service, and writes its audit log lines.
class RequestGuard {
 public:
  template <typename Request, typename Reply>
  RequestGuard(std::span<const Grant> grants, ControlMethod<Request, Reply> method,
               const Request& request, const PeerIdentity& peer)
      : RequestGuard(grants, method.GetId(), DescribeRequest(request), peer) {}

  // The request may run only if this succeeds.
  Task<Status> Authorize(DatasetStore& datasets);

  // Logs the outcome, and removes from a list of datasets those that the caller may not read.
  template <typename Reply>
  void Finish(Result<Reply>& reply) {
    if (reply) InspectReply(*reply);
    LogOutcome(DiscardValue(reply));
  }

 private:
  // kUpload is that of a node to a draft, which must be the upload of a snapshot.
  enum class Access : uint8_t { kNone, kPinOwner, kRead, kPublish, kDraft, kAdminister, kUpload };

  struct Description {
    Access access = Access::kNone;
    std::string dataset;
    std::string target;
    bool is_audited = false;  // Refusals are logged in any case.
    std::string attempt;
    // The client for which a node sends the request. Ignored if the peer is not a node.
    std::string client_name;
    bool is_client_admin = false;
    bool is_open_to_nodes = false;  // A node needs no permission of its own.
  };

  static Description DescribeRequest(const wire::PinGroupT& request);
  static Description DescribeRequest(const wire::NamedPinRequestT& request);
  static Description DescribeRequest(const wire::ReleaseRequestT& request);
  static Description DescribeRequest(const wire::NamedReleaseRequestT& request);
  static Description DescribeRequest(const wire::PinQueryT& request);
  static Description DescribeRequest(const wire::DatasetRequestT& request);
  static Description DescribeRequest(const wire::DraftRequestT& request);
  static Description DescribeRequest(const wire::AttemptRequestT& request);
  static Description DescribeRequest(const wire::WriterRequestT& request);
  static Description DescribeRequest(const wire::CommitRequestT& request);
  static Description DescribeRequest(const wire::DeleteRequestT& request);
  static Description DescribeRequest(const wire::RetentionRequestT& request);
  static Description DescribeRequest(const wire::CollectRequestT& request);
  static Description DescribeRequest(const wire::AdoptRequestT& request);
  static Description DescribeRequest(const wire::HostRequestT& request);
  static Description DescribeRequest(const wire::JoinJobRequestT& request);
  static Description DescribeRequest(const wire::LocatePartsRequestT& request);
  static Description DescribeRequest(const wire::SnapshotPollRequestT& request);
  template <typename Request>
  static Description DescribeRequest(const Request& /*request*/) {
    static_assert(
        !requires { &Request::dataset; },
        "a request that names a dataset needs an overload of DescribeRequest");
    return {};
  }

  RequestGuard(std::span<const Grant> grants, Method method, Description request,
               const PeerIdentity& peer);

  [[nodiscard]] Status CheckState(const DatasetState& state) const;
  void InspectReply(wire::DatasetListT& reply) const;
  void InspectReply(wire::SnapshotListT& reply) const;
  void InspectReply(wire::VersionT& reply);
  static void InspectReply(auto& /*reply*/) {}
  void LogOutcome(const Status& status) const;

  Description request_;
  Permissions permissions_;
  RoleSet peer_roles_;
  AuditEvent event_;
};

}  // namespace tidepool
