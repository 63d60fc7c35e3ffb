#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "tidepool/error.h"

namespace tidepool {

// Version numbers start at 1. This value selects the newest visible version.
inline constexpr uint64_t kLatestVersion = 0;

inline constexpr size_t kMaxNameLength = 128;
inline constexpr size_t kMaxKeyLength = 1024;

// The parts of "DATASET[@VERSION][/KEY]".
struct DatasetPath {
  std::string dataset;
  uint64_t version = kLatestVersion;
  std::string key;    // An object key or a key prefix. Empty if absent.
  std::string draft;  // From ParseUnresolvedPath only. If set, it replaces `version`.

  bool operator==(const DatasetPath&) const = default;
};

// VERSION is "latest" or a positive number. A "tidepool://" scheme is
// accepted. Everything after the first slash is the key, byte for byte.
Result<DatasetPath> ParseDatasetPath(std::string_view text);
// Like the above, with another syntax of VERSION. See Client::ResolvePath.
using VersionResolver =
    std::function<Result<uint64_t>(std::string_view dataset, std::string_view version)>;
Result<DatasetPath> ParseDatasetPath(std::string_view text, const VersionResolver& resolve_version);
// Like the first, and also accepts a draft name as VERSION.
Result<DatasetPath> ParseUnresolvedPath(std::string_view text);
// Returns false for "latest", for an integer and for an empty text.
bool IsDraftName(std::string_view version);
Result<uint64_t> ParseVersionNumber(std::string_view text);
std::string FormatDatasetPath(const DatasetPath& path);

// A dataset name is 1 to kMaxNameLength characters of [A-Za-z0-9._-] and starts alphanumeric.
Status ValidateDatasetName(std::string_view name);

// A key is 1 to kMaxKeyLength opaque bytes other than NUL. It is never used as a disk path.
Status ValidateKey(std::string_view key);

}  // namespace tidepool
