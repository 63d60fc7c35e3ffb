#include "client/manifest/usage_counter.h"

#include <utility>

#include "format/manifest_cursor.h"

namespace tidepool {
namespace {

constexpr size_t kMaxReadAhead = 32;
constexpr uint64_t kSeveralOwners = 0;

Hash128 GetExtentId(const Segment& segment, const Extent& extent) {
  const Hash128 segment_id = segment.GetId();
  return ComputeHash128(std::as_bytes(std::span(&segment_id, 1)),
                        (uint64_t{extent.segment_offset} << 32) | extent.length);
}

}  // namespace

Task<Status> UsageCounter::AddVersion(PageLoader loader, ManifestPagePtr root, uint64_t version) {
  ManifestCursor cursor(loader, std::move(root), kMaxReadAhead);
  Status status;
  while (status && !cursor.IsAtEnd()) {
    const ChildPage* page = cursor.PeekPage();
    if (page == nullptr) {
      status = co_await AddLeaf(loader, *cursor.leaf(), version);
      cursor.SkipLeaf();
    } else if (AddReference(page->reference.GetId(), /*byte_count=*/0, version)) {
      status = co_await cursor.EnterPage();
    } else {
      cursor.SkipPage();
    }
  }
  co_return status;
}

uint64_t UsageCounter::GetUniqueBytes(uint64_t version) const {
  const auto entry = unique_bytes_.find(version);
  return entry == unique_bytes_.end() ? 0 : entry->second;
}

bool UsageCounter::AddReference(Hash128 id, uint64_t byte_count, uint64_t version) {
  const auto [entry, is_new] = owners_.try_emplace(id, version);
  if (is_new) {
    unique_bytes_[version] += byte_count;
    return true;
  }
  if (entry->second == version || entry->second == kSeveralOwners) return false;
  unique_bytes_[std::exchange(entry->second, kSeveralOwners)] -= byte_count;
  return true;
}

Task<Status> UsageCounter::AddLeaf(const PageLoader& loader, const ManifestPage& leaf,
                                   uint64_t version) {
  for (size_t index = 0; index < leaf.extent_count(); ++index) {
    const Extent extent = leaf.GetExtent(index);
    if (extent.length == 0) continue;
    Result<ManifestPagePtr> table;
    Result<const Segment*> segment = extent.segment;
    if (extent.link.table != nullptr) {
      table = co_await loader(*extent.link.table);
      segment = table.and_then([&](const auto& page) { return page->GetLinkedSegment(extent); });
    }
    if (!segment) co_return std::unexpected(segment.error());
    AddReference(GetExtentId(**segment, extent), extent.length, version);
  }
  co_return {};
}

}  // namespace tidepool
