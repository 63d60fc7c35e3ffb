#pragma once

#include "control/snapshot_protocol.h"
#include "snapshot/snapshot_generated.h"

namespace tidepool {

inline constexpr uint16_t kSnapshotMethodBase = 400;

// Served to peers and local clients. ReadPieceRequest, answered by the bytes as a payload.
inline constexpr Method kReadPieceMethod{kSnapshotMethodBase + 0};
// Served to peers. StorePieceRequest. The server fetches the piece, and sends empty status replies.
inline constexpr Method kStorePieceMethod{kSnapshotMethodBase + 1};

// The next three are served to local ranks, and to those of other hosts whose node is down.
// AttachRequest, answered by an AttachReply after each change and at kAttachStatusInterval. The
// session lasts as long as the call.
inline constexpr Method kAttachMethod{kSnapshotMethodBase + 2};
// LeaseRequest, answered by one LeaseReply. The lease is valid if the call succeeds.
inline constexpr Method kLeaseMethod{kSnapshotMethodBase + 3};
// SubmitRequest, with an empty reply once the part no longer depends on the caller.
inline constexpr Method kSubmitMethod{kSnapshotMethodBase + 4};

// Served to local clients. ReadPieceRequest without a range, answered like kLeaseMethod with a
// read-only descriptor.
inline constexpr Method kMapPartMethod{kSnapshotMethodBase + 5};
// Served to the ranks of other hosts. WriteStagingRequest, with an empty reply.
inline constexpr Method kWriteStagingMethod{kSnapshotMethodBase + 6};
// Served to peers. LocatePartsRequest with one rank, answered by the PartLocations of its page.
inline constexpr Method kLocatePageMethod{kSnapshotMethodBase + 7};

inline constexpr Duration kAttachStatusInterval = 500ms;
inline constexpr Duration kStoreStatusInterval = 100ms;
// A snapshot fails after this silence of a node that it needs. A busy node's can exceed a second.
inline constexpr Duration kNodeSilenceTimeout = 5s;

// Empty without an upload. After a recovery, the same snapshot has another draft.
inline std::string_view GetDraftAttempt(const wire::SnapshotJobT& job) {
  return job.upload ? job.upload->draft_attempt : std::string_view();
}

inline std::string FormatSnapshotPart(std::string_view dataset, const wire::SnapshotId& id,
                                      uint32_t rank) {
  return std::format("rank {}'s part of snapshot {} of {}", rank, id.step(), dataset);
}

}  // namespace tidepool
