#pragma once

#include <functional>
#include <string>
#include <vector>

#include "source/source_store.h"

namespace tidepool {

// Calls `visit` with each page of the blobs of one attempt. It skips the dataset's other blobs, so
// it needs one request for a small dataset, and about one for each shard of a large one.
Task<Status> ForEachAttemptPage(SourceStore& source, std::string dataset, std::string attempt,
                                std::function<Task<Status>(std::vector<SourceObject>)> visit);

}  // namespace tidepool
