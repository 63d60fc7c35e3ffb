#pragma once

#include <string>

#include "client/draft_writer.h"
#include "client/progress_counters.h"
#include "tidepool/draft.h"

namespace tidepool {

// See Draft::Import.
Task<Status> ImportObjects(DraftWriter& draft, std::string location, ImportOptions options,
                           ProgressCounters& progress);

}  // namespace tidepool
