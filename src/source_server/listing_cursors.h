#pragma once

#include <cstdint>
#include <list>

#include "base/task_group.h"
#include "io/clock.h"
#include "source/source_store.h"

namespace tidepool {

// The cursors of the few latest unfinished listings. Without its cursor, each page of a listing
// reads whole directories again, which is quadratic in their size. Not thread-safe.
class ListingCursors {
 public:
  explicit ListingCursors(Clock& clock) : clock_(clock) {}

  // Removes and returns the cursor with `id`, or returns a new one.
  ListingCursor TakeCursor(uint64_t id);
  // Keeps `cursor` for up to a minute, unless its id is 0.
  void SaveCursor(ListingCursor cursor);

 private:
  struct Entry {
    ListingCursor cursor;
    TaskGroup expiry;
  };

  Clock& clock_;
  std::list<Entry> entries_;  // Oldest first.
};

}  // namespace tidepool
