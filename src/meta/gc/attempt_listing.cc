#include "meta/gc/attempt_listing.h"

#include <algorithm>
#include <utility>

#include "format/blob_name.h"

namespace tidepool {

Task<Status> ForEachAttemptPage(SourceStore& source, std::string dataset, std::string attempt,
                                std::function<Task<Status>(std::vector<SourceObject>)> visit) {
  SourceListing listing{.prefix = GetDatasetPrefix(dataset)};
  for (const std::string& prefix : GetAttemptPrefixes(dataset, attempt)) {
    if (listing.start_after < prefix) {
      listing.start_after = prefix;
      listing.cursor.open_directories.clear();
    }
    while (!listing.is_finished && listing.start_after.starts_with(prefix)) {
      Result<std::vector<SourceObject>> page = co_await source.List(listing);
      if (!page) co_return std::unexpected(page.error());
      std::erase_if(*page,
                    [&](const SourceObject& blob) { return GetBlobAttempt(blob.key) != attempt; });
      if (page->empty()) continue;
      if (Status status = co_await visit(std::move(*page)); !status) co_return status;
    }
  }
  co_return {};
}

}  // namespace tidepool
