#pragma once

#include <functional>
#include <string_view>

#include "meta/drafts/draft_service.h"
#include "meta/gc/collector.h"
#include "meta/pins/host_pin_service.h"
#include "meta/pins/named_pin_service.h"
#include "meta/pins/process_pin_service.h"
#include "meta/pins/session_deactivator.h"
#include "meta/snapshot/snapshot_service.h"
#include "meta/versions/version_service.h"

namespace tidepool {

// Tombstones answer the retries of finished requests. They outlast any client's retry timeout.
inline constexpr Duration kTombstoneLifetime = 10min;

// The parts of a metadata node, and their background work, for one epoch. A recovery replaces the
// whole object, so no cache outlives the catalog that it was read from.
class EpochServices {
 public:
  EpochServices(Runtime& runtime, const MetaConfig& config, CatalogClient& etcd,
                SourceStore& source, EpochRecord epoch, BootClock boot_clock = {});

  // Loads the pin session table and the members, and starts the background work.
  Task<Status> Start();

  Task<Result<wire::HeartbeatReplyT>> HandleHeartbeat(wire::HeartbeatT heartbeat);
  // After a recovery, it first waits for the running nodes' reports, because an older pin session
  // table omits nodes that hold pins.
  Task<Result<wire::CollectReplyT>> CollectGarbage(wire::CollectRequestT request);
  Task<Result<wire::ClusterDescriptionT>> DescribeCluster(wire::DescribeRequestT request);

  ServiceContext context;
  uint64_t grants_hash = ComputeGrantsHash(context.config.grants);
  Membership membership{context};
  PinReregistration rounds{context};
  SessionRegistry sessions{context, rounds};
  SessionDeactivator deactivator{context, membership, rounds, sessions};
  DraftService drafts{context};
  VersionService versions{context};
  ProcessPinService process_pins{context, rounds, sessions};
  PinGroupCache pin_groups{context.catalog};
  HostPinService host_pins{context, membership, rounds, sessions, process_pins, pin_groups};
  NamedPinService named_pins{context, membership, pin_groups};
  SnapshotService snapshots{context, drafts, membership};
  Collector collector{context, rounds};

 private:
  // The conditions under which CheckSource has compared the catalog with the source.
  struct SourceComparison {
    Generation generation = 0;
    uint64_t mismatch_count = 0;
    std::vector<std::string> watermark_keys;  // See SourceWatermarks::ListNewestWatermarks.
    // The catalog has named a new watermark since, which no disk from before its rollback has.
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
  // It does not wait, so that a large dataset delays no other's next collection. Returns the result
  // of the collection that ended last.
  Task<Status> StartCollection();
  Task<Status> CollectInBackground();

  std::vector<DatasetStatePtr> previous_states_;
  TimePoint start_time_;
  SourceComparison last_comparison_;
  bool is_backfilled_ = false;
  Status last_collection_status_;
  TaskGroup tasks_;
};

}  // namespace tidepool
