#pragma once

#include "source_server/object_service.h"
#include "source_server/peekable_stream.h"

namespace tidepool {

// Serves one connection's S3 requests and the admin API. Every bucket exists, and all requests
// belong to job 0.
Task<> ServeS3Requests(ObjectService& service, PeekableStream& stream);

}  // namespace tidepool
