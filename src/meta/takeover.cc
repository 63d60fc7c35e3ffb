#include "meta/takeover.h"

#include <format>
#include <utility>

#include "base/log.h"

namespace tidepool {

Task<Status> RequestTakeover(Clock& clock, RosterStore& roster, const EpochRecord& epoch) {
  Status status = co_await roster.Refresh();
  if (!status) co_return status;
  const uint64_t refusal_count = roster.current().header.refusal_count;
  status = co_await roster.Update([&](Roster& next) {
    return next.header.refusal_count == refusal_count && next.header.epoch_number <= epoch.number &&
           std::exchange(next.header.contested_epoch_id, epoch.id) != epoch.id;
  });
  const TimePoint deadline = clock.Now() + kTakeoverTimeout;
  while (status && roster.current().header.refusal_count == refusal_count) {
    if (clock.Now() >= deadline) co_return {};
    co_await clock.Sleep(kRosterPollInterval / 4);
    status = co_await roster.Refresh();
  }
  if (!status) co_return status;
  co_return MakeError(ErrorCode::kConflict,
                      "a running cluster with etcd at {} uses this source: correct the [source] "
                      "table, or stop that cluster's metadata nodes first",
                      roster.current().header.refusing_endpoints);
}

Task<Status> RefuseTakeover(EpochCatalog& catalog, RosterStore& roster, const EtcdConfig& etcd) {
  const std::string& epoch_id = catalog.epoch().id;
  if (roster.current().header.contested_epoch_id != epoch_id) co_return {};
  Status status = DiscardValue(co_await catalog.Execute({}));
  if (status) status = co_await catalog.VerifyEpoch();
  if (!status) co_return status;
  LogWarning("refusing a recovery of this cluster's source into another etcd cluster");
  co_return co_await roster.Update([&](Roster& next) {
    if (next.header.contested_epoch_id != epoch_id) return false;
    next.header.contested_epoch_id.clear();
    ++next.header.refusal_count;
    next.header.refusing_endpoints = std::format("{::s}", etcd.endpoints);
    return true;
  });
}

}  // namespace tidepool
