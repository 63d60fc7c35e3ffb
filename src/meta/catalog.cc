#include "meta/catalog.h"

#include <utility>

namespace tidepool {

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
    if (page.size() < page_size) co_return {};
  }
}

}  // namespace tidepool
