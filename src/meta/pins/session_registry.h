#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "meta/pins/pin_reregistration.h"

namespace tidepool {

// Returns the session that creates `group`, which has a holder.
wire::SessionT DescribeSession(const wire::PinGroupT& group);

// Keeps the sessions that take pins active in the pin session table, and records their reports. An
// active session needs no request to the source. Not thread-safe.
class SessionRegistry {
 public:
  SessionRegistry(ServiceContext& context, PinReregistration& rounds);

  // Runs `create_pins`, which is idempotent, until `session` was active before and after it.
  Task<Status> RunWhileActive(wire::SessionT session, std::function<Task<Status>()> create_pins);
  // Takes the activation off the path of a node's first open.
  void ActivateInBackground(wire::SessionT session);

  // Records that the catalog holds every pin of the session `id`, if `round_id` is still current.
  Task<Status> RecordReport(std::string id, uint64_t round_id);
  // Stops awaiting the sessions `ids`, on proof or on an operator's word that they hold no pin
  // which the catalog lacks.
  Task<Status> DismissSessions(std::vector<std::string> ids, uint64_t round_id);

  // Reads the pin session table, and answers a recovery that asks whether this cluster is running.
  Task<Status> PollPinSessionTable();

  // Returns when this node last served the active session `id`, if it did.
  [[nodiscard]] std::optional<TimePoint> GetLastUseTime(const std::string& id) const;

 private:
  [[nodiscard]] const wire::SessionT* FindActiveSession(std::string_view id) const;
  // Returns the session's `change_number`.
  Task<Result<uint64_t>> ActivateSession(const wire::SessionT& session);
  // Reads the pin session table if a catalog reply has shown that the session `id` may have been
  // suspended.
  Task<Status> FollowFence(const std::string& id);
  // Reads the pin session table, which then has every suspension that the known fences announce.
  Task<Status> ReadPinSessionTable();

  ServiceContext& context_;
  PinReregistration& rounds_;
  Clock& clock_ = context_.runtime.clock();
  FencePositions followed_fences_;
  TimePoint last_poll_time_ = clock_.Now();
  std::map<std::string, TimePoint> last_use_times_;
  std::set<std::string> activating_ids_;
  Batcher<std::monostate, void> fence_reads_;
  Batcher<std::monostate, void> polls_;
  TaskGroup tasks_;
};

}  // namespace tidepool
