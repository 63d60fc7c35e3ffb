// Loads objects into the cluster's caches, and measures what those retain.
#pragma once

#include <cstdint>

#include "client/read/chunk_walk.h"
#include "read/read_engine.h"

namespace tidepool {

Task<Status> WarmObjects(ReadEngine& engine, ObjectSet objects, ProgressCounters& progress);

Task<Result<uint64_t>> CountResidentBytes(ReadEngine& engine, ObjectSet objects,
                                          ProgressCounters& progress);

}  // namespace tidepool
