// A takeover of the source looks like an outage of the source to the cluster that loses it. So a
// metadata node says what is newest only within a lease, which lasts from the start of its last
// read of a pin session table without a later epoch. A recovery claims its epoch in the pin session
// table, and then waits until every such lease has ended.
//
// The pin session table stores the longest lease that a node of its epoch may hold.
#pragma once

#include <functional>
#include <variant>

#include "control/batcher.h"
#include "io/clock.h"
#include "meta/epoch/epoch_catalog.h"
#include "meta/epoch/meta_config.h"
#include "meta/epoch/source_watermarks.h"

namespace tidepool {

// Returns the time since any fixed origin, including the time in which the machine was suspended.
using BootClock = std::function<Duration()>;
Duration ReadSystemBootClock();

// One metadata node's lease in one epoch. Not thread-safe.
class SourceLease {
 public:
  // Without `boot_clock`, it uses `clock`.
  SourceLease(Clock& clock, BootClock boot_clock, const MetaConfig& config, EpochCatalog& catalog,
              PinSessionTableStore& session_table, const SourceWatermarks& watermarks);

  // Runs EpochCatalog::VerifyEpochIsCurrent(). A cancelled call still renews the lease.
  Task<Status> Renew() { return renewals_.Submit({}, {}); }
  // Succeeds if no other catalog had acknowledged a change when the call began, and the source's
  // disk is not known to be from an earlier epoch. Otherwise the error is retryable. It needs the
  // source only if the lease has ended.
  Task<Status> Require();
  // Raises the pin session table's lease to that of the configuration.
  Task<Status> RecordDuration();

 private:
  Task<Status> ReadPinSessionTable();

  Clock& clock_;
  BootClock boot_clock_;
  const MetaConfig& config_;
  EpochCatalog& catalog_;
  PinSessionTableStore& session_table_;
  const SourceWatermarks& watermarks_;
  Duration end_time_ = Duration::min();  // On `boot_clock_`.
  Batcher<std::monostate, void> renewals_;
};

// Stores in `session_table`, whose round this node starts or shares, what a recovery needs to know
// about the node's lease.
void DescribeLease(const MetaConfig& config, wire::PinSessionTableT& session_table);

// Returns how long a recovery into `catalog` must wait after its claim of `session_table`. That is
// zero if no etcd but `catalog` can have served the pin session table's epoch, because the recovery
// fences `catalog`.
Task<Duration> ComputeLeaseWait(const MetaConfig& config, CatalogClient& catalog,
                                wire::PinSessionTableT session_table);

}  // namespace tidepool
