#pragma once

#include "format/manifest_page.h"
#include "tidepool/version.h"

namespace tidepool {

// Returns one page of the objects below `root`. Subtrees inside a common prefix are not read.
Task<Result<ListPage>> ListObjects(PageLoader loader, ManifestPagePtr root, ListOptions options);

}  // namespace tidepool
