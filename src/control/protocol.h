// The methods of the metadata service and the host agent. Every method is idempotent.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/serialization.h"
#include "control/control_generated.h"
#include "format/members.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace tidepool {

// The interval of a small cluster. See ComputeHeartbeatInterval.
inline constexpr Duration kHeartbeatInterval = 1s;
inline constexpr Duration kMaxHeartbeatInterval = 16s;
inline constexpr Duration kDirectPinSynchronizationInterval = 5s;
inline constexpr size_t kMaxActivitySize = 4096;
inline constexpr size_t kMaxPinsPerRequest = 32;
inline constexpr size_t kMaxAbandonedOpenCount = 1024;

inline constexpr RoleSet kPublisherRoles = {Role::kPublisher, Role::kAdmin};
// A node uploads the snapshots of its ranks.
inline constexpr RoleSet kWriterRoles = {Role::kPublisher, Role::kAdmin, Role::kNode};
inline constexpr RoleSet kAdminRoles = {Role::kAdmin};
inline constexpr RoleSet kNodeRoles = {Role::kNode};

// A call of kUnbounded duration has no deadline for as long as its server answers pings.
enum class CallDuration : uint8_t { kBounded, kUnbounded };

template <typename Request, typename Reply>
struct ControlMethod {
  uint16_t index = 0;
  RoleSet allowed_roles = kAllRoles;
  CallDuration duration = CallDuration::kBounded;

  [[nodiscard]] constexpr Method GetId() const {
    return static_cast<Method>(kControlMethodBase + index);
  }
};

// Served by both the metadata service and the host agent.
inline constexpr ControlMethod<wire::EmptyT, wire::PingReplyT> kControlPing{0};
inline constexpr ControlMethod<wire::MemberRequestT, wire::MemberUpdateT> kGetMembers{1};
inline constexpr ControlMethod<wire::ReleaseRequestT, wire::EmptyT> kReleaseProcessPins{2};
// The reply lists no pin if the request must be repeated with the reply's `release_count`.
inline constexpr ControlMethod<wire::NamedPinRequestT, wire::PinListT> kCreateNamedPin{7};
inline constexpr ControlMethod<wire::ClientActivityT, wire::EmptyT> kReportActivity{40};
// Fails with kNotFound unless the server knows that the process pin exists or was released.
inline constexpr ControlMethod<wire::PinQueryT, wire::EmptyT> kCheckPin{54};

// Served by the host agent. The request has one holder.
inline constexpr ControlMethod<wire::PinGroupT, wire::LocalOpenReplyT> kOpenLocally{3};
// Keeps `parent_pin` for as long as the caller holds its marker: see pin_markers.h. It fails with
// kNotFound if the node cannot promise that, and never waits for the metadata service.
inline constexpr ControlMethod<wire::PinGroupT, wire::LocalOpenReplyT> kSharePin{50};
// Follows the removal of a marker, so that the close of a pin's last user ends the pin at once.
inline constexpr ControlMethod<wire::PinQueryT, wire::EmptyT> kUnsharePin{51};
// Releases the pins of those opens, also if they are created or loaded later. After a success,
// the release of the existing ones outlasts a restart of the node.
inline constexpr ControlMethod<wire::AbandonRequestT, wire::EmptyT> kAbandonOpens{23};

// Served by the metadata service.
inline constexpr ControlMethod<wire::HeartbeatT, wire::HeartbeatReplyT> kHeartbeat{4, kNodeRoles};
inline constexpr ControlMethod<wire::PinGroupT, wire::VersionT> kOpenVersion{5};
inline constexpr ControlMethod<wire::HostPinsT, wire::HostPinsT> kSynchronizePins{6};
// The last request of a client that has opened without a node. It has only `session_id`.
inline constexpr ControlMethod<wire::HostPinsT, wire::EmptyT> kEndSession{53};
inline constexpr ControlMethod<wire::NamedReleaseRequestT, wire::EmptyT> kReleaseNamedPin{8};
inline constexpr ControlMethod<wire::PinQueryT, wire::PinListT> kListPins{9};
inline constexpr ControlMethod<wire::EmptyT, wire::DatasetListT> kListDatasets{10};
inline constexpr ControlMethod<wire::DatasetRequestT, wire::VersionListT> kListVersions{11};
inline constexpr ControlMethod<wire::StatusRequestT, wire::ClusterStatusT> kGetClusterStatus{12};
inline constexpr ControlMethod<wire::DescribeRequestT, wire::ClusterDescriptionT> kDescribeCluster{
    41};
// Succeeds once every source endpoint has answered the metadata node.
inline constexpr ControlMethod<wire::EmptyT, wire::EmptyT> kProbeSource{60};
inline constexpr ControlMethod<wire::DraftRequestT, wire::DraftT> kBeginDraft{13, kPublisherRoles};
inline constexpr ControlMethod<wire::AttemptRequestT, wire::DraftT> kJoinDraft{14, kWriterRoles};
inline constexpr ControlMethod<wire::WriterRequestT, wire::EmptyT> kFinishWriter{15, kWriterRoles};
// Uses neither the catalog nor the source. kFinishWriter also counts as progress.
inline constexpr ControlMethod<wire::DraftProgressT, wire::DraftProgressT> kExchangeDraftProgress{
    70, kWriterRoles};
inline constexpr ControlMethod<wire::CommitRequestT, wire::VersionT> kCommitDraft{
    16, kPublisherRoles, CallDuration::kUnbounded};
// How a client of 3cccc37 commits with options. It omits `is_partial` if that is false.
inline constexpr ControlMethod<wire::CommitRequestT, wire::VersionT> kCommitDraftWithOptions{
    31, kPublisherRoles, CallDuration::kUnbounded};
