#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/blob_uploader.h"
#include "format/manifest_page.h"
#include "io/runtime.h"

namespace tidepool {

struct WriterFragment {
  std::string writer;  // Used in error messages.
  ManifestRoot root;
};

struct MergedManifest {
  ManifestRoot root;
  ManifestTotals totals;
};

// Both merges stream, holding a few pages per input, and return once the result is durable. A leaf
// whose key range overlaps no other input is shared without being read.

// Returns the manifest of a version: `base` with the objects and removals of `fragments` applied.
// A key in two fragments is kAlreadyExists, unless both remove it. Overlapping leaves are
// rewritten in parallel on the worker threads of `runtime`.
Task<Result<MergedManifest>> MergeFragments(Runtime& runtime, PageLoader loader,
                                            BlobUploader& uploader,
                                            std::vector<WriterFragment> fragments,
                                            std::optional<ManifestRoot> base);

// Returns one writer's fragment from its sorted `runs`. Later runs win, and removals are kept.
Task<Result<MergedManifest>> MergeRuns(PageLoader loader, BlobUploader& uploader,
                                       std::vector<ManifestRoot> runs);

}  // namespace tidepool
