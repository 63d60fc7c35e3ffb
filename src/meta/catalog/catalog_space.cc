#include "meta/catalog/catalog_space.h"

#include <utility>

#include "base/log.h"
#include "base/units.h"

namespace tidepool {
namespace {

// Only a paged read needs history. Until it is compacted, the keys of released pins slow down
// scans.
constexpr Duration kHistoryLifetime = 10s;
// A defragmentation blocks its member, so one that freed too little is not repeated at once.
constexpr Duration kReclaimInterval = 10s;
// Fractions of the quota.
constexpr double kEagerCompactionThreshold = 0.5;
constexpr double kDraftThreshold = 0.75;
constexpr double kNamedPinThreshold = 0.85;

bool Exceeds(const CatalogUsage& usage, double fraction) {
  return usage.quota_bytes != 0 &&
         static_cast<double>(usage.used_bytes) > fraction * static_cast<double>(usage.quota_bytes);
}

}  // namespace

Task<Status> CatalogSpace::MaintainSpace() {
  Status status = co_await MeasureUsage();
  if (status) status = co_await CompactHistory();
  const bool is_due =
      clock_.Now() >= next_reclaim_time_ || usage_.quota_bytes > reclaimed_quota_bytes_;
  if (!status || !usage_.has_alarm || !is_due) co_return status;
  LogWarning("etcd has a NOSPACE alarm, so its members are defragmented",
             {{"used_bytes", usage_.used_bytes}, {"quota_bytes", usage_.quota_bytes}});
  reclaimed_quota_bytes_ = usage_.quota_bytes;
  status = co_await etcd_.ReclaimSpace();
  if (status || status.error().code == ErrorCode::kStorageFull)
    next_reclaim_time_ = clock_.Now() + kReclaimInterval;
  if (status) status = co_await MeasureUsage();
  co_return status;
}

Task<Status> CatalogSpace::MeasureUsage() {
  co_return (co_await etcd_.GetUsage()).transform([this](CatalogUsage usage) { usage_ = usage; });
}

Task<Status> CatalogSpace::CompactHistory() {
  const bool is_urgent = usage_.has_alarm || Exceeds(usage_, kEagerCompactionThreshold);
  if (!is_urgent && clock_.Now() < next_compaction_time_) co_return {};
  next_compaction_time_ = clock_.Now() + kHistoryLifetime;
  // The latest revision is kept. If it deleted keys, an etcd that crashes while compacting it can
  // restart with a lower revision (etcd issue 17780).
  Revision revision = std::exchange(next_compaction_revision_, usage_.revision - 1);
  if (is_urgent) revision = next_compaction_revision_;
  if (revision <= compacted_revision_) co_return {};
  const Status status = co_await etcd_.Compact(revision);
  if (status) compacted_revision_ = revision;
  co_return status;
}

Status CatalogSpace::CheckAlarm() const {
  if (!usage_.has_alarm) return {};
  return MakeError(ErrorCode::kStorageFull, "{}", kNoSpaceMessage);
}

Status CatalogSpace::CheckSpaceForDraft() const {
  if (usage_.has_alarm || !Exceeds(usage_, kDraftThreshold)) return CheckAlarm();
  return MakeError(
      ErrorCode::kStorageFull,
      "etcd uses {} of its quota of {}, so new drafts are refused: delete versions, or "
      "raise quota-backend-bytes",
      FormatSize(usage_.used_bytes), FormatSize(usage_.quota_bytes));
}

Status CatalogSpace::CheckSpaceForNamedPin() const {
  if (!Exceeds(usage_, kNamedPinThreshold)) return {};
  return MakeError(ErrorCode::kStorageFull,
                   "etcd uses {} of its quota of {}, so new named pins are refused: release pins, "
                   "delete versions, or raise quota-backend-bytes",
                   FormatSize(usage_.used_bytes), FormatSize(usage_.quota_bytes));
}

}  // namespace tidepool
