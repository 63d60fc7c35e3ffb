#pragma once

#include "client/chunk_walk.h"
#include "read/read_engine.h"

namespace tidepool {

// Reads every block of `objects` once, also if many packed objects share it, and adds the objects
// that cannot be read to `report`. A retryable error ends it.
Task<Status> VerifyObjects(ReadEngine& engine, ObjectSet objects, Urgency urgency,
                           DamageReport& report, ProgressCounters& progress);

}  // namespace tidepool
