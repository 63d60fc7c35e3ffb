#pragma once

#include <string>

#include "control/batcher.h"
#include "io/clock.h"
#include "meta/epoch_catalog.h"
#include "meta/source_stamps.h"

namespace tidepool {

// The catalog as requests see it. It withholds a reply from a new generation of etcd until it has
// compared the catalog with the source, so nothing acts on a catalog that lacks an acknowledged
// commit, deletion or named pin. Not thread-safe.
class VerifiedCatalog final : public Catalog {
 public:
  VerifiedCatalog(Clock& clock, EpochCatalog& catalog, SourceStore& source, SourceStamps& stamps);

  Task<Result<CatalogReply>> Execute(CatalogTransaction transaction) override;

  // Marks the catalog as outdated, and fails, if the source has a record that the catalog lacks.
  // It checks `dataset`, or all datasets if that is empty.
  Task<Status> CompareWithSource(std::string dataset);

  [[nodiscard]] Generation verified_generation() const { return verified_generation_; }

 private:
  Task<Status> VerifyLatestGeneration();

  Clock& clock_;
  EpochCatalog& catalog_;
  SourceStore& source_;
  SourceStamps& stamps_;
  Generation latest_generation_ = 0;
  Generation verified_generation_ = 0;
  Batcher<Generation, void> verifications_;
};

}  // namespace tidepool
