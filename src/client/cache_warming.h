// Loads objects into the cluster's caches, and measures what those retain.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "client/manifest_reader.h"
#include "client/progress_counters.h"
#include "read/read_engine.h"

namespace tidepool {

// The objects of a version that `key` selects.
struct ObjectSet {
  ManifestReader& manifest;
  std::function<Task<Result<ListPage>>(ListOptions)> list;
  std::string key;
  KeyMatch match = KeyMatch::kPrefix;
};

Task<Status> WarmObjects(ReadEngine& engine, ObjectSet objects, ProgressCounters& progress);

Task<Result<uint64_t>> CountResidentBytes(ReadEngine& engine, ObjectSet objects,
                                          ProgressCounters& progress);

}  // namespace tidepool
