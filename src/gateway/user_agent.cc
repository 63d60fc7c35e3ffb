#include "gateway/user_agent.h"

#include <algorithm>
#include <ranges>
#include <string_view>

namespace tidepool {
namespace {

// The AWS SDKs report the features in use as "m/ID,ID". This one is the S3 transfer manager.
constexpr std::string_view kTransferFeatureId = "G";

auto SplitText(std::string_view text, char separator) {
  return text | std::views::split(separator) |
         std::views::transform([](const auto& part) { return std::string_view(part); });
}

}  // namespace

bool IsFromAwsSync(const HttpHeaders& headers) {
  return std::ranges::contains(SplitText(headers.Get("user-agent"), ' '), "md/command#s3.sync");
}

bool IsFirstRangeOfTransfer(const HttpHeaders& headers) {
  const auto has_transfer_feature = [](std::string_view field) {
    return field.starts_with("m/") &&
           std::ranges::contains(SplitText(field.substr(2), ','), kTransferFeatureId);
  };
  return headers.Get("range").starts_with("bytes=0-") &&
         std::ranges::any_of(SplitText(headers.Get("user-agent"), ' '), has_transfer_feature);
}

}  // namespace tidepool
