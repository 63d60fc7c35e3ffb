// Two requests of the AWS tools differ from other clients' only in their User-Agent header.
#pragma once

#include "http/message.h"

namespace tidepool {

bool IsFromAwsSync(const HttpHeaders& headers);

// Returns whether the request is the first range of a download by an AWS transfer manager, as in
// boto3's `download_file` and `aws s3 cp`. Its other ranges name this response's entity tag.
bool IsFirstRangeOfTransfer(const HttpHeaders& headers);

}  // namespace tidepool
