#include "meta/server/request_guard.h"

#include <format>
#include <utility>

#include "meta/drafts/draft_service.h"
#include "meta/records/snapshot_lineage.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

// A node has authenticated its client, so it may name that client.
Permissions GetPermissions(std::span<const Grant> grants, const PeerIdentity& peer,
                           const std::string& client_name, bool is_client_admin) {
  if (peer.roles.Contains(Role::kNode) && !client_name.empty())
    return {grants, client_name, is_client_admin};
  return {grants, peer.name, peer.roles.Contains(Role::kAdmin)};
}

}  // namespace

RequestGuard::RequestGuard(std::span<const Grant> grants, Method method, Description request,
                           const PeerIdentity& peer)
    : request_(std::move(request)),
      permissions_(GetPermissions(grants, peer, request_.client_name, request_.is_client_admin)),
      peer_roles_(peer.roles),
      event_(MakeAuditEvent(method, peer)) {
  if (method == kPrepareHostRelease.GetId()) request_.is_audited = false;  // It changes nothing.
  if (peer.roles.Contains(Role::kNode) && request_.is_open_to_nodes)
    request_.access = Access::kNone;
  if (request_.access == Access::kDraft && !peer.roles.Intersects(kPublisherRoles))
    request_.access = Access::kUpload;
  event_.identity = permissions_.name();
  event_.dataset = request_.dataset;
  event_.target = request_.target;
}

// The holders of a group have one owner.
RequestGuard::Description RequestGuard::DescribeRequest(const wire::PinGroupT& request) {
  return {.access = Access::kRead,
          .dataset = request.dataset,
          .client_name = request.holders.empty() ? "" : request.holders.front().owner,
          .is_client_admin = request.is_owner_admin};
}

RequestGuard::Description RequestGuard::DescribeRequest(const wire::NamedPinRequestT& request) {
  // Only who may delete a version may undo that.
  return {.access = request.allows_deleted ? Access::kAdminister : Access::kRead,
          .dataset = request.dataset,
          .target = "pin " + request.name,
          .is_audited = request.allows_deleted,
          .client_name = request.owner,
          .is_client_admin = request.is_owner_admin};
}

RequestGuard::Description RequestGuard::DescribeRequest(const wire::ReleaseRequestT& /*request*/) {
  return {.access = Access::kPinOwner};
}

RequestGuard::Description RequestGuard::DescribeRequest(
    const wire::NamedReleaseRequestT& /*request*/) {
  return {.access = Access::kPinOwner};
}

RequestGuard::Description RequestGuard::DescribeRequest(const wire::PinQueryT& request) {
  // The service filters every list. A query by name precedes a release, which needs only
  // ownership.
  const bool lists_dataset = !request.dataset.empty() && request.name.empty();
  return {.access = lists_dataset ? Access::kRead : Access::kNone, .dataset = request.dataset};
}

RequestGuard::Description RequestGuard::DescribeRequest(const wire::DatasetRequestT& request) {
  return {.access = Access::kRead, .dataset = request.dataset};
}

// DraftService::BeginDraft checks the attempt that it joins or fences, in the same transaction.
RequestGuard::Description RequestGuard::DescribeRequest(const wire::DraftRequestT& request) {
  return {
      .access = Access::kPublish, .dataset = request.dataset, .target = "draft " + request.name};
}

RequestGuard::Description RequestGuard::DescribeRequest(const wire::AttemptRequestT& request) {
  return {.access = Access::kDraft,
          .dataset = request.dataset,
          .target = "attempt " + request.attempt,
          .attempt = request.attempt};
}

RequestGuard::Description RequestGuard::DescribeRequest(const wire::WriterRequestT& request) {
  return DescribeRequest(
      wire::AttemptRequestT{.dataset = request.dataset, .attempt = request.attempt});
}

RequestGuard::Description RequestGuard::DescribeRequest(const wire::CommitRequestT& request) {
  return {.access = Access::kDraft,
          .dataset = request.dataset,
          .target = "attempt " + request.attempt,
          .is_audited = true,
          .attempt = request.attempt};
}

RequestGuard::Description RequestGuard::DescribeRequest(const wire::DeleteRequestT& request) {
  return {.access = Access::kAdminister,
          .dataset = request.dataset,
          .target = std::format("version {}", request.version),
          .is_audited = true};
}

RequestGuard::Description RequestGuard::DescribeRequest(const wire::RetentionRequestT& request) {
  return {.access = Access::kAdminister,
          .dataset = request.dataset,
          .target =
              request.retain_count == 0 ? "keep all" : std::format("keep {}", request.retain_count),
          .is_audited = true};
}

