// The XML of S3's DeleteObjects, for a client.
#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tidepool {

// Returns whether every XML parser reads `key` unchanged. One that trims or normalizes white space
// would otherwise delete another object.
bool CanDeleteInBatch(std::string_view key);

// Each of `keys` must satisfy CanDeleteInBatch. The request is verbose, so that the response
// confirms each key and shows its delete marker.
std::string FormatDeleteRequest(std::span<const std::string> keys);

// For each key that the response names: whether its deletion added a delete marker, or its error.
Result<std::map<std::string, Result<bool>>> ParseDeleteResponse(std::string_view body);

}  // namespace tidepool
