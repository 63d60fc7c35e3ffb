#include "meta/takeover.h"

#include <algorithm>
#include <format>
#include <utility>

#include "base/log.h"
#include "meta/catalog_keys.h"

namespace tidepool {
namespace {

// A refusal needs up to four times as many source requests as posting the takeover request.
constexpr int kRefusalLatencyFactor = 6;

// Covers two failed roster polls, after which a metadata node writes kSourceOutageKey.
constexpr Duration kOutageReportTimeout = 6 * kRosterPollInterval;

Task<Status> RequestEndpoint(const Takeover& takeover, RosterStore& roster, std::string owner_id) {
  Clock& clock = takeover.runtime.clock();
  const TimePoint start = clock.Now();
  const uint64_t refusal_count = roster.current().header.refusal_count;
  // It writes even if a request is pending, so that its duration measures the source's latency.
  const uint64_t number = roster.current().number;
  Status status = co_await roster.Update([&](Roster& next) {
    return next.header.refusal_count == refusal_count &&
           next.header.epoch_number <= takeover.epoch.number &&
           (std::exchange(next.header.contested_epoch_id, owner_id) != owner_id ||
            next.number == number + 1);
  });
  const TimePoint deadline =
      clock.Now() + kTakeoverTimeout +
      kRefusalLatencyFactor * std::min(clock.Now() - start, takeover.config.source.retry_timeout);
  while (status && roster.current().header.refusal_count == refusal_count) {
    if (clock.Now() >= deadline) co_return {};
    co_await clock.Sleep(kRosterPollInterval / 4);
    status = co_await roster.Refresh();
  }
  if (!status) co_return status;
  const wire::RosterT header = roster.current().header;
  // The deletion excludes a stale read.
  const CatalogTransaction transaction{.reads = {{.begin = GetRefusalKey(header.refusal_id)}},
                                       .deletes = {{.begin = kAbsentKey}}};
  const Result<CatalogReply> reply = co_await takeover.catalog.Execute(transaction);
  if (!reply || reply->GetEntry(0).revision != 0) co_return DiscardValue(reply);
  co_return MakeError(ErrorCode::kConflict,
                      "a running cluster with etcd at {} uses this source: correct the [source] "
                      "table, or stop that cluster's metadata nodes first",
                      header.refusing_endpoints);
}

}  // namespace

Task<bool> Takeover::HasEtcdMoved(wire::RosterT roster) const {
  if (roster.round_epoch_id != epoch.id || roster.round_endpoints == config.etcd.endpoints)
    co_return false;
  const ServerProcesses processes = co_await catalog.ListServerProcesses();
  co_return std::ranges::find_first_of(processes.ids, roster.etcd_processes) == processes.ids.end();
}

Task<Status> Takeover::RequestEndpoints(bool is_serving) const {
  const size_t endpoint_count = config.source.CountEndpoints();
  const auto request_endpoint = [&](size_t index) -> Task<Status> {
    RosterStore roster(source, {}, index);
    Status status = co_await roster.Refresh();
    const std::string owner_id =
        index == kControlEndpointIndex ? epoch.id : roster.current().header.round_epoch_id;
    if (!status || owner_id.empty() || (is_serving && owner_id == epoch.id)) co_return status;
    status = co_await RequestEndpoint(*this, roster, owner_id);
    if (status || endpoint_count == 1) co_return status;
    co_return AddContext(status.error(), std::format("source endpoint {} ({})", index,
                                                     config.source.endpoints[index]));
  };
  co_return co_await ForEachConcurrently(endpoint_count, endpoint_count, request_endpoint);
}

Task<Status> Takeover::CheckOwnerReachesSource(wire::RosterT roster) const {
  const std::vector<Address>& endpoints = roster.round_endpoints;
  if (endpoints.empty() ||
      std::ranges::find_first_of(endpoints, config.etcd.endpoints) != endpoints.end())
    co_return {};
  const auto owner = OpenEtcdCatalog(runtime, {endpoints, config.etcd.security});
  if (!owner) co_return {};
  const CatalogTransaction transaction{
      .conditions = {{.key = kClusterKey,
                      .value = EncodeRecord(ClusterRecord{ClusterState::kReady, epoch})}},
      .reads = {{.begin = kSourceOutageKey}}};
  Clock& clock = runtime.clock();
  // The usual reason for a recovery is that this etcd is lost.
  const auto before = co_await WithTimeout(clock, kTakeoverTimeout, (*owner)->Execute(transaction));
  if (!before || !before->succeeded) co_return {};
  co_await clock.Sleep(kOutageReportTimeout);
  const auto after = co_await (*owner)->Execute(transaction);
  if (!after || !after->succeeded || after->reads == before->reads) co_return DiscardValue(after);
  co_return MakeError(ErrorCode::kConflict,
                      "a running cluster with etcd at {::s} cannot reach its source, which may be "
                      "this one: stop its metadata nodes first, or restore their access",
                      endpoints);
}

Task<Status> RefuseTakeover(Random& random, EpochCatalog& catalog, RosterStore& roster,
                            const EtcdConfig& etcd) {
  const std::string& epoch_id = catalog.epoch().id;
  if (roster.current().header.contested_epoch_id != epoch_id) co_return {};
  const std::string refusal_id = GenerateId(random);
  const CatalogEntry refusal{GetRefusalKey(refusal_id), "1"};
  Status status = DiscardValue(co_await catalog.Execute({.puts = {refusal}}));
  // With a NOSPACE alarm, a node of this cluster cannot mark the catalog as outdated either.
  if (GetErrorCode(status) == ErrorCode::kStorageFull) status = {};
  // Only the control endpoint has pin rounds. The others are defended also while it is down.
  if (status && roster.current().header.round_id != 0) status = co_await catalog.VerifyEpoch();
  if (!status) co_return status;
  LogWarning("refusing a request to take over this cluster's source");
  co_return co_await roster.Update([&](Roster& next) {
    if (next.header.contested_epoch_id != epoch_id) return false;
    next.header.contested_epoch_id.clear();
    ++next.header.refusal_count;
    next.header.refusal_id = refusal_id;
    next.header.refusing_endpoints = std::format("{::s}", etcd.endpoints);
    return true;
  });
}

}  // namespace tidepool
