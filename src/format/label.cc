#include "format/label.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "tidepool/dataset_path.h"

namespace tidepool {

std::string ReplaceInvalidUtf8(std::string_view text) {
  using nlohmann::json;
  return json::parse(json(text).dump(-1, ' ', false, json::error_handler_t::replace));
}

Status ValidateLabel(std::string_view kind, std::string_view label) {
  constexpr size_t kMaxLabelLength = 255;
  const auto is_control = [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; };
  if (label.empty() || label.size() > kMaxLabelLength || std::ranges::any_of(label, is_control) ||
      ReplaceInvalidUtf8(label) != label) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} {:?} must be 1 to {} bytes of UTF-8 without control characters", kind,
                     label.substr(0, kMaxLabelLength), kMaxLabelLength);
  }
  return {};
}

Status ValidateNewDraftName(std::string_view dataset, std::string_view name) {
  if (name.contains('/')) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "draft name {0:?} contains '/', so {1}@{0} would select another version: use "
                     "another separator, such as '-'",
                     name, dataset);
  }
  if (!IsDraftName(name)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "draft name {0:?} is a number or \"latest\", so {1}@{0} would select another "
                     "version: add a prefix, as in \"step-{0}\"",
                     name, dataset);
  }
  return {};
}

}  // namespace tidepool