RequestGuard::Description RequestGuard::DescribeRequest(const wire::CollectRequestT& request) {
  return {.is_audited = !request.is_dry_run};
}

RequestGuard::Description RequestGuard::DescribeRequest(const wire::AdoptRequestT& request) {
  return {.target = "epoch " + request.epoch_id, .is_audited = true};
}

RequestGuard::Description RequestGuard::DescribeRequest(const wire::HostRequestT& request) {
  return {.target = "host " + request.host, .is_audited = true};
}

RequestGuard::Description RequestGuard::DescribeRequest(const wire::JoinJobRequestT& request) {
  return {.access = Access::kPublish,
          .dataset = request.dataset,
          .client_name = request.owner,
          .is_client_admin = request.is_owner_admin};
}

RequestGuard::Description RequestGuard::DescribeRequest(const wire::LocatePartsRequestT& request) {
  return {.access = Access::kRead,
          .dataset = request.dataset,
          .client_name = request.owner,
          .is_client_admin = request.is_owner_admin};
}

// JobTracker checks the publish permission of each attempt in the report.
RequestGuard::Description RequestGuard::DescribeRequest(const wire::SnapshotPollRequestT& request) {
  return {.access = Access::kRead, .dataset = request.dataset, .is_open_to_nodes = true};
}

Task<Status> RequestGuard::Authorize(DatasetStore& datasets) {
  // The roles of a method cannot express this, because its request selects the access.
  if (request_.access == Access::kAdminister && !peer_roles_.Intersects(kPublisherRoles)) {
    co_return MakeError(ErrorCode::kPermissionDenied,
                        "permission denied: the caller has the roles [{}], and the request needs "
                        "one of [{}]",
                        peer_roles_.ToString(), kPublisherRoles.ToString());
  }
  Status status;
  if (request_.access >= Access::kRead) status = ValidateDatasetName(request_.dataset);
  if (status && request_.access >= Access::kRead && request_.access != Access::kUpload)
    status = permissions_.CheckRead(request_.dataset);
  // The creator of a dataset and the owner of a draft never change, so the check may precede the
  // transaction of the request.
  if (status && request_.access > Access::kRead && !permissions_.is_admin()) {
    const Result<DatasetStatePtr> state = co_await datasets.ReadState(request_.dataset);
    status = state.and_then([&](const DatasetStatePtr& value) { return CheckState(*value); });
  }
  if (status && request_.is_audited) LogAuditStart(event_);
  co_return status;
}

Status RequestGuard::CheckState(const DatasetState& state) const {
  if (request_.access == Access::kAdminister) return permissions_.CheckAdminister(state);
  if (request_.access == Access::kPublish) return permissions_.CheckPublish(state);
  // Attempts have random ids, so one that is absent now is not open when the request runs.
  const auto* draft = state.FindRecord<DraftRecord>(request_.attempt);
  if (request_.access == Access::kUpload) {
    if (draft == nullptr) return DiscardValue(FindOpenDraft(state, request_.attempt));
    if (ParseUploadToken(draft->token)) return {};
    return MakeError(ErrorCode::kPermissionDenied,
                     "a node may write only to the drafts of snapshots, not to draft {:?}",
                     draft->name);
  }
  return draft == nullptr ? Status() : permissions_.CheckDraft(state, *draft);
}

void RequestGuard::InspectReply(wire::DatasetListT& reply) const {
  std::erase_if(reply.datasets, [&](const wire::DatasetT& dataset) {
    return !permissions_.CheckRead(dataset.name);
  });
}

void RequestGuard::InspectReply(wire::SnapshotListT& reply) const {
  std::erase_if(reply.snapshots, [&](const wire::SnapshotSummaryT& snapshot) {
    return !permissions_.CheckRead(snapshot.dataset);
  });
}

void RequestGuard::InspectReply(wire::VersionT& reply) {
  if (request_.is_audited) event_.target = std::format("version {}", reply.number);
}

void RequestGuard::LogOutcome(const Status& status) const {
  // CheckPinOwner logs the refusal of a release, since a node can also decide it.
  const bool is_refused =
      GetErrorCode(status) == ErrorCode::kPermissionDenied && request_.access != Access::kPinOwner;
  // A host's release that fails in kPrepareHostRelease never reaches its audited request.
  const bool is_failed_release = !status && event_.action == "release_host";
  if (is_refused || is_failed_release || request_.is_audited) LogAuditOutcome(event_, status);
}

}  // namespace tidepool
