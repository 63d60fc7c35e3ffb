// The order of a job's snapshots and versions.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "control/snapshot_protocol.h"
#include "meta/records/dataset_state.h"

namespace tidepool {

// Bounds attempt numbers and revisions, so that their successors do not overflow.
inline constexpr uint64_t kMaxSnapshotCounter = uint64_t{1} << 63;

// The attempt token of a durable save's draft names the save. The version's record keeps the token
// in the source, so a version's origin is known even after a loss of the catalog.
std::string FormatUploadToken(const wire::SnapshotId& id);
// Returns nullopt for the token of any other draft.
std::optional<wire::SnapshotId> ParseUploadToken(std::string_view token);

// Orders saves by attempt, and then by step.
bool IsSavedBefore(const wire::SnapshotId& left, const wire::SnapshotId& right);

// A version that no job has saved is newer if it was published after the snapshot's completion.
bool IsNewerThanSnapshot(const VersionRecord& version, const wire::SavedStateT& snapshot);

// Returns the number of the newest version that is not deleted, or 0.
uint64_t GetLatestNumber(const DatasetState& state);
// Returns whether the dataset's latest version was deleted after the completion of `snapshot`.
bool IsUndoneByDeletion(const DatasetState& state, const wire::SavedStateT& snapshot);

// Returns the newest complete version that no job has saved, or null.
const VersionRecord* FindNewestForeignVersion(const DatasetState& state,
                                              bool needs_checkpoint = false);

// Fails with kConflict if `draft` is an upload whose commit would undo a change since its start: a
// version that no job has saved, such as a rollback, or the deletion of the latest version.
Status CheckUploadIsCurrent(const DatasetState& state, const DraftRecord& draft);

// Returns the newest attempt that has published a version, or the default value.
wire::AttemptId FindNewestPublisher(const DatasetState& state);

// Returns the number of the attempt in `job_record`, the value of a job's catalog key. Returns 0
// if it has a visible version, or if another writer's checkpoint has ended it.
uint64_t FindUnpublishedAttempt(const DatasetState& state, const std::string& job_record);

}  // namespace tidepool
