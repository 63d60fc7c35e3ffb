#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tidepool {

inline constexpr std::string_view kS3Scheme = "s3://";
inline constexpr std::string_view kFileScheme = "file://";

// Returns "s3://BUCKET/[PREFIX/]" or "file:///[DIRECTORY/]" for such a URL or an absolute path,
// with or without the trailing slash.
Result<std::string> NormalizeStoreUrl(std::string_view url);

// Succeeds if the object or key prefix at `url` lies below one of `import_roots`.
Status CheckImportRoots(const std::vector<std::string>& import_roots, const std::string& url);

// Returns the paths of those `import_roots` that are directories.
std::vector<std::string> GetDirectoryRoots(const std::vector<std::string>& import_roots);

}  // namespace tidepool
