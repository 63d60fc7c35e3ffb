#include "meta/pins/session_registry.h"

#include <utility>

#include "control/protocol.h"
#include "meta/epoch/takeover.h"

namespace tidepool {
namespace {

// A write copies the whole pin session table, so background activations wait in proportion to its
// size.
constexpr size_t kSessionsPerDelayStep = 1024;
constexpr Duration kActivationDelayStep = 250ms;

}  // namespace

wire::SessionT DescribeSession(const wire::PinGroupT& group) {
  wire::SessionT session{.id = std::string(GetSessionId(group.id)),
                         .host = group.host,
                         .is_direct = group.is_direct,
                         .boot_id = group.holders.front().boot_id};
  if (group.is_direct) session.process = {group.holders.front()};
  return session;
}

SessionRegistry::SessionRegistry(ServiceContext& context, PinReregistration& rounds)
    : context_(context),
      rounds_(rounds),
      fence_reads_({},
                   [this](const auto&, const auto&) -> Task<Status> {
                     if (followed_fences_ == context_.catalog.latest_fences()) co_return {};
                     co_return co_await ReadPinSessionTable();
                   }),
      polls_({}, [this](const auto&, const auto&) -> Task<Status> {
        const TimePoint start = clock_.Now();
        const Status status =
            co_await WithTimeout(clock_, kPinSessionTablePollInterval, ReadPinSessionTable());
        last_poll_time_ = start;
        co_return status;
      }) {}

Task<Status> SessionRegistry::RunWhileActive(wire::SessionT session,
                                             std::function<Task<Status>()> create_pins) {
  for (std::optional<uint64_t> previous_number;;) {
    const Result<uint64_t> change_number = co_await ActivateSession(session);
    if (!change_number) co_return std::unexpected(change_number.error());
    if (std::exchange(previous_number, *change_number) == *change_number) co_return {};
    if (Status status = co_await create_pins(); !status) co_return status;
  }
}

void SessionRegistry::ActivateInBackground(wire::SessionT session) {
  if (FindActiveSession(session.id) != nullptr) {
    last_use_times_[session.id] = clock_.Now();
  } else if (activating_ids_.insert(session.id).second) {
    tasks_.Spawn([this, session = std::move(session)]() -> Task<> {
      const int64_t step_count =
          context_.session_table.current().sessions.size() / kSessionsPerDelayStep;
      if (step_count > 0) {
        // The deadlines are aligned, so that one write serves the sessions of a whole period.
        const Duration period = step_count * kActivationDelayStep;
        co_await clock_.Sleep(period - (clock_.Now().time_since_epoch() % period));
      }
      std::ignore = co_await ActivateSession(session);
      activating_ids_.erase(session.id);
    });
  }
}

const wire::SessionT* SessionRegistry::FindActiveSession(std::string_view id) const {
  const wire::SessionT* session = context_.session_table.current().FindSession(id);
  return session != nullptr && session->state == wire::SessionState::Active ? session : nullptr;
}

Task<Result<uint64_t>> SessionRegistry::ActivateSession(const wire::SessionT& session) {
  const auto activate = [&](PinSessionTable& session_table) {
    const auto [entry, is_new] = session_table.sessions.try_emplace(session.id, session);
    if (!is_new && entry->second.state == wire::SessionState::Active) return false;
    // A session that the pin session table does not list has no pin to report.
    if (is_new) entry->second.reported_round_id = session_table.header.round_id;
    if (rounds_.IsForeignRound(session_table)) entry->second.reported_round_id = 0;
    session_table.SetSessionState(entry->second, wire::SessionState::Active);
    return true;
  };
  while (true) {
    if (Status status = co_await FollowFence(session.id); !status)
      co_return std::unexpected(status.error());
    if (const wire::SessionT* active = FindActiveSession(session.id)) {
      last_use_times_[session.id] = clock_.Now();
      co_return active->change_number;
    }
    // A short-lived process would otherwise be awaited by a round that is already due.
    std::ignore =
        co_await WithTimeout(clock_, kPinSessionTablePollInterval, rounds_.CheckNewGeneration());
    if (Status status = co_await context_.session_table.Update(activate); !status)
      co_return std::unexpected(status.error());
  }
}

Task<Status> SessionRegistry::FollowFence(const std::string& id) {
  // Another cluster may have taken the source over while this process was paused.
  if (clock_.Now() - last_poll_time_ > kTakeoverTimeout)
    std::ignore = co_await polls_.Submit({}, {});
  const wire::SessionT* active = FindActiveSession(id);
  // An activation reads the pin session table itself.
  if (active != nullptr && followed_fences_.Get(active->is_direct) <
                               context_.catalog.latest_fences().Get(active->is_direct)) {
    if (Status status = co_await fence_reads_.Submit({}, {}); !status) co_return status;
  }
  co_return co_await context_.catalog.CheckPinSessionTableEpoch();
}

Task<Status> SessionRegistry::ReadPinSessionTable() {
  const FencePositions fences = context_.catalog.latest_fences();
  const Status status = co_await context_.lease.Renew();
  if (status) followed_fences_.AdvanceTo(fences);
  co_return status;
}

Task<Status> SessionRegistry::RecordReport(std::string id, uint64_t round_id) {
  if (rounds_.IsForeignRound(context_.session_table.current())) {
    // Another metadata node may have seen a restart of this catalog's etcd first.
    Status status = DiscardValue(co_await context_.catalog.Execute({}));
    if (status) status = co_await rounds_.CheckNewGeneration();
    if (!status) co_return status;
  }
  co_return co_await context_.session_table.Update([&](PinSessionTable& session_table) {
    const auto entry = session_table.sessions.find(id);
    if (entry == session_table.sessions.end() || session_table.header.round_id != round_id ||
        !session_table.IsAwaited(entry->second) || rounds_.IsForeignRound(session_table)) {
      return false;
    }
    entry->second.reported_round_id = round_id;
    // Its pins must be read again before it is inactive.
    if (entry->second.state != wire::SessionState::Active)
      session_table.SetSessionState(entry->second, wire::SessionState::Suspended);
    return true;
  });
}

Task<Status> SessionRegistry::DismissSessions(std::vector<std::string> ids, uint64_t round_id) {
  return context_.session_table.Update(
      [ids = std::move(ids), round_id](PinSessionTable& session_table) {
        if (session_table.header.round_id != round_id) return false;
        bool is_changed = false;
        for (const std::string& id : ids) {
          const auto entry = session_table.sessions.find(id);
          if (entry == session_table.sessions.end() || !session_table.IsAwaited(entry->second))
            continue;
          entry->second.reported_round_id = session_table.header.round_id;
          session_table.SetSessionState(entry->second, wire::SessionState::Suspended);
          is_changed = true;
        }
        return is_changed;
      });
}

Task<Status> SessionRegistry::PollPinSessionTable() {
  const Status polled = co_await polls_.Submit({}, {});
  std::erase_if(last_use_times_,
                [this](const auto& entry) { return FindActiveSession(entry.first) == nullptr; });
  // On a slow source every poll times out, but its read still reaches the cached pin session table.
  const Status refused = co_await RefuseTakeover(context_.runtime.random(), context_.catalog,
                                                 context_.session_table, context_.config.etcd);
  co_return polled ? refused : polled;
}

std::optional<TimePoint> SessionRegistry::GetLastUseTime(const std::string& id) const {
  const auto entry = last_use_times_.find(id);
  return entry == last_use_times_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace tidepool
