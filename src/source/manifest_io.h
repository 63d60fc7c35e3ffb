// Reads and writes manifests directly in the source tier. `source` must outlive the results.
#pragma once

#include "format/blob_uploader.h"
#include "format/manifest_page.h"
#include "source/source_store.h"

namespace tidepool {

// With a `runtime`, pages are hashed and validated on its worker threads.
PageLoader MakePageLoader(SourceStore& source, Runtime* runtime = nullptr);
BlobSink MakeBlobSink(SourceStore& source);

}  // namespace tidepool
