#pragma once

#include <functional>

#include "format/manifest_page.h"

namespace tidepool {

// Receives an extent with its segment, which is valid until the task ends.
using ExtentVisitor = std::function<Task<Status>(Extent)>;

// Identifies the stored bytes of `segment` and of its checksum table. Two imports of one object
// share only the former.
Hash128 GetSegmentStorageId(const Segment& segment);

// Visits each non-empty extent of `root`, unless `other_root` maps the same range of the same key
// to the same stored bytes. Shared pages are not read. A damaged page of `other_root` is no error,
// and shares nothing.
Task<Status> VisitUnsharedExtents(PageLoader loader, ManifestRoot root, ManifestRoot other_root,
                                  ExtentVisitor visit);

}  // namespace tidepool
