#pragma once

#include <functional>
#include <string_view>

#include "meta/collector.h"
#include "meta/draft_service.h"
#include "meta/host_pin_service.h"
#include "meta/named_pin_service.h"
#include "meta/process_pin_service.h"
#include "meta/session_freezer.h"
#include "meta/version_service.h"

namespace tidepool {

// Tombstones answer the retries of finished requests. They outlast any client's retry timeout.
inline constexpr Duration kTombstoneLifetime = 10min;

// The parts of a metadata node, and their background work, for one epoch. A recovery replaces the
// whole object, so no cache outlives the catalog that it was read from.
class EpochServices {
 public:
  EpochServices(Runtime& runtime, const MetaConfig& config, CatalogClient& etcd,
                SourceStore& source, EpochRecord epoch, BootClock boot_clock = {});

  // Loads the roster and the members, and starts the background work.
  Task<Status> Start();

  Task<Result<wire::HeartbeatReplyT>> HandleHeartbeat(wire::HeartbeatT heartbeat);
  // After a recovery, it first waits for the running nodes' reports, because an older roster omits
  // nodes that hold pins.
  Task<Result<wire::CollectReplyT>> CollectGarbage(wire::CollectRequestT request);
  Task<Result<wire::ClusterDescriptionT>> DescribeCluster(wire::DescribeRequestT request);

  ServiceContext context;
  uint64_t grants_hash = ComputeGrantsHash(context.config.grants);
  Membership membership{context};
  PinRounds rounds{context};
  SessionRegistry sessions{context, rounds};
  SessionFreezer freezer{context, membership, rounds, sessions};
  DraftService drafts{context};
  VersionService versions{context};
  ProcessPinService process_pins{context, rounds, sessions};
  HostPinService host_pins{context, membership, rounds, sessions, process_pins};
  NamedPinService named_pins{context, membership};
  Collector collector{context, rounds};

 private:
  // The conditions under which CheckSource has compared the catalog with the source.
  struct SourceComparison {
    Generation generation = 0;
    uint64_t mismatch_count = 0;
    std::vector<std::string> stamp_keys;  // See SourceStamps::ListNewestStamps.
    // The catalog has named a new stamp since, which no disk from before its rollback has.
    bool is_final = false;
  };

  // Marks the catalog as outdated if etcd has moved, because it may then be a copy.
  Task<Status> CheckCatalogIsNotACopy();
  // Also compares the catalog with the source again whenever another disk may be attached, because
  // an old disk lacks the records that show a rollback of the catalog.
  Task<Status> CheckSource();
  // Once in each epoch, stores what a recovery or an earlier release has not: the record index, the
  // checksums of records and the tokens of committed attempts.
  Task<Status> BackfillSource();
  Task<> RunPeriodically(std::string_view name, Duration interval,
                         std::function<Task<Status>()> run);
  [[nodiscard]] bool IsAwaitingReports() const;
  Task<> WaitForReports() const;
  Task<Status> RollForwardAll();
  // Erases the tombstones that the previous call saw. A jump of the wall clock cannot hasten it.
  Task<Status> EraseOldTombstones();
  Task<Status> CollectInBackground();

  std::vector<DatasetStatePtr> previous_states_;
  TimePoint start_time_;
  SourceComparison last_comparison_;
  bool is_backfilled_ = false;
  TaskGroup tasks_;
};

}  // namespace tidepool
