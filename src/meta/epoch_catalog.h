#pragma once

#include <string>

#include "base/random.h"
#include "base/sync.h"
#include "meta/catalog.h"
#include "meta/records.h"
#include "source/source_store.h"

namespace tidepool {

Task<Result<EpochRecord>> MakeNextEpoch(CatalogClient& catalog, EpochRecord previous,
                                        Random& random);

// Returns the epoch on which `catalog` and `source` agree, or kConflict if they differ. It
// initializes a cluster if both are empty, and completes an interrupted activation.
Task<Result<EpochRecord>> EstablishEpoch(CatalogClient& catalog, SourceStore& source,
                                         Random& random);

// The catalog during one epoch. Every transaction is conditional on the cluster record, so nothing
// reads or writes a catalog that was emptied, replaced or found to be outdated.
// A revision that decreases marks it as outdated. VerifiedCatalog detects the other rollbacks.
class EpochCatalog final : public Catalog {
 public:
  EpochCatalog(CatalogClient& catalog, SourceStore& source, ClusterRecord cluster);

  Task<Result<CatalogReply>> Execute(CatalogTransaction transaction) override;

  // Fails if etcd was restored from a snapshot, or the source has another epoch.
  Task<Status> VerifyEpoch();
  // Fails if a recovery has started the next epoch, whose records omit all later writes of this
  // one.
  Task<Status> VerifyEpochIsCurrent();
  // Stops every metadata node from using the catalog until a recovery. Returns the error to report.
  Task<std::unexpected<Error>> MarkOutdated(std::string evidence);

  [[nodiscard]] const EpochRecord& epoch() const { return cluster_.epoch; }
  [[nodiscard]] Revision latest_revision() const { return latest_revision_; }
  // Set when the epoch has ended. All later transactions fail.
  Event& ended() { return ended_; }

 private:
  std::unexpected<Error> EndEpoch();

  CatalogClient& catalog_;
  SourceStore& source_;
  ClusterRecord cluster_;
  CatalogCondition cluster_condition_;
  Revision latest_revision_ = 0;
  bool is_outdated_ = false;
  Event ended_;
};

}  // namespace tidepool
