#include "meta/restart_monitor.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "control/protocol.h"
#include "meta/host_registry.h"

namespace tidepool {
namespace {

constexpr Duration kCheckInterval = 5s;
// While a member is down, so that its return is seen before the next member stops.
constexpr Duration kDegradedCheckInterval = 1s;
constexpr Duration kPollInterval = 250ms;
constexpr size_t kMaxTrustedProcessCount = 32;

Task<Result<ServerProcesses>> ListMajority(CatalogClient& etcd) {
  ServerProcesses processes = co_await etcd.ListServerProcesses();
  if (processes.IsMajority(processes.ids.size())) co_return processes;
  co_return MakeError(ErrorCode::kUnavailable, "only {} of the {} etcd.endpoints answer",
                      processes.ids.size(), processes.member_count);
}

}  // namespace

Task<Result<PinRoundRecord>> MakePinRound(CatalogClient& etcd, Random& random) {
  co_return (co_await ListMajority(etcd)).transform([&](ServerProcesses processes) {
    return PinRoundRecord{random(), std::move(processes.ids)};
  });
}

RestartMonitor::RestartMonitor(ServiceContext& context)
    : context_(context), checks_({}, [this](const auto&, const auto&) { return UpdateRound(); }) {}

Task<Result<uint64_t>> RestartMonitor::CheckProcesses() {
  co_return (co_await checks_.Submit({}, {})).transform([this] { return round_id_; });
}

Task<Status> RestartMonitor::CheckNewGeneration() {
  const Result<CatalogReply> reply = co_await context_.catalog.Execute({});
  if (!reply || reply->generation <= checked_generation_) co_return DiscardValue(reply);
  co_return co_await checks_.Submit({}, {});
}

Task<> RestartMonitor::FollowProcesses() {
  Clock& clock = context_.runtime.clock();
  while (true) {
    co_await clock.Sleep(kPollInterval);
    if (clock.Now() >= next_check_time_ || !IsCurrentRound(round_id_)) {
      std::ignore = co_await checks_.Submit({}, {});
    }
  }
}

Task<Status> RestartMonitor::UpdateRound() {
  while (true) {
    const auto reply = co_await context_.catalog.Execute(
        {.reads = {{.begin = kPinRoundKey}, MakePrefixRange(GetAwaitedHostKey())}});
    if (!reply) co_return std::unexpected(reply.error());
    const Result<bool> is_current = co_await ReconcileRound(reply->GetEntry(0));
    if (!is_current) co_return std::unexpected(is_current.error());
    if (!*is_current) continue;
    checked_generation_ = reply->generation;
    awaited_host_count_ = reply->reads[1].size();
    co_return {};
  }
}

Task<Result<bool>> RestartMonitor::ReconcileRound(const CatalogEntry& stored) {
  Result<PinRoundRecord> round = DecodeRecord<PinRoundRecord>(stored.value);
  if (!round) co_return std::unexpected(round.error());
  Result<ServerProcesses> running = co_await ListMajority(context_.etcd);
  if (!running) co_return std::unexpected(running.error());
  std::vector<std::string>& trusted = round->trusted_processes;
  std::vector<std::string>& untrusted = running->ids;
  const size_t trusted_count = std::erase_if(
      untrusted, [&](const std::string& id) { return std::ranges::contains(trusted, id); });
  if (untrusted.empty()) {
    const TimePoint now = context_.runtime.clock().Now();
    if (std::exchange(round_id_, round->id) != round->id) round_start_time_ = now;
    next_check_time_ =
        now + (trusted_count == running->member_count ? kCheckInterval : kDegradedCheckInterval);
    co_return true;
  }

  if (!running->IsMajority(trusted_count)) {
    if (stored.revision != 0)
      LogInfo("a majority of etcd members has restarted, so hosts register their pins again");
    Status status = co_await MarkExistingVersions();
    if (status) status = co_await AwaitKnownHosts(stored.revision);
    if (!status) co_return std::unexpected(status.error());
    round->id = context_.runtime.random()();
  }
  trusted.insert_range(trusted.begin(), untrusted);
  trusted.resize(std::min(trusted.size(), kMaxTrustedProcessCount));
  const Result<CatalogReply> reply =
      co_await context_.catalog.Execute({.conditions = {{kPinRoundKey, stored.revision}},
                                         .puts = {{kPinRoundKey, EncodeRecord(*round)}}});
  co_return reply.transform([](const CatalogReply&) { return false; });
}

Task<Status> RestartMonitor::MarkExistingVersions() {
  const auto states = co_await context_.datasets.ReadAllStates();
  if (!states) co_return std::unexpected(states.error());
  const auto needs_mark = [](const VersionRecord& version) {
    return !version.is_recovered && version.state < VersionState::kCollecting;
  };
  const auto mark_version = [&](DatasetTransaction& transaction, VersionRecord version) {
    version.is_recovered = true;
    transaction.PutRecord(version);
  };
  for (const DatasetStatePtr& state : *states) {
    auto ids = state->GetRecords<VersionRecord>() | std::views::filter(needs_mark) |
               std::views::transform(&VersionRecord::GetId) | std::ranges::to<std::vector>();
    const Status status = co_await context_.datasets.UpdateEachRecord<VersionRecord>(
        state->name, std::move(ids), mark_version);
    if (!status) co_return status;
  }
  co_return {};
}

Task<Status> RestartMonitor::AwaitKnownHosts(Revision round_revision) {
  const auto hosts = co_await ReadKnownHosts(context_.source, context_.epoch());
  if (!hosts) co_return std::unexpected(hosts.error());
  for (const auto chunk : *hosts | std::views::chunk(kMaxKeysPerTransaction)) {
    CatalogTransaction transaction{.conditions = {{kPinRoundKey, round_revision}}};
    for (const std::string& host : chunk)
      transaction.puts.push_back({GetAwaitedHostKey(host), host});
    const Result<CatalogReply> reply = co_await context_.catalog.Execute(std::move(transaction));
    if (!reply || !reply->succeeded) co_return DiscardValue(reply);
  }
  co_return {};
}

}  // namespace tidepool
