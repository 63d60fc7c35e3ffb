#include "meta/host_pin_service.h"

#include <algorithm>
#include <set>

#include "control/protocol.h"
#include "meta/source_records.h"

namespace tidepool {
namespace {

// While pins keep changing, scans of the index take at most a tenth of the time.
constexpr int kScanDelayFactor = 9;
constexpr Duration kMaxScanDelay = 5s;

}  // namespace

HostPinService::HostPinService(ServiceContext& context, const Membership& membership,
                               HostRegistry& hosts, RestartMonitor& restarts,
                               ProcessPinService& pins)
    : context_(context),
      membership_(membership),
      hosts_(hosts),
      restarts_(restarts),
      pins_(pins),
      index_refreshes_({}, [this](const auto&, const auto&) { return RefreshIndex(); }) {}

Task<Result<wire::HostPinsT>> HostPinService::SynchronizePins(wire::HostPinsT request,
                                                              const PeerIdentity& peer) {
  wire::HostPinsT reply{.round_id = restarts_.round_id()};
  if (request.round_id != reply.round_id) co_return reply;
  Status status = co_await ForEachConcurrently(
      request.groups.size(), kMaxPinsPerRequest,
      [&](size_t index) { return pins_.RestoreGroup(std::move(request.groups[index]), peer); });
  if (status) status = co_await index_refreshes_.Submit({}, {});
  // A new node can report in later rounds only once it has received a complete reply.
  if (status && !request.is_complete && !restarts_.IsCurrentRound(index_.round_id))
    status = co_await restarts_.CheckNewGeneration();
  const bool is_awaited = index_.awaited_hosts.contains(request.host);
  // A node that lost its state relies on this, so it must not precede the start of a round.
  reply.is_complete = !is_awaited && restarts_.IsCurrentRound(index_.round_id);
  if (status && is_awaited && request.is_complete && peer.roles.Contains(Role::kNode))
    status = co_await AcceptReport(request.host, request.round_id);
  if (!status) co_return std::unexpected(status.error());
  for (const std::string& boot_id : std::set(std::from_range, request.boot_ids)) {
    for (const std::string& host : {request.host, std::string()}) {
      const auto groups = index_.groups.find({boot_id, host});
      if (groups != index_.groups.end()) reply.groups.append_range(groups->second);
    }
  }
  co_return reply;
}

Task<Status> HostPinService::RefreshIndex() {
  Clock& clock = context_.runtime.clock();
  co_await clock.SleepUntil(next_scan_time_);
  const auto current = co_await context_.catalog.Execute({.reads = {{.begin = kPinRoundKey}}});
  if (!current) co_return std::unexpected(current.error());
  if (current->revision == index_.revision && current->generation == index_.generation)
    co_return {};
  const Result<PinRoundRecord> round = DecodeRecord<PinRoundRecord>(current->GetEntry(0).value);
  if (!round) co_return std::unexpected(round.error());

  const TimePoint start = clock.Now();
  Result<AwaitedHosts> awaited_hosts = co_await ReadAwaitedHosts(context_.catalog);
  if (!awaited_hosts) co_return std::unexpected(awaited_hosts.error());
  PinIndex index{.revision = current->revision,
                 .generation = current->generation,
                 .awaited_hosts = std::move(*awaited_hosts),
                 .round_id = round->id,
                 .round_revision = current->GetEntry(0).revision};
  const Status status = co_await ScanPinGroups(context_.catalog, {}, [&](wire::PinGroupT group) {
    const std::pair key(group.holders.front().boot_id, group.is_direct ? "" : group.host);
    index.groups[key].push_back(std::move(group));
  });
  if (!status) co_return status;
  index_ = std::move(index);
  next_scan_time_ = clock.Now() + std::min(kScanDelayFactor * (clock.Now() - start), kMaxScanDelay);
  co_return {};
}

Task<Status> HostPinService::AcceptReport(const std::string& host, uint64_t round_id) {
  // A round's hosts are awaited before its record is written.
  const Revision revision = index_.awaited_hosts.at(host);
  if (round_id != index_.round_id || revision > index_.round_revision) co_return {};
  if (Status status = co_await hosts_.RecordHost(host); !status) co_return status;
  co_return co_await StopAwaitingHost(host, {{GetAwaitedHostKey(host), revision}});
}

Task<Status> HostPinService::StopAwaitingHost(const std::string& host,
                                              std::vector<CatalogCondition> conditions) {
  KeyRange remaining = MakePrefixRange(GetAwaitedHostKey());
  remaining.limit = 1;
  Result<CatalogReply> reply = co_await context_.catalog.Execute(
      {.conditions = std::move(conditions), .deletes = {{.begin = GetAwaitedHostKey(host)}}});
  if (reply) reply = co_await context_.catalog.Execute({.reads = {remaining}});
  if (!reply || !reply->reads.front().empty()) co_return DiscardValue(reply);
  // The next round waits only for the hosts that were seen in this epoch.
  co_return co_await context_.source.Delete(GetHostListPath(context_.epoch(), kAwaitedHostsBatch));
}

Task<Status> HostPinService::ReleaseHost(wire::HostRequestT request) {
  if (request.is_awaited) co_return co_await StopAwaitingHost(request.host, {});
  std::vector<KeyRange> keys;
  bool has_live_pins = false;
  const Status status =
      co_await ScanPinGroups(context_.catalog, {}, [&](const wire::PinGroupT& group) {
        if (GetReportingHost(group) != request.host) return;
        // A replacement of the lost machine may run under the same name.
        if (group.is_direct || membership_.IsStale(group)) {
          keys.push_back({.begin = GetPinGroupKey(group.dataset, group.id)});
        } else {
          has_live_pins = true;
        }
      });
  if (!status) co_return status;
  for (const auto chunk : keys | std::views::chunk(kMaxKeysPerTransaction)) {
    const auto reply =
        co_await context_.catalog.Execute({.deletes = std::ranges::to<std::vector>(chunk)});
    if (!reply) co_return std::unexpected(reply.error());
  }
  if (!keys.empty()) co_return {};
  if (has_live_pins) {
    co_return MakeError(
        ErrorCode::kConflict,
        "host {:?} has no stale pins: its node has not been silent for absence_timeout",
        request.host);
  }
  co_return MakeError(ErrorCode::kNotFound, "host {:?} has no pins and is not awaited",
                      request.host);
}

}  // namespace tidepool
