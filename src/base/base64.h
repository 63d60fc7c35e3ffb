#pragma once

#include <string>
#include <string_view>

namespace tidepool {

std::string EncodeBase64(std::string_view bytes);
// Stops at the padding or at the first invalid character.
std::string DecodeBase64(std::string_view text);

}  // namespace tidepool
