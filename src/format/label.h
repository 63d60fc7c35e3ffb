#pragma once

#include <string_view>

#include "base/result.h"

namespace tidepool {

// Accepts 1 to 255 bytes of UTF-8 without control characters. `kind` labels the error.
Status ValidateLabel(std::string_view kind, std::string_view label);

// Refuses a `name` with which "DATASET@NAME" would select another version.
Status ValidateNewDraftName(std::string_view dataset, std::string_view name);

}  // namespace tidepool
