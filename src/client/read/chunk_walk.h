#pragma once

#include <functional>
#include <string>
#include <vector>

#include "client/manifest/manifest_reader.h"
#include "client/runtime/progress_counters.h"

namespace tidepool {

// The objects of a version that `key` selects.
struct ObjectSet {
  ManifestReader& manifest;
  std::function<Task<Result<ListPage>>(ListOptions)> list;
  std::string key;
  KeyMatch match = KeyMatch::kPrefix;
};

struct ObjectSlice : ChunkSlice {
  std::string key;
};

// Receives the selected slices of one chunk.
using ChunkVisitor = std::function<Task<Status>(const std::vector<ObjectSlice>&)>;
// Receives the key of an object whose chunks cannot be loaded. The walk continues on success.
using ObjectErrorHandler = std::function<Status(const std::string&, const Error&)>;

// Visits the chunks of `objects` concurrently. A chunk of packed objects is visited once for each
// page of the listing that it appears in.
Task<Status> ForEachChunk(ObjectSet objects, ProgressCounters& progress, ChunkVisitor visit,
                          ObjectErrorHandler on_error = {});

}  // namespace tidepool