inline constexpr ControlMethod<wire::AttemptRequestT, wire::EmptyT> kAbortDraft{17,
                                                                                kPublisherRoles};
inline constexpr ControlMethod<wire::DeleteRequestT, wire::EmptyT> kDeleteVersion{18,
                                                                                  kPublisherRoles};
inline constexpr ControlMethod<wire::RetentionRequestT, wire::EmptyT> kSetRetention{
    19, kPublisherRoles};
inline constexpr ControlMethod<wire::CollectRequestT, wire::CollectReplyT> kCollectGarbage{
    20, kAdminRoles, CallDuration::kUnbounded};
inline constexpr ControlMethod<wire::AdoptRequestT, wire::EmptyT> kAdoptInheritedData{
    61, kAdminRoles, CallDuration::kUnbounded};
inline constexpr ControlMethod<wire::RecoverRequestT, wire::RecoverReplyT> kRecoverCatalog{
    21, kAdminRoles, CallDuration::kUnbounded};
// Returns the request for kReleaseHost, which names what it releases so that a late duplicate
// affects nothing else.
inline constexpr ControlMethod<wire::HostRequestT, wire::HostRequestT> kPrepareHostRelease{
    52, kAdminRoles};
inline constexpr ControlMethod<wire::HostRequestT, wire::EmptyT> kReleaseHost{22, kAdminRoles};

// A request that holds only names is small. The others have the transport's limit.
template <typename Request>
inline constexpr size_t kMaxRequestSize = requires(Request request) {
  request.groups;
} || std::is_same_v<Request, wire::WriterRequestT> ? SIZE_MAX : size_t{4} << 20;

using RequestCheck = std::function<Task<Status>(const Message& request)>;

// `handler(Request, const PeerIdentity&)` returns a Task<Result<Reply>>, or a Task<Result<Buffer>>
// with a serialized Reply. An error of the optional `check` refuses the request.
template <typename Request, typename Reply, typename Handler>
void RegisterControlMethod(RpcServer& server, ControlMethod<Request, Reply> method, Handler handler,
                           RequestCheck check = {}) {
  server.RegisterUnary(
      method.GetId(), method.allowed_roles,
      [handler = std::move(handler),
       check = std::move(check)](ServerCall& call) -> Task<Result<Message>> {
        if (call.request().header.size() > kMaxRequestSize<Request>) {
          co_return MakeError(ErrorCode::kInvalidArgument,
                              "a request of {} bytes exceeds the limit of {}",
                              call.request().header.size(), kMaxRequestSize<Request>);
        }
        if (check) {
          if (const Status status = co_await check(call.request()); !status)
            co_return std::unexpected(status.error());
        }
        Result<Request> request = Deserialize<Request>(call.request().header.span());
        if (!request) co_return std::unexpected(request.error());
        const auto reply = co_await handler(std::move(*request), call.peer());
        if (!reply) co_return std::unexpected(reply.error());
        if constexpr (std::is_same_v<decltype(*reply), const Buffer&>) {
          co_return Message{.header = *reply};
        } else {
          co_return Message{.header = Serialize<Reply>(*reply)};
        }
      });
}

// Grows with `member_count`, so that a metadata node receives about 2,048 heartbeats a second at
// most. See journal/design/large-member-lists.md.
Duration ComputeHeartbeatInterval(size_t member_count);

void RegisterControlPing(RpcServer& server, std::function<Duration()> get_heartbeat_interval);

template <typename Reply>
Result<Reply> DecodeReply(const Result<Message>& reply) {
  if (!reply) return std::unexpected(reply.error());
  return Deserialize<Reply>(reply->header.span());
}

// Serializes a table for a string field of another table, or for the catalog.
template <typename Object>
std::string SerializeToString(const Object& object) {
  return std::string(AsString(Serialize(object).span()));
}

// As DraftProgress::attempt of a query, it stands for the uploads of every attempt. An earlier
// release knows no progress of it.
inline constexpr std::string_view kAnyAttempt = "00000000000000000000000000000000";

// Converts DraftProgress::age_us, and bounds the arithmetic on it.
inline Duration DecodeProgressAge(uint64_t age_us) {
  return 1us * static_cast<int64_t>(std::min<uint64_t>(age_us, 24h * 365 / 1us));
}

struct ProcessPinName {
  std::string group_id;
  uint32_t index = 0;
};

// Process pins are named "process-GROUP_ID.INDEX". Named pins cannot have that form.
std::string FormatProcessPinName(std::string_view group_id, uint32_t index);
std::optional<ProcessPinName> ParseProcessPinName(std::string_view name);

inline std::string_view GetSessionId(std::string_view group_id) {
  return group_id.substr(0, group_id.find('-'));
}

std::unexpected<Error> MakeMissingPinError(std::string_view dataset, std::string_view pin);

// Returns the VersionInfo::content_id of the version with the serialized `manifest_root`.
std::string ComputeContentId(std::string_view manifest_root);

// Fails with kPermissionDenied unless `peer` is `owner` or an administrator. The audit log gets
// every request that is not the owner's.
Status CheckPinOwner(const PeerIdentity& peer, std::string_view owner, std::string dataset,
                     std::string_view pin);

// Unless `is_compact`, it lists every address, for a receiver that knows no address ranges.
wire::MemberT EncodeMember(const Member& member, bool is_compact = true);
Result<Member> DecodeMember(wire::MemberT member);

// Fails if `reply` exceeds one frame and its request was not `is_compact`. Such a caller is of a
// release that reads only the first frame.
Result<Buffer> CheckMemberReplySize(Buffer reply, bool is_compact);

}  // namespace tidepool
