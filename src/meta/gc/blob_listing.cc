#include "meta/gc/blob_listing.h"

#include <algorithm>
#include <format>
#include <utility>

#include "base/task_group.h"
#include "format/blob_name.h"
#include "meta/records/source_records.h"

namespace tidepool {
namespace {

constexpr size_t kListingConcurrency = 16;
// Each attempt needs a request for each partition, so more of them are listed with their dataset.
constexpr size_t kMaxSeparateAttemptCount = 16;

bool IsInPartitionRange(const BlobSelection& selection, std::string_view key) {
  const uint64_t partition = GetBlobPartition(key);
  return partition >= selection.first_partition && partition <= selection.last_partition;
}

// The listings are disjoint.
std::vector<SourceListing> SplitListing(const BlobSelection& selection) {
  std::vector<SourceListing> listings;
  if (!selection.attempts.empty() && selection.attempts.size() <= kMaxSeparateAttemptCount) {
    for (const std::string& attempt : selection.attempts) {
      for (const std::string& prefix : GetAttemptPrefixes(selection.dataset, attempt)) {
        if (IsInPartitionRange(selection, prefix)) listings.push_back({.prefix = prefix});
      }
    }
    return listings;
  }
  const std::string prefix = GetDatasetPrefix(selection.dataset);
  for (uint64_t index = selection.first_partition; index <= selection.last_partition; ++index) {
    const std::string start = std::format("{}{:02x}", prefix, index);
    listings.push_back(index < kLastBlobPartition
                           ? SourceListing{.prefix = start}
                           : SourceListing{.prefix = prefix, .start_after = start});
  }
  return listings;
}

}  // namespace

uint64_t GetBlobPartition(std::string_view key) {
  constexpr std::string_view kHexDigits = "0123456789abcdef";
  const size_t slash = key.find('/', kDatasetsPrefix.size());
  if (slash == std::string_view::npos || key.size() < slash + 3) return kLastBlobPartition;
  const size_t high = kHexDigits.find(key[slash + 1]);
  const size_t low = kHexDigits.find(key[slash + 2]);
  if (high == std::string_view::npos || low == std::string_view::npos) return kLastBlobPartition;
  return std::min((high * kHexDigits.size()) + low, kLastBlobPartition);
}

Task<Status> ForEachBlobPage(SourceStore& source, BlobSelection selection,
                             std::function<Task<Status>(std::vector<SourceObject>)> visit) {
  std::string visited_key;  // The last one of the dataset's first page.
  const auto visit_selected = [&](std::vector<SourceObject> page) -> Task<Status> {
    std::erase_if(page, [&](const SourceObject& blob) {
      return blob.key <= visited_key || !IsInPartitionRange(selection, blob.key) ||
             (!selection.attempts.empty() &&
              !selection.attempts.contains(std::string(GetBlobAttempt(blob.key))));
    });
    if (page.empty()) co_return {};
    co_return co_await visit(std::move(page));
  };
  SourceListing first_listing{.prefix = GetDatasetPrefix(selection.dataset)};
  Result<std::vector<SourceObject>> first_page = co_await source.List(first_listing);
  if (!first_page) co_return std::unexpected(first_page.error());
  const Status status = co_await visit_selected(*std::move(first_page));
  if (!status || first_listing.is_finished) co_return status;

  visited_key = first_listing.start_after;
  std::vector<SourceListing> listings = SplitListing(selection);
  std::erase_if(listings, [&](const SourceListing& listing) {
    return listing.prefix < visited_key && !visited_key.starts_with(listing.prefix);
  });
  co_return co_await ForEachConcurrently(listings.size(), kListingConcurrency, [&](size_t index) {
    return ForEachSourcePage(source, listings[index].prefix, visit_selected,
                             listings[index].start_after);
  });
}

}  // namespace tidepool
