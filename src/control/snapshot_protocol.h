// The control methods of snapshots, and the rules that nodes, ranks and the service share.
#pragma once

#include <algorithm>
#include <format>
#include <string>
#include <utility>

#include "control/protocol.h"
#include "control/snapshot_control_generated.h"

namespace tidepool {

inline constexpr RoleSet kSnapshotRoles = kWriterRoles;
inline constexpr size_t kMaxLocatedPartCount = 4096;

// Both are served by the metadata service, and forwarded in batches by a host's node.
inline constexpr ControlMethod<wire::JoinJobRequestT, wire::SnapshotJobT> kJoinSnapshotJob{
    80, kSnapshotRoles};
inline constexpr ControlMethod<wire::LocatePartsRequestT, wire::PartLocationsT> kLocateParts{
    81, kSnapshotRoles};
// Served by the metadata service. See SnapshotSession.
inline constexpr ControlMethod<wire::SnapshotPollRequestT, wire::SnapshotPollReplyT>
    kPollSnapshotJob{82, kSnapshotRoles};
inline constexpr ControlMethod<wire::EmptyT, wire::SnapshotListT> kListSnapshots{83};

inline std::string FormatPartWriter(uint32_t rank) { return std::format("rank-{}", rank); }

using SnapshotKey = std::pair<uint64_t, uint64_t>;  // The attempt's nonce, and the step.

inline SnapshotKey GetSnapshotKey(const wire::SnapshotId& id) {
  return {id.attempt().nonce(), id.step()};
}

inline bool IsSameAttempt(const wire::AttemptId& left, const wire::AttemptId& right) {
  return left.nonce() == right.nonce();
}

inline bool IsSameSnapshot(const wire::SnapshotId& left, const wire::SnapshotId& right) {
  return IsSameAttempt(left.attempt(), right.attempt()) && left.step() == right.step();
}

// Returns whether `job` shows that another attempt has replaced `attempt`.
inline bool IsFenced(const wire::SnapshotJobT& job, const wire::AttemptId& attempt) {
  return !IsSameAttempt(job.attempt, attempt) && job.attempt.number() >= attempt.number();
}

// Returns false if no later record can need the pieces of the snapshot `id`.
inline bool IsSnapshotNeeded(const wire::SnapshotJobT& job, const wire::SnapshotId& id,
                             bool is_durable) {
  const auto has_id = [&](const auto& state) { return IsSameSnapshot(state.id, id); };
  if (std::ranges::any_of(job.snapshots, has_id) || (job.upload && has_id(*job.upload)))
    return true;
  if (!IsSameAttempt(job.attempt, id.attempt())) return !IsFenced(job, id.attempt());
  return id.step() >= job.min_step || (is_durable && id.step() >= job.min_durable_step);
}

}  // namespace tidepool
