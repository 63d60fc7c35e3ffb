#include "client/manifest/object_listing.h"

#include <algorithm>
#include <utility>

#include "format/manifest_cursor.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

constexpr size_t kKeysPerReadAheadPage = 128;
constexpr size_t kMaxReadAhead = 32;

// Returns `key` up to and including the first delimiter after the prefix, or "" if it has none.
std::string GetCommonPrefix(std::string_view key, const ListOptions& options) {
  if (options.delimiter.empty()) return {};
  const size_t index = key.find(options.delimiter, options.prefix.size());
  if (index == std::string_view::npos) return {};
  return std::string(key.substr(0, index + options.delimiter.size()));
}

}  // namespace

Task<Result<ListPage>> ListObjects(PageLoader loader, ManifestPagePtr root, ListOptions options) {
  if (options.limit == 0)
    co_return MakeError(ErrorCode::kInvalidArgument, "limit must be positive");
  ManifestCursor cursor(loader, std::move(root),
                        std::min(options.limit / kKeysPerReadAheadPage, kMaxReadAhead));
  ListPage page;
  std::string last_result;
  std::string lower_bound = std::max(options.prefix, options.start_after + '\0');
  while (true) {
    if (const Status status = co_await cursor.Seek(lower_bound); !status) {
      co_return std::unexpected(status.error());
    }
    if (cursor.IsAtEnd() || !cursor.GetKey().starts_with(options.prefix)) co_return page;
    if (page.objects.size() + page.common_prefixes.size() == options.limit) {
      page.next_start_after = std::move(last_result);
      co_return page;
    }
    if (std::string prefix = GetCommonPrefix(cursor.GetKey(), options); !prefix.empty()) {
      last_result = prefix;
      lower_bound = prefix + std::string(kMaxKeyLength, '\xff');
      if (prefix > options.start_after) page.common_prefixes.push_back(std::move(prefix));
    } else {
      const Extent extent = cursor.GetExtent();
      last_result = cursor.GetKey();
      lower_bound.assign(last_result).push_back('\0');
      page.objects.push_back(
          {.key = last_result, .size = extent.object_size, .checksum = extent.object_checksum});
      cursor.SkipExtent();
    }
  }
}

}  // namespace tidepool
