#include "meta/takeover.h"

#include <algorithm>
#include <format>
#include <utility>

#include "base/log.h"

namespace tidepool {
namespace {

// A node writes this key to its catalog before the roster's `refusal_count` reaches that value.
std::string GetRefusalKey(uint64_t refusal_count) {
  return std::format("tidepool/refusals/{}", refusal_count);
}

}  // namespace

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

Task<Status> ClaimSource(ServiceContext& context) {
  EpochCatalog& catalog = context.catalog;
  RosterStore& roster = context.roster;
  const wire::RosterT previous = roster.current().header;
  if (previous.round_epoch_id != catalog.epoch().id ||
      previous.round_endpoints == context.config.etcd.endpoints) {
    co_return {};
  }
  const ServerProcesses processes = co_await context.etcd.ListServerProcesses();
  if (std::ranges::find_first_of(processes.ids, previous.etcd_processes) != processes.ids.end())
    co_return {};
  LogInfo("etcd has moved, so this node asks whether another cluster uses the source");
  // Only a refusal prevents the start: a node must also start while the source is full.
  const Status status = co_await RequestTakeover(context.runtime.clock(), roster, catalog.epoch());
  const uint64_t refusal_count = roster.current().header.refusal_count;
  if (status || refusal_count == previous.refusal_count) co_return {};
  if (Status excluded = co_await catalog.ExcludeStaleReads(); !excluded) co_return excluded;
  const Result<CatalogEntry> refusal = co_await catalog.ReadEntry(GetRefusalKey(refusal_count));
  if (!refusal || refusal->revision != 0) co_return DiscardValue(refusal);
  co_return co_await catalog.MarkOutdated("it is a copy, and " + status.error().message);
}

Task<Status> RefuseTakeover(EpochCatalog& catalog, RosterStore& roster, const EtcdConfig& etcd) {
  const std::string& epoch_id = catalog.epoch().id;
  if (roster.current().header.contested_epoch_id != epoch_id) co_return {};
  const uint64_t refusal_count = roster.current().header.refusal_count;
  const CatalogEntry refusal{GetRefusalKey(refusal_count + 1), "1"};
  Status status = DiscardValue(co_await catalog.Execute({.puts = {refusal}}));
  // With a NOSPACE alarm, a node of this cluster cannot mark the catalog as outdated either.
  if (GetErrorCode(status) == ErrorCode::kStorageFull) status = {};
  if (status) status = co_await catalog.VerifyEpoch();
  if (!status) co_return status;
  LogInfo("answering a recovery or a starting metadata node that this cluster uses the source");
  co_return co_await roster.Update([&](Roster& next) {
    if (next.header.contested_epoch_id != epoch_id || next.header.refusal_count != refusal_count)
      return false;
    next.header.contested_epoch_id.clear();
    ++next.header.refusal_count;
    next.header.refusing_endpoints = std::format("{::s}", etcd.endpoints);
    return true;
  });
}

}  // namespace tidepool
