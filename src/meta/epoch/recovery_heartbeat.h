// Lets every metadata node distinguish a waiting recovery from an interrupted one. It compares wall
// clocks, because a wrong result only changes a message, or repeats or prolongs a wait.
#pragma once

#include "io/clock.h"
#include "meta/catalog/catalog.h"

namespace tidepool {

inline constexpr const char* kRecoveryInProgressMessage =
    "a recovery is in progress: it waits for the leases of the earlier etcd's metadata nodes, and "
    "needs no action";

// Runs until it is cancelled.
Task<> WriteRecoveryHeartbeats(Clock& clock, Catalog& catalog);
// It stays true for a few seconds after the last heartbeat. An unreadable catalog gives false.
Task<bool> IsRecoveryInProgress(const Clock& clock, Catalog& catalog);
Task<> WaitForRecoveryInProgress(Clock& clock, Catalog& catalog);

}  // namespace tidepool
