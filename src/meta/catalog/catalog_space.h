#pragma once

#include "io/clock.h"
#include "meta/catalog/catalog.h"

namespace tidepool {

// Keeps etcd's database within its quota. At the quota, etcd raises a NOSPACE alarm and refuses
// every put, including those of opens and of the deletions that would free space. Not thread-safe.
class CatalogSpace {
 public:
  CatalogSpace(Clock& clock, CatalogClient& etcd) : clock_(clock), etcd_(etcd) {}

  // Measures the database, compacts its history, and ends an alarm whose cause is gone.
  Task<Status> MaintainSpace();
  Task<Status> MeasureUsage();

  // These use the last measurement, and fail with kStorageFull.
  [[nodiscard]] Status CheckAlarm() const;
  // Fails well before the quota, so that opens, deletions and open drafts can use the rest.
  [[nodiscard]] Status CheckSpaceForDraft() const;
  // Fails later than that, but while a defragmentation can still end an alarm.
  [[nodiscard]] Status CheckSpaceForNamedPin() const;

  [[nodiscard]] const CatalogUsage& usage() const { return usage_; }

 private:
  Task<Status> CompactHistory();

  Clock& clock_;
  CatalogClient& etcd_;
  CatalogUsage usage_;
  Revision compacted_revision_ = 0;
  Revision next_compaction_revision_ = 0;
  TimePoint next_compaction_time_;
  TimePoint next_reclaim_time_;
  uint64_t reclaimed_quota_bytes_ = 0;  // The quota during the last attempt.
};

}  // namespace tidepool
