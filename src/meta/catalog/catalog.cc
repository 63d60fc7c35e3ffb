#include "meta/catalog/catalog.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "base/task_group.h"

namespace tidepool {
namespace {

// Divides the keys of `range` that follow its first `page`. The keys of the page show at which byte
// position about one page of keys differs, so the parts end with the prefixes before that position.
std::vector<KeyRange> SplitRemainder(KeyRange range, const std::vector<CatalogEntry>& page,
                                     size_t key_count) {
  constexpr size_t kMinSplitKeyCount = 4 * kCatalogPageSize;
  constexpr size_t kMaxSplitCount = 3;
  const std::string& last_key = page.back().key;
  range.begin = last_key + '\0';
  std::string prefix(last_key.begin(), std::ranges::mismatch(last_key, page.front().key).in1);
  std::vector<KeyRange> parts;
  for (; key_count >= kMinSplitKeyCount && parts.size() < kMaxSplitCount; prefix.pop_back()) {
    if (prefix.empty() || prefix.back() == '\xff') break;
    const std::string end = MakePrefixRange(prefix).end;
    if (end >= range.end) break;
    parts.emplace_back(range).end = end;
    range.begin = end;
  }
  parts.push_back(std::move(range));
  return parts;
}

}  // namespace

KeyRange MakePrefixRange(std::string prefix, Revision min_revision) {
  std::string end = prefix;
  ++end.back();
  return {.begin = std::move(prefix), .end = std::move(end), .min_revision = min_revision};
}

CatalogEntry CatalogReply::GetEntry(size_t read_index) const {
  return reads[read_index].empty() ? CatalogEntry{} : reads[read_index].front();
}

Task<Result<CatalogEntry>> Catalog::ReadEntry(std::string key) {
  const Result<CatalogReply> reply = co_await Execute({.reads = {{.begin = std::move(key)}}});
  if (!reply) co_return std::unexpected(reply.error());
  co_return reply->GetEntry(0);
}

Task<Status> Catalog::ScanPrefix(std::string prefix, std::function<Status(CatalogEntry&)> visit,
                                 Revision min_revision, size_t page_size) {
  KeyRange range = MakePrefixRange(std::move(prefix), min_revision);
  range.limit = page_size;
  while (true) {
    Result<CatalogReply> reply = co_await Execute({.reads = {range}});
    if (!reply) co_return std::unexpected(reply.error());
    std::vector<CatalogEntry>& page = reply->reads.front();
    if (!page.empty()) range.begin = page.back().key + '\0';
    for (CatalogEntry& entry : page) {
      if (Status status = visit(entry); !status) co_return status;
    }
    if (page.size() < range.limit) co_return {};
  }
}

Task<Result<std::vector<CatalogEntry>>> Catalog::ReadRange(KeyRange range) {
  range.limit = kCatalogPageSize;
  std::map<std::string, std::vector<CatalogEntry>> pages;  // By the start of their ranges.
  Semaphore slots(kCatalogReadConcurrency);
  Status status;
  std::function<Task<>(KeyRange)> read_part;
  TaskGroup reads;
  read_part = [&](KeyRange part) -> Task<> {
    const Permit slot = co_await slots.Acquire();
    if (!status) co_return;
    Result<CatalogReply> reply = co_await Execute({.reads = {part}});
    if (!reply) {
      status = DiscardValue(reply);
      co_return;
    }
    const std::vector<CatalogEntry>& page = pages[part.begin] = std::move(reply->reads.front());
    if (page.size() < part.limit) co_return;
    for (KeyRange& next : SplitRemainder(part, page, reply->key_counts.front()))
      reads.Spawn(read_part(std::move(next)));
  };
  reads.Spawn(read_part(std::move(range)));
  co_await reads.Join();
  co_return status.transform([&] {
    return std::vector(std::from_range,
                       pages | std::views::values | std::views::join | std::views::as_rvalue);
  });
}

}  // namespace tidepool
