#include "source/store_url.h"

#include <algorithm>
#include <filesystem>
#include <format>

#include "http/syntax.h"
#include "source/source_store.h"

namespace tidepool {

Result<std::string> NormalizeStoreUrl(std::string_view url) {
  std::string normalized;
  if (url.starts_with(kS3Scheme)) {
    const std::string_view path = url.substr(kS3Scheme.size());
    const std::string_view bucket = path.substr(0, path.find('/'));
    if (!bucket.empty() && EncodeUrlComponent(bucket) == bucket) normalized = url;
  } else {
    const std::filesystem::path path =
        url.substr(url.starts_with(kFileScheme) ? kFileScheme.size() : 0);
    if (path.is_absolute()) {
      normalized = std::format("{}{}", kFileScheme, path.lexically_normal().string());
    }
  }
  if (normalized.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{:?} is neither s3://BUCKET[/PREFIX] nor an absolute directory", url);
  }
  return normalized.ends_with('/') ? normalized : normalized + "/";
}

Status CheckImportRoots(const std::vector<std::string>& import_roots, const std::string& url) {
  const bool has_root = std::ranges::any_of(import_roots, [&](const std::string& root) {
    const auto normalized = NormalizeStoreUrl(root);
    return normalized && url.starts_with(*normalized);
  });
  // File systems, and some S3 servers and proxies, resolve ".." segments.
  if (has_root && !(url + "/").contains("/../")) return {};
  return MakeError(ErrorCode::kPermissionDenied,
                   "{:?} is not below any entry of source.import_roots; for a local cluster, "
                   "restart it with `tidepool up --import-root LOCATION`",
                   url);
}

std::vector<std::string> GetDirectoryRoots(const std::vector<std::string>& import_roots) {
  std::vector<std::string> paths;
  for (const std::string& root : import_roots) {
    const auto url = NormalizeStoreUrl(root);
    if (url && url->starts_with(kFileScheme)) paths.push_back(url->substr(kFileScheme.size()));
  }
  return paths;
}

Result<SourceListing> ParseStoreUrl(std::string_view url) {
  return NormalizeStoreUrl(url).transform([](const std::string& normalized) {
    const size_t slash_index = normalized.starts_with(kS3Scheme)
                                   ? normalized.find('/', kS3Scheme.size())
                                   : normalized.size() - 1;
    return SourceListing{.store = normalized.substr(0, slash_index),
                         .prefix = normalized.substr(slash_index + 1)};
  });
}

}  // namespace tidepool
