// Keeps a recovery from taking the source away from a running cluster. The recovery posts a request
// in the roster, and any metadata node that still serves the source's epoch refuses it.
//
// The timeout affects no stored data. A cluster that misses the request stops when it next reads
// the roster, and the new cluster awaits its sessions.
#pragma once

#include "io/clock.h"
#include "meta/epoch_catalog.h"
#include "meta/etcd_catalog.h"

namespace tidepool {

inline constexpr Duration kRosterPollInterval = 1s;
inline constexpr Duration kTakeoverTimeout = 4 * kRosterPollInterval;

// Fails with kConflict if a metadata node serves `epoch`.
Task<Status> RequestTakeover(Clock& clock, RosterStore& roster, const EpochRecord& epoch);

// Refuses a request in the cached roster if `catalog`, which `etcd` stores, is still valid.
Task<Status> RefuseTakeover(EpochCatalog& catalog, RosterStore& roster, const EtcdConfig& etcd);

}  // namespace tidepool
