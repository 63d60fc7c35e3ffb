#pragma once

#include <string>

#include "base/random.h"
#include "base/sync.h"
#include "meta/catalog.h"
#include "meta/records.h"
#include "source/source_store.h"

namespace tidepool {

Task<Result<EpochRecord>> MakeNextEpoch(Catalog& catalog, EpochRecord previous, Random& random);

// Returns the epoch on which `catalog` and `source` agree, or kConflict if they differ. It
// initializes a cluster if both are empty, and completes an interrupted activation.
Task<Result<EpochRecord>> EstablishEpoch(Catalog& catalog, SourceStore& source, Random& random);

// The catalog during one epoch. Every transaction is conditional on the cluster record, so nothing
// reads or writes a catalog that was emptied, replaced or found to be outdated.
//
// A catalog that was restored from a snapshot has the same cluster record, but a new log. One whose
// disks were rolled back has neither difference. A running node detects that by a decreasing
// revision, and a starting node by the watermark: a counter that advances after catalog writes,
// first in the catalog and then in the source.
class EpochCatalog final : public Catalog {
 public:
  EpochCatalog(Catalog& catalog, SourceStore& source, ClusterRecord cluster);

  Task<Result<CatalogReply>> Execute(CatalogTransaction transaction) override;
  Task<Status> Compact(Revision revision) override { return catalog_.Compact(revision); }
  Task<Result<Revision>> CountUnloggedRevisions() override {
    return catalog_.CountUnloggedRevisions();
  }

  // Fails if the catalog was restored, or the source has another epoch or a higher watermark.
  Task<Status> VerifySource();
  // Fails if a recovery has started the next epoch, whose records omit all later writes of this
  // one.
  Task<Status> VerifyEpochIsCurrent();
  // Makes a restore to any earlier revision detectable. Without new writes, it only reads.
  Task<Status> AdvanceWatermark();
  // Stops every metadata node from using the catalog until a recovery. Returns the error to report.
  Task<std::unexpected<Error>> MarkOutdated(std::string evidence);

  [[nodiscard]] const EpochRecord& epoch() const { return cluster_.epoch; }
  [[nodiscard]] Revision latest_revision() const { return latest_revision_; }
  // Set when the epoch has ended. All later transactions fail.
  Event& ended() { return ended_; }

 private:
  struct Watermark {
    uint64_t number = 0;
    Revision revision = 0;
    bool is_latest_write = false;
  };

  Task<Result<Watermark>> ReadWatermark(uint64_t min_number);
  std::unexpected<Error> EndEpoch();

  Catalog& catalog_;
  SourceStore& source_;
  ClusterRecord cluster_;
  CatalogCondition cluster_condition_;
  Revision latest_revision_ = 0;
  uint64_t source_watermark_ = 0;
  bool is_outdated_ = false;
  Semaphore watermark_lock_{1};
  Event ended_;
};

}  // namespace tidepool
