#include "meta/pins/host_pin_service.h"

#include <algorithm>
#include <set>

#include "control/protocol.h"
#include "meta/records/grants.h"

namespace tidepool {
namespace {

// While pins keep changing, scans of the index take at most a tenth of the time.
constexpr int kScanDelayFactor = 9;
constexpr Duration kMaxScanDelay = 5s;
// The limit in a large cluster, where a scan during a restart reads every pin again.
constexpr int kMaxScanDelayIntervalCount = 2;

}  // namespace

HostPinService::HostPinService(ServiceContext& context, const Membership& membership,
                               PinReregistration& rounds, SessionRegistry& sessions,
                               ProcessPinService& pins, PinGroupCache& groups)
    : context_(context),
      membership_(membership),
      rounds_(rounds),
      sessions_(sessions),
      pins_(pins),
      groups_(groups),
      index_refreshes_({}, [this](const auto&, const auto&) { return RefreshIndex(); }) {}

Task<Result<wire::HostPinsT>> HostPinService::SynchronizePins(wire::HostPinsT request,
                                                              const PeerIdentity& peer) {
  Status status;
  if (request.round_id > context_.round_id()) status = co_await context_.session_table.Refresh();
  if (!status) co_return std::unexpected(status.error());
  wire::HostPinsT reply{.round_id = context_.round_id()};
  if (request.round_id != reply.round_id || request.boot_ids.empty()) co_return reply;
  status = co_await pins_.RestoreGroups(request.session_id, std::move(request.groups),
                                        request.boot_ids.back(), peer);
  if (status) status = co_await AcceptReport(request, peer);
  if (!request.is_direct) reply.adopted_session_ids = FindSessionsToAdopt(request);
  if (status) status = co_await index_refreshes_.Submit({}, {});
  if (!status) co_return std::unexpected(status.error());
  if (!reply.adopted_session_ids.empty()) {
    if (co_await rounds_.CheckRound() != reply.round_id) reply.adopted_session_ids.clear();
  }
  for (const std::string& boot_id : std::set(std::from_range, request.boot_ids)) {
    for (const wire::SessionT* session : context_.session_table.FindSessionsOfBoot(boot_id)) {
      if (context_.session_table.current().IsAwaited(*session))
        reply.awaited_sessions.push_back(*session);
    }
    for (const std::string& host : {request.host, std::string()})
      reply.groups.append_range(groups_.FindGroups(boot_id, host));
  }
  for (wire::PinGroupT& group : reply.groups) {
    const Permissions owner(context_.config.grants, group.holders.front().owner,
                            group.is_owner_admin);
    group.is_revoked = !owner.CheckRead(group.dataset);
  }
  co_return reply;
}

std::vector<std::string> HostPinService::FindSessionsToAdopt(const wire::HostPinsT& request) const {
  std::vector<std::string> ids;
  for (const auto* session : context_.session_table.FindSessionsOfBoot(request.boot_ids.back())) {
    if (session->host == request.host && !session->is_direct &&
        session->reported_round_id == request.round_id && session->id != request.session_id &&
        !std::ranges::contains(request.adopted_session_ids, session->id)) {
      ids.push_back(session->id);
    }
  }
  return ids;
}

Task<Status> HostPinService::RefreshIndex() {
  Clock& clock = context_.runtime.clock();
  co_await clock.SleepUntil(next_scan_time_);
  const TimePoint start = clock.Now();
  if (Status status = co_await groups_.Refresh(); !status) co_return status;
  const Duration max_delay =
      std::max(kMaxScanDelay, kMaxScanDelayIntervalCount * membership_.heartbeat_interval());
  next_scan_time_ = clock.Now() + std::min(kScanDelayFactor * (clock.Now() - start), max_delay);
  co_return {};
}

Task<Status> HostPinService::AcceptReport(const wire::HostPinsT& request,
                                          const PeerIdentity& peer) {
  // A node reports only for the sessions of its own machine.
  const auto is_local_node = [&](const std::string& session_id) {
    const wire::SessionT* listed = context_.session_table.current().FindSession(session_id);
    return peer.roles.Contains(Role::kNode) && listed != nullptr &&
           std::ranges::contains(request.boot_ids, listed->boot_id);
  };
  const std::vector ended_ids(std::from_range,
                              request.ended_session_ids | std::views::filter(is_local_node));
  if (!ended_ids.empty()) {
    const Status status = co_await sessions_.DismissSessions(ended_ids, request.round_id);
    if (!status) co_return status;
  }
  const wire::SessionT* session = context_.session_table.current().FindSession(request.session_id);
  if (!request.is_complete || session == nullptr ||
      !context_.session_table.current().IsAwaited(*session))
    co_return {};
  if (!is_local_node(request.session_id) &&
      !std::ranges::contains(session->process, peer.name, &wire::HolderT::owner))
    co_return {};
  co_return co_await sessions_.RecordReport(request.session_id, request.round_id);
}

Task<Status> HostPinService::ReleaseHost(wire::HostRequestT request) {
  if (request.round_id == 0 && request.groups.empty()) {  // The previous release prepares nothing.
    Result<wire::HostRequestT> prepared = co_await PrepareHostRelease(request);
    if (!prepared) co_return std::unexpected(prepared.error());
    request = *std::move(prepared);
  }
  if (request.is_awaited)
    co_return co_await sessions_.DismissSessions(request.session_ids, request.round_id);
  for (const auto chunk : request.groups | std::views::chunk(kMaxKeysPerTransaction / 2)) {
    CatalogTransaction transaction;
    for (const wire::PinGroupT& group : chunk) {
      transaction.deletes.push_back({.begin = GetPinGroupKey(group.dataset, group.id)});
      // A full catalog accepts only deletions.
      if (!context_.space.usage().has_alarm)
        transaction.puts.push_back({GetReleasedGroupKey(group.id), EncodeReleasedGroup(group)});
    }
    const auto reply = co_await context_.catalog.Execute(std::move(transaction));
    if (!reply) co_return std::unexpected(reply.error());
  }
  co_return {};
}

Task<Result<wire::HostRequestT>> HostPinService::PrepareDismissal(wire::HostRequestT request) {
  if (const Status status = co_await context_.session_table.Refresh(); !status)
    co_return std::unexpected(status.error());
  request.round_id = context_.round_id();
  const PinSessionTable& session_table = context_.session_table.current();
  for (const auto& [id, session] : session_table.sessions) {
    if (GetHolderName(session) != request.host || !session_table.IsAwaited(session)) continue;
    request.session_ids.push_back(id);
    wire::PinGroupT group{
        .id = id, .host = session.host, .is_direct = session.is_direct, .holders = session.process};
    if (!session.is_direct) group.holders = {wire::HolderT{.boot_id = session.boot_id}};
    if (request.host != kUnknownHoldersName && (session.is_direct || membership_.IsStale(group)))
      request.lost_groups.push_back(std::move(group));
  }
  co_return request;
}

Task<Result<wire::HostRequestT>> HostPinService::PrepareHostRelease(wire::HostRequestT request) {
  if (request.is_awaited) co_return co_await PrepareDismissal(std::move(request));
  bool has_live_pins = false;
  const Status status =
      co_await ScanPinGroups(context_.catalog, {}, [&](const wire::PinGroupT& group) {
        if (GetHolderName(group) != request.host) return;
        // A replacement of the lost machine may run under the same name.
        if (group.is_direct || membership_.IsStale(group)) {
          request.groups.push_back({.dataset = group.dataset,
                                    .id = group.id,
                                    .version = group.version,
                                    .is_direct = group.is_direct});
          if (group.is_direct) request.groups.back().holders = group.holders;
        } else {
          has_live_pins = true;
        }
      });
  if (!status) co_return std::unexpected(status.error());
  if (!request.groups.empty()) co_return request;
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
