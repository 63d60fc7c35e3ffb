#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace tidepool {

// Accepts 1 to 255 bytes of UTF-8 without control characters. `kind` labels the error.
Status ValidateLabel(std::string_view kind, std::string_view label);

// Returns `text` with U+FFFD for each sequence that is not UTF-8.
std::string ReplaceInvalidUtf8(std::string_view text);

// Refuses a `name` with which "DATASET@NAME" would select another version.
Status ValidateNewDraftName(std::string_view dataset, std::string_view name);

}  // namespace tidepool
