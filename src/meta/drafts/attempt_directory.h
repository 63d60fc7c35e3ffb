// A shared source directory has mode 3750 and belongs to the metadata nodes' user, so its group can
// only read. The metadata service creates one group-writable directory for each attempt, whose
// sticky bit keeps a publisher from removing or replacing another user's blob. These functions do
// nothing for any other source.
#pragma once

#include <string>

#include "meta/epoch/service_context.h"

namespace tidepool {

// Fails with kStorageFull if the source refuses blobs, so that the directories of refused publishes
// do not use up its reserve.
Task<Status> CheckSpaceForAttemptDirectory(ServiceContext& context);
// Returns whether the source is a shared directory. Must precede each reply that gives `attempt` to
// a writer. Idempotent.
Task<Result<bool>> CreateAttemptDirectory(ServiceContext& context, std::string dataset,
                                          std::string attempt);
// `attempt` must have ended.
Task<> RemoveAttemptDirectoryIfEmpty(ServiceContext& context, std::string dataset,
                                     std::string attempt);

}  // namespace tidepool
