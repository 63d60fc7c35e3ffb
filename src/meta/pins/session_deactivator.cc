#include "meta/pins/session_deactivator.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "control/protocol.h"
#include "meta/pins/process_pin_service.h"

namespace tidepool {
namespace {

// The longest that a client's exit waits for the pin session table.
constexpr Duration kRemovalTimeout = 250ms;
// Nothing reports the crash of a process that has no node.
constexpr Duration kDirectIdleTimeout = 2s;
// For such a process that another metadata node may be serving.
constexpr Duration kUnobservedIdleTimeout = 1min;

bool ContainsGroup(const std::vector<wire::PinGroupT>& groups, const wire::PinGroupT& group) {
  return std::ranges::contains(groups, group.id, &wire::PinGroupT::id);
}

// A node also answers for its groups whose session the pin session table has never listed.
bool IsGroupOfSession(const PinSessionTable& session_table, const wire::PinGroupT& group,
                      const wire::SessionT& session) {
  const std::string_view session_id = GetSessionId(group.id);
  if (session_id == session.id) return true;
  return !group.is_direct && !session.is_direct &&
         session_table.FindSession(session_id) == nullptr &&
         group.holders.front().boot_id == session.boot_id;
}

// `groups` are the pins of `session` that the catalog held in the current round of `session_table`.
// Returns whether it changed the pin session table.
bool DeactivateSession(PinSessionTable& session_table, wire::SessionT& session,
                       std::vector<wire::PinGroupT> groups) {
  if (session.state == wire::SessionState::Inactive && session_table.IsAwaited(session)) {
    if (!std::ranges::all_of(session.groups, std::bind_front(ContainsGroup, std::cref(groups))))
      return false;
    session.reported_round_id = session_table.header.round_id;
  }
  if (groups.empty() && !session_table.IsAwaited(session)) {
    session_table.sessions.erase(std::string(session.id));
    return true;
  }
  session_table.SetSessionState(session, wire::SessionState::Inactive);
  session.groups = std::move(groups);
  if (session_table.IsAwaited(session))
    session.unknown_before_round_id = session_table.header.round_id;
  return true;
}

wire::SessionT* FindUnchangedSession(PinSessionTable& session_table, const std::string& id,
                                     uint64_t change_number) {
  const auto entry = session_table.sessions.find(id);
  const bool is_unchanged =
      entry != session_table.sessions.end() && entry->second.change_number == change_number;
  return is_unchanged ? &entry->second : nullptr;
}

// The `unknown_before_round_id` of each is a round in which it was awaited. The pin session table
// of that round or a later one omits the session only after its report.
Task<Result<std::map<std::string, wire::SessionT>>> ReadAwaitedSessions(Catalog& catalog) {
  std::map<std::string, wire::SessionT> sessions;
  const auto add_session = [&](const CatalogEntry& entry) {
    return Deserialize<wire::SessionT>(AsBytes(entry.value))
        .transform([&](const wire::SessionT& session) { sessions[session.id] = session; });
  };
  const Status status = co_await catalog.ScanPrefix(GetAwaitedSessionKey(), add_session);
  co_return status.transform([&] { return std::move(sessions); });
}

}  // namespace

Task<Status> SessionDeactivator::DeactivateIdleSessions(bool is_stopping) {
  if (Status status = co_await rounds_.CheckNewGeneration(); !status) co_return status;
  if (!is_session_table_complete_) {
    if (Status status = co_await AddMissingSessions(context_.catalog, context_.session_table);
        !status)
      co_return status;
    is_session_table_complete_ = true;
  }
  if (Status status = co_await SaveAwaitedSessions(); !status) co_return status;
  if (Status status = co_await RemoveEndedSessions(); !status) co_return status;
  if (const Selection idle = SelectIdleSessions(is_stopping); !idle.empty()) {
    const Status status =
        co_await context_.session_table.Update([&](PinSessionTable& session_table) {
          bool is_changed = false;
          for (const auto& [id, change_number] : idle) {
            wire::SessionT* session = FindUnchangedSession(session_table, id, change_number);
            if (session != nullptr)
              session_table.SetSessionState(*session, wire::SessionState::Suspended);
            is_changed = is_changed || session != nullptr;
          }
          return is_changed;
        });
    if (!status) co_return status;
  }
  const uint64_t round_id = context_.session_table.current().header.round_id;
  Result<std::vector<wire::SessionT>> sessions = co_await SelectSessionsToScan();
  if (!sessions || sessions->empty()) co_return DiscardValue(sessions);
  co_return co_await DeactivateSessions(std::move(*sessions), round_id);
}

Task<Status> SessionDeactivator::EndSession(wire::HostPinsT request, const PeerIdentity& peer) {
  const wire::SessionT* session = context_.session_table.current().FindSession(request.session_id);
  if (session == nullptr ||
      !std::ranges::contains(session->process, peer.name, &wire::HolderT::owner))
    co_return {};
  ended_session_ids_.insert(session->id);
  std::ignore = co_await WithTimeout(
      context_.runtime.clock(), kRemovalTimeout,
      context_.session_table.Update([&request](PinSessionTable& session_table) {
        return session_table.sessions.erase(request.session_id) != 0;
      }));
  co_return {};
}

Task<Status> SessionDeactivator::RemoveEndedSessions() {
  if (ended_session_ids_.empty()) co_return {};
  const Status status =
      co_await context_.session_table.Update([this](PinSessionTable& session_table) {
        return std::erase_if(session_table.sessions, [this](const auto& entry) {
                 return ended_session_ids_.contains(entry.first);
               }) != 0;
      });
  std::erase_if(ended_session_ids_, [this](const std::string& id) {
    return context_.session_table.current().FindSession(id) == nullptr;
  });
  co_return status;
}

Task<Status> SessionDeactivator::SaveAwaitedSessions() {
  if (context_.session_table.current().number == saved_session_table_number_) co_return {};
  auto saved = co_await ReadAwaitedSessions(context_.catalog);
  if (!saved) co_return DiscardValue(saved);
  const PinSessionTable session_table = context_.session_table.current();
  const uint64_t round_id = session_table.header.round_id;
  const bool is_overdue = rounds_.AreReportsOverdue(round_id);
  bool is_complete = true;
  std::vector<CatalogEntry> puts;
  for (wire::SessionT session : session_table.sessions | std::views::values) {
    if (!session_table.IsAwaited(session)) continue;
    const auto copy = saved->extract(session.id);
    if (copy && copy.mapped().unknown_before_round_id == round_id) continue;
    is_complete = is_overdue;
    session.unknown_before_round_id = round_id;
    session.groups.clear();
    if (is_overdue) puts.push_back({GetAwaitedSessionKey(session.id), SerializeToString(session)});
  }
  std::vector<KeyRange> deletes;
  for (const auto& [id, session] : *saved) {
    if (session.unknown_before_round_id <= round_id)
      deletes.push_back({.begin = GetAwaitedSessionKey(id)});
  }
  std::vector<CatalogTransaction> transactions;
  for (const auto chunk : puts | std::views::chunk(kMaxKeysPerTransaction))
    transactions.push_back({.puts = std::ranges::to<std::vector>(chunk)});
  for (const auto chunk : deletes | std::views::chunk(kMaxKeysPerTransaction))
    transactions.push_back({.deletes = std::ranges::to<std::vector>(chunk)});
  for (CatalogTransaction& transaction : transactions) {
    const Result<CatalogReply> reply = co_await context_.catalog.Execute(std::move(transaction));
    if (!reply) co_return DiscardValue(reply);
  }
  if (is_complete) saved_session_table_number_ = session_table.number;
  co_return {};
}

Task<Status> AddMissingSessions(Catalog& catalog, PinSessionTableStore& store) {
  auto awaited = co_await ReadAwaitedSessions(catalog);
  if (!awaited) co_return DiscardValue(awaited);
  std::erase_if(*awaited, [&](const auto& entry) {
    return entry.second.unknown_before_round_id <= store.current().header.round_id;
  });
  std::map<std::string, wire::SessionT> missing = *awaited;
  const auto check_group = [&](const wire::PinGroupT& group) {
    const wire::SessionT* session = store.current().FindSession(GetSessionId(group.id));
    if (session == nullptr || (session->state == wire::SessionState::Inactive &&
                               !ContainsGroup(session->groups, group))) {
      missing.try_emplace(std::string(GetSessionId(group.id)), DescribeSession(group));
    }
  };
  Status status = co_await ScanPinGroups(catalog, {}, check_group);
  if (!status || missing.empty()) co_return status;
  co_return co_await store.Update([&](PinSessionTable& session_table) {
    bool is_changed = false;
    for (const auto& [id, session] : missing) {
      const auto [entry, is_new] = session_table.sessions.try_emplace(id, session);
      if (!is_new && entry->second.state != wire::SessionState::Inactive) continue;
      if (is_new) entry->second.reported_round_id = session_table.header.round_id;
      if (awaited->contains(id)) entry->second.reported_round_id = 0;
      session_table.SetSessionState(entry->second, wire::SessionState::Suspended);
      is_changed = true;
    }
    return is_changed;
  });
}

SessionDeactivator::Selection SessionDeactivator::SelectIdleSessions(bool is_stopping) {
  const TimePoint now = context_.runtime.clock().Now();
  auto previous_times = std::exchange(activation_times_, {});
  Selection idle;
  for (const auto& [id, session] : context_.session_table.current().sessions) {
    if (session.state != wire::SessionState::Active) continue;
    const std::pair key(id, session.change_number);
    const TimePoint activation_time = previous_times.try_emplace(key, now).first->second;
    activation_times_[key] = activation_time;
    const std::optional<TimePoint> use_time = sessions_.GetLastUseTime(id);
    if (!session.is_direct && !membership_.HasLostSession(session.host, id)) continue;
    Duration timeout =
        session.is_direct ? kUnobservedIdleTimeout : 2 * context_.config.absence_timeout;
    if (session.is_direct && use_time) timeout = is_stopping ? 0s : kDirectIdleTimeout;
    const TimePoint start = std::max(activation_time, use_time.value_or(activation_time));
    if (now - start >= timeout) idle[id] = session.change_number;
  }
  return idle;
}

Task<Result<std::vector<wire::SessionT>>> SessionDeactivator::SelectSessionsToScan() {
  const uint64_t round_id = context_.session_table.current().header.round_id;
  std::vector<wire::SessionT> sessions;
  std::vector<KeyRange> keys;
  for (const wire::SessionT& session :
       context_.session_table.current().sessions | std::views::values) {
    if (session.state == wire::SessionState::Active || session.unknown_before_round_id != 0)
      continue;
    sessions.push_back(session);
    for (const wire::PinGroupT& group : session.groups)
      keys.push_back({.begin = GetPinGroupKey(group.dataset, group.id)});
  }
  std::set<std::string> existing_keys;
  for (const auto chunk : keys | std::views::chunk(kMaxKeysPerTransaction)) {
    const auto reply =
        co_await context_.catalog.Execute({.reads = std::ranges::to<std::vector>(chunk)});
    if (!reply) co_return std::unexpected(reply.error());
    for (const CatalogEntry& entry : reply->reads | std::views::join)
      existing_keys.insert(entry.key);
  }
  // A missing group was released if the session has reported, and may be lost otherwise.
  std::erase_if(sessions, [&](const wire::SessionT& session) {
    const bool has_all = std::ranges::all_of(session.groups, [&](const wire::PinGroupT& group) {
      return existing_keys.contains(GetPinGroupKey(group.dataset, group.id));
    });
    return session.state == wire::SessionState::Inactive &&
           has_all == (session.reported_round_id == round_id);
  });
  co_return sessions;
}

Task<Status> SessionDeactivator::DeactivateSessions(std::vector<wire::SessionT> sessions,
                                                    uint64_t round_id) {
  std::set<bool> suspended_kinds;
  for (const wire::SessionT& session : sessions) {
    if (session.state == wire::SessionState::Suspended) suspended_kinds.insert(session.is_direct);
  }
  for (const bool is_direct : suspended_kinds) {
    if (Status status = co_await context_.catalog.RaiseFence(is_direct); !status) co_return status;
  }
  std::multimap<std::string, size_t> indexes_by_host;
  for (size_t index = 0; index < sessions.size(); ++index)
    indexes_by_host.emplace(sessions[index].host, index);
  std::vector<std::vector<wire::PinGroupT>> groups(sessions.size());
  const auto assign_group = [&](const wire::PinGroupT& group) {
    const auto [begin, end] = indexes_by_host.equal_range(group.host);
    for (const size_t index : std::ranges::subrange(begin, end) | std::views::values) {
      if (IsGroupOfSession(context_.session_table.current(), group, sessions[index]))
        groups[index].push_back(
            {.dataset = group.dataset, .id = group.id, .version = group.version});
    }
  };
  if (Status status = co_await ScanPinGroups(context_.catalog, {}, assign_group); !status)
    co_return status;
  const Result<uint64_t> current_round_id = co_await rounds_.CheckRound();
  if (current_round_id != round_id) co_return DiscardValue(current_round_id);

  co_return co_await context_.session_table.Update([&](PinSessionTable& session_table) {
    bool is_changed = false;
    for (const auto& [scanned, scanned_groups] : std::views::zip(sessions, groups)) {
      wire::SessionT* session =
          FindUnchangedSession(session_table, scanned.id, scanned.change_number);
      if (session != nullptr && session_table.header.round_id == round_id)
        is_changed |= DeactivateSession(session_table, *session, scanned_groups);
    }
    return is_changed;
  });
}

}  // namespace tidepool
