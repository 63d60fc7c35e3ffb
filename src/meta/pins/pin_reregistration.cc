#include "meta/pins/pin_reregistration.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "control/protocol.h"

namespace tidepool {
namespace {

constexpr Duration kReportTimeout = 3 * kHeartbeatInterval;
constexpr Duration kReportPollInterval = 100ms;

bool IsSameRound(const wire::PinSessionTableT& session_table, const EpochRecord& epoch,
                 const ServerProcesses& processes) {
  return session_table.round_epoch_id == epoch.id && session_table.etcd_term == processes.term &&
         std::ranges::all_of(processes.ids, [&](const std::string& id) {
           return std::ranges::contains(session_table.etcd_processes, id);
         });
}

}  // namespace

PinReregistration::PinReregistration(ServiceContext& context)
    : context_(context), checks_({}, [this](const auto&, const auto&) { return UpdateRound(); }) {}

Task<Result<uint64_t>> PinReregistration::CheckRound() {
  co_return (co_await checks_.Submit({}, {})).transform([this] { return checked_round_id_; });
}

Task<Status> PinReregistration::CheckNewGeneration() {
  if (checked_generation_ != 0 && checked_generation_ >= context_.catalog.latest_generation())
    co_return {};
  co_return co_await checks_.Submit({}, {});
}

Task<Status> PinReregistration::WaitForReports() {
  Clock& clock = context_.runtime.clock();
  while (true) {
    if (Status status = co_await context_.catalog.VerifyEpochIsCurrent(); !status) co_return status;
    if (context_.session_table.current().ListAwaitedHosts().empty() ||
        clock.Now() >= round_start_time_ + kReportTimeout) {
      co_return {};
    }
    co_await clock.Sleep(kReportPollInterval);
  }
}

bool PinReregistration::AreReportsOverdue(uint64_t round_id) const {
  return round_id == checked_round_id_ &&
         context_.runtime.clock().Now() >= round_start_time_ + kReportTimeout;
}

bool PinReregistration::IsForeignRound(const PinSessionTable& session_table) const {
  return !checked_process_ids_.empty() &&
         std::ranges::find_first_of(checked_process_ids_, session_table.header.etcd_processes) ==
             checked_process_ids_.end();
}

Task<Status> PinReregistration::UpdateRound() {
  const EpochRecord& epoch = context_.epoch();
  Clock& clock = context_.runtime.clock();
  while (true) {
    const Result<CatalogReply> reply = co_await context_.catalog.Execute({});
    if (!reply) co_return std::unexpected(reply.error());
    // The pin session table is read first, so the processes are never older than its round.
    if (Status status = co_await context_.catalog.VerifyEpochIsCurrent(); !status) co_return status;
    const wire::PinSessionTableT previous = context_.session_table.current().header;
    const ServerProcesses processes = co_await context_.etcd.ListServerProcesses();
    if (!processes.HasMajority()) {
      co_return MakeError(ErrorCode::kUnavailable, "only {} of the {} etcd.endpoints answer",
                          processes.ids.size(), processes.member_count);
    }
    if (IsSameRound(previous, epoch, processes)) {
      if (std::exchange(checked_round_id_, previous.round_id) != previous.round_id)
        round_start_time_ = clock.Now();
      checked_generation_ = reply->generation;
      checked_process_ids_ = processes.ids;
      co_return {};
    }
    LogInfo("etcd has a new process, leader or epoch, so hosts register their pins again");
    const Status status =
        co_await context_.session_table.Update([&](PinSessionTable& session_table) {
          wire::PinSessionTableT& header = session_table.header;
          if (header.round_id != previous.round_id || header.epoch_number > epoch.number)
            return false;
          // The clock keeps the restore of an older source from repeating an id.
          header.round_id =
              std::max<int64_t>(header.round_id + 1, ToUnixMilliseconds(clock.GetWallTime()));
          header.epoch_number = epoch.number;
          // The recovery has outlasted or fenced the leases of the earlier epoch.
          if (std::exchange(header.round_epoch_id, epoch.id) != epoch.id) header.lease_ms = 0;
          DescribeLease(context_.config, header);
          header.etcd_term = processes.term;
          header.etcd_processes = processes.ids;
          header.round_endpoints = context_.config.etcd.endpoints;
          return true;
        });
    if (!status) co_return status;
  }
}

}  // namespace tidepool
