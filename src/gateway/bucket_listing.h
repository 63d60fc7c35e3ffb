#pragma once

#include <string_view>
#include <vector>

#include "gateway/bucket_view.h"

namespace tidepool {

// Returns one page of the keys "VERSION/KEY" of every visible version. A prefix in "latest" is
// refused. It blocks.
S3Result<S3ListPage> ListBucket(const BucketView& bucket, S3ListQuery query);

// `aws s3 sync` keeps a local file of equal size, and its requests do not show the local files.
// Fails unless such a file must equal its entry in `objects`, which a listing of `prefix` returned.
S3Status CheckSyncIsExact(const BucketView& bucket, std::string_view prefix,
                          std::vector<S3ObjectInfo> objects);

// Only the User-Agent header distinguishes a listing of `aws s3 sync`.
bool IsFromAwsSync(const HttpHeaders& headers);

}  // namespace tidepool
