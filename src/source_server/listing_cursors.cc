#include "source_server/listing_cursors.h"

#include <algorithm>
#include <utility>

namespace tidepool {
namespace {

constexpr size_t kMaxCursorCount = 8;
constexpr Duration kCursorLifetime = 1min;

}  // namespace

ListingCursor ListingCursors::TakeCursor(uint64_t id) {
  const auto entry =
      std::ranges::find(entries_, id, [](const Entry& saved) { return saved.cursor.id; });
  if (entry == entries_.end()) return {.id = id};
  ListingCursor cursor = std::move(entry->cursor);
  entries_.erase(entry);
  return cursor;
}

void ListingCursors::SaveCursor(ListingCursor cursor) {
  if (cursor.id == 0) return;
  if (entries_.size() == kMaxCursorCount) entries_.pop_front();
  const auto entry = entries_.emplace(entries_.end(), std::move(cursor));
  entry->expiry.Spawn([this, entry]() -> Task<> {
    co_await clock_.Sleep(kCursorLifetime);
    entries_.erase(entry);
  });
}

}  // namespace tidepool
