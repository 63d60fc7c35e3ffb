#pragma once

#include "meta/epoch_catalog.h"

namespace tidepool {

// A counter that advances after catalog writes, first in the catalog and then in the source. It
// reveals a rollback that lost only what has no record in the source. Not thread-safe.
class Watermark {
 public:
  // Reads and writes through `catalog`, which is `epoch_catalog` or a layer above it.
  Watermark(Catalog& catalog, EpochCatalog& epoch_catalog, SourceStore& source)
      : catalog_(catalog), epoch_catalog_(epoch_catalog), source_(source) {}

  // Marks the catalog as outdated, and fails, if the source has a higher watermark.
  Task<Status> Verify();
  // Makes a rollback to any earlier revision detectable. Without new writes, it does nothing. Calls
  // must not overlap.
  Task<Status> Advance();

 private:
  struct State {
    uint64_t number = 0;
    Revision revision = 0;
    bool is_latest_write = false;
  };

  Task<Result<State>> ReadState(uint64_t min_number);

  Catalog& catalog_;
  EpochCatalog& epoch_catalog_;
  SourceStore& source_;
  // Of the last watermark that this object wrote to the source.
  uint64_t written_number_ = 0;
  Revision written_revision_ = 0;
};

}  // namespace tidepool
