#pragma once

#include "meta/catalog.h"
#include "source/source_store.h"

namespace tidepool {

// Writes the record of the epoch after the source's highest one again, if the index names that
// epoch and it has every dataset record of its predecessor. Otherwise it changes nothing, and
// fails if each of the two epochs has a record that the other lacks.
Task<Status> RestoreLostEpochRecord(Catalog& catalog, SourceStore& source);

}  // namespace tidepool
