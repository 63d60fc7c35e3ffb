// `aws s3 sync` keeps a local file of equal size unless that is newer than the listed object, and
// gives a downloaded file the listed time in whole seconds. An object that it could confuse with
// another version's therefore gets a time that is earlier in every listing.
#pragma once

#include <vector>

#include "gateway/bucket_view.h"

namespace tidepool {

bool IsFromAwsSync(const HttpHeaders& headers);

// Returns a time before every publication time and every result of an earlier call. Takes up to 1
// s.
Task<WallTime> GenerateDecreasingTime(Clock& clock);

// Returns, for each of `objects`, whether some version has other content of equal size under its
// key. Fails if a version cannot be compared. It blocks.
S3Result<std::vector<bool>> FindAmbiguousObjects(const BucketView& bucket,
                                                 const std::vector<S3ObjectInfo>& objects);

}  // namespace tidepool
