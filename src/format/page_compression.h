// A compressed page is a ManifestPage whose only content is the Zstandard frame of another page.
// Both functions are thread-safe.
#pragma once

#include "base/buffer.h"
#include "base/result.h"

namespace tidepool {

Buffer CompressPage(ByteView page);
// Returns the page in `frame`, or kMalformedData if it is invalid or exceeds kMaxPageSize.
Result<Buffer> DecompressPage(ByteView frame);

}  // namespace tidepool
