#pragma once

#include <string>
#include <variant>
#include <vector>

#include "meta/epoch/service_context.h"

namespace tidepool {

// Divides time into pin rounds. etcd can lose an acknowledged write only through a new process or
// a new leader, so each of those, and each epoch, starts a round. That is one write to the pin
// session table, after which every session is awaited until it has registered its pins again. Not
// thread-safe.
class PinReregistration {
 public:
  explicit PinReregistration(ServiceContext& context);

  // Starts a round if one is needed, and returns the id of the current round. etcd lost no write
  // between the start of that round and this call.
  Task<Result<uint64_t>> CheckRound();
  // Runs CheckRound() unless it has succeeded in etcd's latest known generation.
  Task<Status> CheckNewGeneration();
  // Waits until no session is awaited, but only for the time that running hosts need to report.
  Task<Status> WaitForReports();
  // Returns whether the round `round_id` has lasted for that time.
  [[nodiscard]] bool AreReportsOverdue(uint64_t round_id) const;
  // Returns whether the round of `session_table` shares no etcd process with this node's last
  // check, as when a copy of the catalog uses the same source. This catalog's pins prove nothing to
  // that one.
  [[nodiscard]] bool IsForeignRound(const PinSessionTable& session_table) const;

 private:
  Task<Status> UpdateRound();

  ServiceContext& context_;
  uint64_t checked_round_id_ = 0;
  TimePoint round_start_time_;  // When this node first saw `checked_round_id_`.
  Generation checked_generation_ = 0;
  std::vector<std::string> checked_process_ids_;  // A majority of etcd, or empty before a check.
  Batcher<std::monostate, void> checks_;
};

}  // namespace tidepool
