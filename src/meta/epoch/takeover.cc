#include "meta/epoch/takeover.h"

#include <algorithm>
#include <format>
#include <utility>

#include "base/log.h"
#include "base/units.h"
#include "meta/catalog/catalog_keys.h"
#include "meta/epoch/recovery_heartbeat.h"
#include "meta/epoch/source_lease.h"
#include "meta/epoch/source_watermarks.h"

namespace tidepool {
namespace {

// A refusal needs up to four times as many source requests as posting the takeover request.
constexpr int kRefusalLatencyFactor = 6;

Task<Status> RequestEndpoint(const Takeover& takeover, PinSessionTableStore& session_table,
                             std::string owner_id) {
  Clock& clock = takeover.runtime.clock();
  const TimePoint start = clock.Now();
  const uint64_t refusal_count = session_table.current().header.refusal_count;
  // It writes even if a request is pending, so that its duration measures the source's latency.
  const uint64_t number = session_table.current().number;
  Status status = co_await session_table.Update([&](PinSessionTable& next) {
    return next.header.refusal_count == refusal_count &&
           next.header.epoch_number <= takeover.epoch.number &&
           (std::exchange(next.header.contested_epoch_id, owner_id) != owner_id ||
            next.number == number + 1);
  });
  const TimePoint deadline =
      clock.Now() + kTakeoverTimeout +
      kRefusalLatencyFactor * std::min(clock.Now() - start, takeover.config.source.retry_timeout);
  while (status && session_table.current().header.refusal_count == refusal_count) {
    if (clock.Now() >= deadline) co_return {};
    co_await clock.Sleep(kPinSessionTablePollInterval / 4);
    status = co_await session_table.Refresh();
  }
  if (!status) co_return status;
  const wire::PinSessionTableT header = session_table.current().header;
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

// The metadata nodes of 1f1213b hold no lease. After a write of this key to their etcd, they answer
// no request before they have read the pin session table.
Task<Status> FenceOwnerWithoutLease(const Takeover& takeover,
                                    wire::PinSessionTableT session_table) {
  const EtcdConfig etcd{session_table.round_endpoints, takeover.config.etcd.security};
  if (etcd.endpoints.empty() || !AreDisjoint(etcd.endpoints, takeover.config.etcd.endpoints))
    co_return {};
  const auto owner = OpenEtcdCatalog(takeover.runtime, etcd);
  if (!owner) co_return DiscardValue(owner);
  const Result<CatalogEntry> cluster = co_await (*owner)->ReadEntry(kClusterKey);
  if (!cluster || !cluster->value.contains(session_table.round_epoch_id))
    co_return DiscardValue(cluster);
  const CatalogTransaction transaction{.puts = {{std::format("{}claim", kFencesPrefix), "1"}}};
  co_return DiscardValue(co_await (*owner)->Execute(transaction));
}

// Returns whether the endpoint has a later watermark of `epoch_id` than both the first endpoint and
// the catalog. An interrupted change leaves a difference of one.
Task<Result<bool>> HasUnknownWatermarks(const Takeover& takeover, size_t endpoint_index,
                                        std::string epoch_id) {
  const Result<uint64_t> sequence =
      co_await FindLastWatermarkSequence(takeover.source, endpoint_index, epoch_id);
  if (!sequence) co_return std::unexpected(sequence.error());
  const Result<uint64_t> control_sequence =
      co_await FindLastWatermarkSequence(takeover.source, kControlEndpointIndex, epoch_id);
  if (!control_sequence) co_return std::unexpected(control_sequence.error());
  if (*sequence <= *control_sequence + 1) co_return false;
  co_return (co_await ReadCatalogWatermark(takeover.catalog))
      .transform([&](const std::string& watermark) {
        const WatermarkPosition known = ParseWatermark(watermark);
        return known.epoch_id != epoch_id || *sequence > known.sequence + 1;
      });
}

Task<Status> CheckEndpointMatches(const Takeover& takeover, size_t index) {
  if (index == kControlEndpointIndex) co_return {};
  PinSessionTableStore session_table(takeover.source, {}, index);
  if (Status status = co_await session_table.Refresh(); !status) co_return status;
  const wire::PinSessionTableT& owner = session_table.current().header;
  const std::string owner_id =
      owner.round_epoch_id.empty() ? takeover.epoch.id : owner.round_epoch_id;
  Result<bool> is_newer = co_await HasUnknownWatermarks(takeover, index, owner_id);
  if (is_newer == false)
    is_newer = co_await ExceedsWatermarkLimit(takeover.source, index, owner.stamp_limit);
  if (!is_newer) co_return DiscardValue(is_newer);
  const std::vector<Address>& endpoints = takeover.config.source.endpoints;
  const bool is_shared = owner.source_endpoints.size() == endpoints.size() &&
                         owner.source_endpoints[index] == endpoints[index] &&
                         owner.source_endpoints.front() != endpoints.front() &&
                         AreDisjoint(owner.round_endpoints, takeover.config.etcd.endpoints);
  if (!*is_newer && !is_shared) co_return {};
  co_return MakeError(
      ErrorCode::kConflict,
      "source endpoint {} ({}) {}, so it may be another cluster's: correct the [source] table, or "
      "take the endpoint over with `tidepool recover --accept-loss`",
      index, endpoints[index],
      *is_newer ? "has changes that the first endpoint and the catalog lack"
                : "was last used with another first endpoint and another etcd");
}

}  // namespace

Task<Status> Takeover::ReadOrRepairPinSessionTable(PinSessionTableStore& session_table) const {
  Clock& clock = runtime.clock();
  Status status = co_await session_table.RefreshOrRepair();
  const TimePoint deadline = clock.Now() + kTakeoverTimeout;
  while (status && session_table.current().number != 0 &&
         session_table.current().number == session_table.current().header.repair_number &&
         clock.Now() < deadline) {
    co_await clock.Sleep(kPinSessionTablePollInterval / 4);
    status = co_await session_table.Refresh();
  }
  co_return status;
}

Task<bool> Takeover::HasEtcdMoved(wire::PinSessionTableT session_table) const {
  if (session_table.round_epoch_id != epoch.id ||
      session_table.round_endpoints == config.etcd.endpoints)
    co_return false;
  const ServerProcesses processes = co_await catalog.ListServerProcesses();
  co_return std::ranges::find_first_of(processes.ids, session_table.etcd_processes) ==
      processes.ids.end();
}

Task<Status> Takeover::RequestEndpoints(bool is_serving) const {
  const size_t endpoint_count = config.source.CountEndpoints();
  const auto request_endpoint = [&](size_t index) -> Task<Status> {
    PinSessionTableStore session_table(source, {}, index);
    Status status = co_await ReadOrRepairPinSessionTable(session_table);
    const std::string owner_id =
        index == kControlEndpointIndex ? epoch.id : session_table.current().header.round_epoch_id;
    if (!status || owner_id.empty() || (is_serving && owner_id == epoch.id)) co_return status;
    status = co_await RequestEndpoint(*this, session_table, owner_id);
    if (status || endpoint_count == 1) co_return status;
    co_return AddContext(status.error(), std::format("source endpoint {} ({})", index,
                                                     config.source.endpoints[index]));
  };
  co_return co_await ForEachConcurrently(endpoint_count, endpoint_count, request_endpoint);
}

Task<> Takeover::WaitForLeases(wire::PinSessionTableT session_table, TaskGroup& heartbeats) const {
  // The usual reason for a recovery is that the earlier etcd is lost.
  if (session_table.lease_ms == 0) {
    std::ignore = co_await WithTimeout(runtime.clock(), kTakeoverTimeout,
                                       FenceOwnerWithoutLease(*this, session_table));
  }
  const Duration wait = co_await ComputeLeaseWait(config, catalog, session_table);
  if (wait == 0s) co_return;
  LogInfo("the recovery waits for the leases of the earlier etcd's metadata nodes",
          {{"wait", FormatDuration(wait)}});
  heartbeats.Spawn(WriteRecoveryHeartbeats(runtime.clock(), catalog));
  co_await runtime.clock().Sleep(wait);
}

Task<Status> Takeover::CheckEndpointsMatch() const {
  const size_t endpoint_count = config.source.CountEndpoints();
  return ForEachConcurrently(endpoint_count, endpoint_count,
                             [this](size_t index) { return CheckEndpointMatches(*this, index); });
}

bool AreDisjoint(const std::vector<Address>& first, const std::vector<Address>& second) {
  return std::ranges::find_first_of(first, second) == first.end();
}

Task<Status> RefuseTakeover(Random& random, EpochCatalog& catalog,
                            PinSessionTableStore& session_table, const EtcdConfig& etcd) {
  const std::string& epoch_id = catalog.epoch().id;
  if (session_table.current().header.contested_epoch_id != epoch_id) co_return {};
  const std::string refusal_id = GenerateId(random);
  const CatalogEntry refusal{GetRefusalKey(refusal_id), "1"};
  Status status = DiscardValue(co_await catalog.Execute({.puts = {refusal}}));
  // With a NOSPACE alarm, a node of this cluster cannot mark the catalog as outdated either.
  if (GetErrorCode(status) == ErrorCode::kStorageFull) status = {};
  // Only the control endpoint has pin rounds. The others are defended also while it is down.
  if (status && session_table.current().header.round_id != 0)
    status = co_await catalog.VerifyEpoch();
  if (!status) co_return status;
  LogWarning("refusing a request to take over this cluster's source");
  co_return co_await session_table.Update([&](PinSessionTable& next) {
    if (next.header.contested_epoch_id != epoch_id) return false;
    next.header.contested_epoch_id.clear();
    ++next.header.refusal_count;
    next.header.refusal_id = refusal_id;
    next.header.refusing_endpoints = std::format("{::s}", etcd.endpoints);
    return true;
  });
}

}  // namespace tidepool
