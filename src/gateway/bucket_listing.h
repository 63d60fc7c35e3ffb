#pragma once

#include "gateway/bucket_view.h"

namespace tidepool {

// Returns one page of the keys "VERSION/KEY" of every visible version. A prefix in "latest" is
// refused. It blocks.
S3Result<S3ListPage> ListBucket(const BucketView& bucket, S3ListQuery query);

}  // namespace tidepool
