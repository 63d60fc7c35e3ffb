#pragma once

#include "client/read/chunk_walk.h"
#include "client/runtime/client_context.h"
#include "format/damage.h"

namespace tidepool {

// Like `objects.list`, but omits the objects of damaged manifest pages, and adds those to `report`.
Task<Result<ListPage>> ListIntactObjects(const ClientContext& context, ObjectSet objects,
                                         ListOptions options, DamageReport& report);

// Reads every block of a shard of `objects` once, also if many packed objects share it, and adds
// the objects that are damaged to `report`. It fails if none is, but one cannot be read.
Task<Status> VerifyObjects(const ClientContext& context, ObjectSet objects, KeyShard shard,
                           SchedulingParameters scheduling, DamageReport& report,
                           ProgressCounters& progress);

}  // namespace tidepool
