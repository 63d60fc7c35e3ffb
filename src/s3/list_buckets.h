// The server side of the ListBuckets operation.
#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "http/syntax.h"
#include "s3/s3_error.h"

namespace tidepool {

struct S3BucketInfo {
  std::string name;
  WallTime creation_time;
};

// Returns the page of `buckets` that the query of `target` selects.
S3Result<HttpResponse> MakeBucketListResponse(const HttpTarget& target,
                                              std::vector<S3BucketInfo> buckets);

}  // namespace tidepool
