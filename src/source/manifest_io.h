// Reads and writes manifests directly in the source tier. `source` must outlive the results.
#pragma once

#include "format/blob_uploader.h"
#include "format/manifest_page.h"
#include "source/source_store.h"

namespace tidepool {

PageLoader MakePageLoader(SourceStore& source);
BlobSink MakeBlobSink(SourceStore& source);

}  // namespace tidepool
