#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "source/source_store.h"

namespace tidepool {

// The BlobLocation::store of a chunk that only the holders of a snapshot have.
inline constexpr std::string_view kSnapshotStore = "snapshot:";

// Replaces SourceStore::ReadScattered for such chunks, with a timeout of its own. The last argument
// is SourceReadOptions::on_progress.
using SnapshotSource = std::function<Task<Status>(
    BlobLocation, uint64_t offset, std::vector<ReadDestination>, std::function<void(size_t)>)>;

}  // namespace tidepool
