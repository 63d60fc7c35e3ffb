#pragma once

#include "client/chunk_walk.h"
#include "read/read_engine.h"

namespace tidepool {

// Returns whether `error` shows that stored bytes are wrong, missing, truncated or replaced.
bool IsDamage(const Error& error);

// Reads every block of `objects` once, also if many packed objects share it, and adds the objects
// that are damaged to `report`. It fails if none is, but one cannot be read.
Task<Status> VerifyObjects(ReadEngine& engine, ObjectSet objects, Urgency urgency,
                           DamageReport& report, ProgressCounters& progress);

}  // namespace tidepool
