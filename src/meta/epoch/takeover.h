// Keeps a recovery, or a copy of the catalog, from taking a source endpoint away from a running
// cluster. It posts a request in the endpoint's pin session table, and any metadata node that
// serves the epoch which owns the endpoint refuses it.
//
// The timeout affects no stored data. A cluster that misses the request stops when it next reads
// the pin session table, and the new cluster awaits its sessions.
#pragma once

#include "base/task_group.h"
#include "io/clock.h"
#include "meta/epoch/epoch_catalog.h"
#include "meta/epoch/meta_config.h"

namespace tidepool {

inline constexpr Duration kPinSessionTablePollInterval = 1s;
inline constexpr Duration kTakeoverTimeout = 4 * kPinSessionTablePollInterval;

struct Takeover {
  // Runs `session_table.RefreshOrRepair()`. After a repair, it waits up to kTakeoverTimeout for a
  // running metadata node to write its intact copy.
  [[nodiscard]] Task<Status> ReadOrRepairPinSessionTable(PinSessionTableStore& session_table) const;
  // Returns whether the pin round of `session_table` has other etcd endpoints and processes than
  // `catalog`, which was then moved or copied.
  [[nodiscard]] Task<bool> HasEtcdMoved(wire::PinSessionTableT session_table) const;
  // Fails with kConflict if a metadata node of another catalog uses an endpoint. If `is_serving`,
  // `catalog` is the only catalog of `epoch`, so only the endpoints of other epochs are requested.
  [[nodiscard]] Task<Status> RequestEndpoints(bool is_serving) const;
  // Follows the claim of the next epoch in `session_table`. Afterwards, no metadata node of another
  // etcd answers `latest` or a listing: see source_lease.h. If it waits, it spawns
  // WriteRecoveryHeartbeats in `heartbeats`.
  [[nodiscard]] Task<> WaitForLeases(wire::PinSessionTableT session_table,
                                     TaskGroup& heartbeats) const;
  // Fails with kConflict if an endpoint was last used with another first endpoint and catalog, as
  // is the original's endpoint in the table of a staging copy. The owner need not be running.
  [[nodiscard]] Task<Status> CheckEndpointsMatch() const;

  Runtime& runtime;
  const MetaConfig& config;
  CatalogClient& catalog;
  SourceStore& source;
  EpochRecord epoch;  // The source's current one.
};

bool AreDisjoint(const std::vector<Address>& first, const std::vector<Address>& second);

// Refuses a request in the cached pin session table if `catalog`, which `etcd` stores, is still
// valid.
Task<Status> RefuseTakeover(Random& random, EpochCatalog& catalog,
                            PinSessionTableStore& session_table, const EtcdConfig& etcd);

}  // namespace tidepool
