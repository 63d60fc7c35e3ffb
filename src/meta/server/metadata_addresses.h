#pragma once

#include <string>
#include <vector>

#include "io/address.h"
#include "io/clock.h"
#include "meta/epoch/epoch_catalog.h"

namespace tidepool {

// The addresses at which clients have found this cluster, so that one metadata node can vouch for
// those that are down. The catalog keeps them for one epoch, because a recovered copy has other
// nodes. This object carries them through a recovery. Not thread-safe.
class MetadataAddresses {
 public:
  // Adds the addresses that `catalog` has, and forgets those of another cluster.
  Task<Status> LoadAddresses(EpochCatalog& catalog);
  // After a failure or a cancellation, RetrySaves() stores `addresses`.
  Task<Status> AddAddresses(EpochCatalog& catalog, std::vector<Address> addresses);
  // Runs until it is cancelled.
  Task<> RetrySaves(Clock& clock, EpochCatalog& catalog);

  [[nodiscard]] const std::vector<Address>& list() const { return addresses_; }

 private:
  // Returns the revision of the catalog's entry.
  Task<Result<Revision>> MergeStoredAddresses(EpochCatalog& catalog);
  Task<Status> SaveAddresses(EpochCatalog& catalog);

  std::string cluster_id_;
  std::vector<Address> addresses_;  // Oldest first.
  bool is_saved_ = true;
};

}  // namespace tidepool
