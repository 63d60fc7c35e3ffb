// `aws s3 sync` keeps a local file of equal size that is not newer than the listed object, although
// it may be from another version. Its requests do not show what the local directory holds.
#pragma once

#include <vector>

#include "gateway/bucket_view.h"

namespace tidepool {

bool IsFromAwsSync(const HttpHeaders& headers);

// Fails unless it is proven that no version has other content of equal size under the key of one of
// `objects`. It blocks.
S3Status CheckSizesIdentifyContent(const BucketView& bucket,
                                   const std::vector<S3ObjectInfo>& objects);

}  // namespace tidepool
