#pragma once

#include <string>
#include <variant>
#include <vector>

#include "meta/service_context.h"

namespace tidepool {

// Returns a round with a new id that trusts the running processes of `etcd`.
Task<Result<PinRoundRecord>> MakePinRound(CatalogClient& etcd, Random& random);

// Protects the process pins that a rollback of etcd may have lost. The source has no record of
// them, so an old disk can be indistinguishable from a current one.
//
// etcd loses an acknowledged write only if a majority of its members restart. The catalog therefore
// lists the etcd processes that are known to have its whole history. When those are no longer a
// majority, a new pin round starts: as after a recovery, hosts register their pins again, and no
// existing version is collected until every known host has reported. Not thread-safe.
class RestartMonitor {
 public:
  explicit RestartMonitor(ServiceContext& context);

  // Starts a round if one is needed, and returns the id of the current round. No pin was lost
  // between the start of that round and this call.
  Task<Result<uint64_t>> CheckProcesses();
  // Runs CheckProcesses() unless it has succeeded in etcd's current generation.
  Task<Status> CheckNewGeneration();
  // Checks until it is cancelled, often enough that a rolling restart of etcd starts no round.
  Task<> FollowProcesses();

  // Returns whether a check in etcd's current generation has found `round_id`.
  [[nodiscard]] bool IsCurrentRound(uint64_t round_id) const {
    return round_id == round_id_ && checked_generation_ >= context_.catalog.verified_generation();
  }
  // The id of the round at the last check, and when this node first saw it.
  [[nodiscard]] uint64_t round_id() const { return round_id_; }
  [[nodiscard]] TimePoint round_start_time() const { return round_start_time_; }
  [[nodiscard]] size_t awaited_host_count() const { return awaited_host_count_; }

 private:
  Task<Status> UpdateRound();
  // Returns whether `stored` is up to date. Otherwise it tries to replace it.
  Task<Result<bool>> ReconcileRound(const CatalogEntry& stored);
  Task<Status> MarkExistingVersions();
  // Has no effect once the round's record has changed from `round_revision`.
  Task<Status> AwaitKnownHosts(Revision round_revision);

  ServiceContext& context_;
  uint64_t round_id_ = 0;
  TimePoint round_start_time_;
  size_t awaited_host_count_ = 0;
  Generation checked_generation_ = 0;
  TimePoint next_check_time_;
  Batcher<std::monostate, void> checks_;
};

}  // namespace tidepool
