#pragma once

#include "format/manifest_page.h"
#include "tidepool/version.h"

namespace tidepool {

// Returns one page of the objects that differ between two manifests. It loads O(log n) pages for
// each difference, however the manifests are divided into pages. `loader` should have a cache.
Task<Result<DiffPage>> DiffManifests(PageLoader loader, ManifestPagePtr old_root,
                                     ManifestPagePtr new_root, DiffOptions options);

}  // namespace tidepool
