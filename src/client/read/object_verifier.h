#pragma once

#include "client/read/chunk_walk.h"
#include "client/runtime/client_context.h"

namespace tidepool {

// Returns whether `error` shows that stored bytes are wrong, missing, truncated or replaced.
bool IsDamage(const Error& error);

// Reads every block of a shard of `objects` once, also if many packed objects share it, and adds
// the objects that are damaged to `report`. It fails if none is, but one cannot be read.
Task<Status> VerifyObjects(const ClientContext& context, ObjectSet objects, KeyShard shard,
                           SchedulingParameters scheduling, DamageReport& report,
                           ProgressCounters& progress);

}  // namespace tidepool
