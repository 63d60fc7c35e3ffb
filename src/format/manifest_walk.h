#pragma once

#include <functional>
#include <string>

#include "format/manifest_page.h"

namespace tidepool {

using BlobVisitor = std::function<void(const std::string&)>;

// Calls `visit_blob` at least once with the name of each blob of the cluster's own source that the
// manifest needs: data, checksum tables and pages. Imported objects are omitted. Memory use is
// independent of the manifest's size.
Task<Status> WalkManifestBlobs(PageLoader loader, ManifestRoot root, BlobVisitor visit_blob);

}  // namespace tidepool
