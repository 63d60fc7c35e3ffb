#include "control/protocol.h"

#include <algorithm>
#include <charconv>
#include <format>

#include "base/audit_log.h"
#include "base/checksum.h"

namespace tidepool {
namespace {

constexpr std::string_view kProcessPinPrefix = "process-";
constexpr int64_t kMaxHeartbeatsPerSecond = 2048;

}  // namespace

Duration ComputeHeartbeatInterval(size_t member_count) {
  return std::clamp<Duration>(1000ms * static_cast<int64_t>(member_count) / kMaxHeartbeatsPerSecond,
                              kHeartbeatInterval, kMaxHeartbeatInterval);
}

void RegisterControlPing(RpcServer& server, std::function<Duration()> get_heartbeat_interval) {
  RegisterControlMethod(
      server, kControlPing,
      [get_interval = std::move(get_heartbeat_interval)](
          wire::EmptyT, const PeerIdentity&) -> Task<Result<wire::PingReplyT>> {
        co_return wire::PingReplyT{.interval_ms = static_cast<uint32_t>(get_interval() / 1ms)};
      });
}

std::string ComputeContentId(std::string_view manifest_root) {
  const Hash128 hash = ComputeHash128(AsBytes(manifest_root));
  return std::format("{:016x}{:016x}", hash.high, hash.low);
}

std::string FormatProcessPinName(std::string_view group_id, uint32_t index) {
  return std::format("{}{}.{}", kProcessPinPrefix, group_id, index);
}

std::optional<ProcessPinName> ParseProcessPinName(std::string_view name) {
  if (!name.starts_with(kProcessPinPrefix)) return std::nullopt;
  name.remove_prefix(kProcessPinPrefix.size());
  const size_t separator = name.rfind('.');
  if (separator == std::string_view::npos) return std::nullopt;
  ProcessPinName parsed{.group_id = std::string(name.substr(0, separator))};
  const auto [end, error] = std::from_chars(name.begin() + separator + 1, name.end(), parsed.index);
  if (error != std::errc() || end != name.end()) return std::nullopt;
  return parsed;
}

std::unexpected<Error> MakeMissingPinError(std::string_view dataset, std::string_view pin) {
  return MakeError(ErrorCode::kNotFound, "dataset '{}' has no pin '{}'", dataset, pin);
}

Status CheckPinOwner(const PeerIdentity& peer, std::string_view owner, std::string dataset,
                     std::string_view pin) {
  if (peer.name == owner) return {};
  const AuditEvent event{"force_release", peer.name, peer.address, std::move(dataset),
                         std::format("pin {} of {}", pin, owner)};
  if (peer.roles.Contains(Role::kAdmin)) {
    LogAuditStart(event);
    return {};
  }
  const Status refusal = MakeError(
      ErrorCode::kPermissionDenied,
      "pin '{}' belongs to '{}': only its owner or an administrator can release it", pin, owner);
  LogAuditOutcome(event, refusal);
  return refusal;
}

wire::MemberT EncodeMember(const Member& member, bool is_compact) {
  wire::MemberT encoded{.name = member.name,
                        .is_regional = member.role == NodeRole::kRegional,
                        .rack = member.rack,
                        .capacity = member.capacity,
                        .is_available = member.is_available};
  if (is_compact && member.addresses.ranges().size() < member.addresses.size()) {
    for (const auto& [first, count] : member.addresses.ranges())
      encoded.address_ranges.push_back({.first = first, .count = count});
  } else {
    encoded.addresses = member.addresses.ToVector();
  }
  return encoded;
}

Result<Member> DecodeMember(wire::MemberT member) {
  Member decoded{.name = std::move(member.name),
                 .role = member.is_regional ? NodeRole::kRegional : NodeRole::kHost,
                 .rack = std::move(member.rack),
                 .capacity = member.capacity,
                 .is_available = member.is_available};
  for (Address& address : member.addresses) decoded.addresses.Append(std::move(address));
  for (wire::AddressRangeT& range : member.address_ranges) {
    const Status status = decoded.addresses.AppendRange({std::move(range.first), range.count});
    if (!status) return std::unexpected(status.error());
  }
  return decoded;
}

Result<Buffer> CheckMemberReplySize(Buffer reply, bool is_compact) {
  if (is_compact || reply.size() <= kMaxMessageHeaderSize) return reply;
  return MakeError(ErrorCode::kInvalidArgument,
                   "the member list has {} bytes, and the caller's release accepts {}: upgrade it",
                   reply.size(), kMaxMessageHeaderSize);
}

}  // namespace tidepool
