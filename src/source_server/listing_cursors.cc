#include "source_server/listing_cursors.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace tidepool {
namespace {

// A collection lists 16 prefixes at once, and an audit 64.
constexpr size_t kMaxCursorCount = 256;
// The server cannot tell that a client has abandoned a listing, so all but the newest cursors share
// this many directory entries.
constexpr size_t kUnlimitedCursorCount = 2;
constexpr size_t kMaxOlderEntryCount = 2'000'000;
constexpr Duration kCursorLifetime = 1min;

size_t CountEntries(const ListingCursor& cursor) {
  size_t entry_count = 0;
  for (const auto& [directory, entries] : cursor.open_directories) entry_count += entries.size();
  return entry_count;
}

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
  const auto entry = entries_.emplace(entries_.end(), std::move(cursor));
  entry->expiry.Spawn([this, entry]() -> Task<> {
    co_await clock_.Sleep(kCursorLifetime);
    entries_.erase(entry);
  });
  size_t kept_count = 0;
  size_t older_entry_count = 0;
  for (const Entry& saved : entries_ | std::views::reverse) {
    if (kept_count >= kUnlimitedCursorCount) older_entry_count += CountEntries(saved.cursor);
    if (kept_count == kMaxCursorCount || older_entry_count > kMaxOlderEntryCount) break;
    ++kept_count;
  }
  while (entries_.size() > kept_count) entries_.pop_front();
}

}  // namespace tidepool
