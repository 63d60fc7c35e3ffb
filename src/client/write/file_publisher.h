// Publishes files of the real file system, which it reads on the runtime's worker threads.
#pragma once

#include <string>

#include "client/runtime/progress_counters.h"
#include "client/write/draft_writer.h"

namespace tidepool {

enum class DirectoryMode : uint8_t { kAdd, kMirror };

// See Draft::WriteFile and Draft::WriteDirectory.
Task<Status> PublishFile(DraftWriter& draft, std::string key, std::string path);
Task<Status> PublishDirectory(DraftWriter& draft, std::string directory, std::string key_prefix,
                              DirectoryMode mode, ProgressCounters& progress);

}  // namespace tidepool
