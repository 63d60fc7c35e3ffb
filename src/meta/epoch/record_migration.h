// A source without the object "control/layout" may have its control records spread over all
// endpoints by hash. They are copied to the control endpoint before anything reads them there.
#pragma once

#include "meta/catalog/catalog.h"
#include "source/source_store.h"

namespace tidepool {

// Brings a catalog of an earlier release to kClusterFormatVersion. `stored` is its cluster record,
// which is rewritten last, so an interrupted call is repeated. Earlier releases then stop serving.
Task<Status> MigrateCatalog(Catalog& catalog, CatalogEntry stored);

// Every method costs one request once the migration is complete, and none with a single endpoint.
// Any number of metadata nodes may migrate at once. The originals stay, and are not read again.
struct RecordMigration {
  // Copies the records. If the catalog has a watermark, every endpoint must have it, and the
  // migration is then complete. Otherwise the next call copies again, because a disk may have been
  // old.
  Task<Status> Run() const;
  // Completes the migration from the disks that are attached, as a recovery accepts them.
  Task<Status> RunForRecovery() const;

  Runtime& runtime;
  const SourceConfig& config;
  const Security& security;
  Catalog& catalog;
  SourceStore& source;  // Opened with `config`.
};

}  // namespace tidepool
