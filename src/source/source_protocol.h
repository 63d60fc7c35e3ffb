#pragma once

#include <string_view>

namespace tidepool {

// The bucket of `tidepool source` that holds a cluster's data.
inline constexpr std::string_view kSourceBucket = "tidepool";

}  // namespace tidepool
