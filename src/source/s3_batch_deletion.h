#pragma once

#include <string>
#include <vector>

#include "source/s3_client.h"
#include "source/source_backend.h"

namespace tidepool {

// Makes one attempt of SourceBackend::DeleteObjects with S3's request of that name.
Task<Result<DeleteResults>> SendDeleteObjects(S3Client& client, HttpTarget bucket,
                                              std::vector<std::string> keys);

}  // namespace tidepool
