#include "tidepool/dataset_path.h"

#include <algorithm>
#include <charconv>
#include <locale>

#include "base/result.h"

namespace tidepool {
namespace {

bool IsNameCharacter(char character) {
  return std::isalnum(character, std::locale::classic()) ||
         std::string_view("._-").contains(character);
}

}  // namespace

Result<DatasetPath> ParseDatasetPath(std::string_view text) {
  return ParseDatasetPath(
      text, [](std::string_view, std::string_view version) { return ParseVersionNumber(version); });
}

Result<DatasetPath> ParseDatasetPath(std::string_view text,
                                     const VersionResolver& resolve_version) {
  constexpr std::string_view kScheme = "tidepool://";
  if (text.starts_with(kScheme)) text.remove_prefix(kScheme.size());
  DatasetPath path;
  if (const size_t slash = text.find('/'); slash != std::string_view::npos) {
    path.key = text.substr(slash + 1);
    text = text.substr(0, slash);
  }
  const size_t separator = text.find('@');
  path.dataset = text.substr(0, separator);
  if (Status valid = ValidateDatasetName(path.dataset); !valid)
    return std::unexpected(valid.error());
  if (separator == std::string_view::npos) return path;
  return resolve_version(path.dataset, text.substr(separator + 1)).transform([&](uint64_t number) {
    path.version = number;
    return path;
  });
}

Result<DatasetPath> ParseUnresolvedPath(std::string_view text) {
  std::string_view draft;
  Result<DatasetPath> path =
      ParseDatasetPath(text, [&](std::string_view, std::string_view version) {
        if (IsDraftName(version)) draft = version;
        return draft.empty() ? ParseVersionNumber(version) : kLatestVersion;
      });
  if (path) path->draft = draft;
  return path;
}

bool IsDraftName(std::string_view version) {
  const size_t sign_length = version.starts_with('+') || version.starts_with('-') ? 1 : 0;
  return version != "latest" &&
         version.find_first_not_of("0123456789", sign_length) != std::string_view::npos;
}

Result<uint64_t> ParseVersionNumber(std::string_view text) {
  if (text == "latest") return kLatestVersion;
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end() || number == 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid version {:?}: expected a positive number or \"latest\"", text);
  }
  return number;
}

std::string FormatDatasetPath(const DatasetPath& path) {
  const std::string number =
      path.version == kLatestVersion ? "latest" : std::to_string(path.version);
  return std::format("{}@{}{}{}", path.dataset, path.draft.empty() ? number : path.draft,
                     path.key.empty() ? "" : "/", path.key);
}

Status ValidateDatasetName(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameLength ||
      !std::isalnum(name.front(), std::locale::classic()) ||
      !std::ranges::all_of(name, IsNameCharacter)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid dataset name {:?}: expected 1 to {} letters, digits, '.', '_' or "
                     "'-', starting with a letter or digit",
                     name.substr(0, 2 * kMaxNameLength), kMaxNameLength);
  }
  return {};
}

Status ValidateKey(std::string_view key) {
  if (key.empty() || key.size() > kMaxKeyLength || key.contains('\0')) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid key {:?} of {} bytes: expected 1 to {} bytes without NUL",
                     key.substr(0, kMaxNameLength), key.size(), kMaxKeyLength);
  }
  return {};
}

}  // namespace tidepool
