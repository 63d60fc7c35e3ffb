#pragma once

#include <string>

#include "client/runtime/progress_counters.h"
#include "client/write/draft_writer.h"
#include "tidepool/draft.h"

namespace tidepool {

// See Draft::Import.
Task<Status> ImportObjects(DraftWriter& draft, std::string location, ImportOptions options,
                           ProgressCounters& progress);

}  // namespace tidepool
