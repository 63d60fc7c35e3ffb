#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/sliding_quantile.h"
#include "snapshot/node/replica_placement.h"
#include "snapshot/part/part_format.h"

namespace tidepool {

// Has other nodes fetch copies of the pieces that this node holds. Not thread-safe.
class Replicator {
 public:
  struct Request {
    std::string dataset;
    // Its `holders` are those of `piece`. This node must be among them.
    wire::PartLocationT location;
    uint32_t piece = 0;
    size_t rotation = 0;  // See ReplicaPlacement::RankCandidates.
    std::vector<uint64_t> checksums;
    bool is_durable = false;
    bool is_repair = false;
  };

  Replicator(Clock& clock, RpcClient& rpc, std::string own_name)
      : clock_(clock), rpc_(rpc), own_name_(std::move(own_name)) {}

  void SetMembers(MemberListPtr members);
  std::shared_ptr<const ReplicaPlacement> GetPlacement();

  // Returns the name of the node that now has a verified copy too. Beside a node that is silent or
  // much slower than others have been, it asks the next one, and the first copy counts. The
  // nodes that lack memory are asked again after all others, and may then use their staging
  // reserve.
  Task<Result<std::string>> AddCopy(const Request& request);

 private:
  // Removes and returns the best of `candidates`.
  const Member& TakeCandidate(std::vector<const Member*>& candidates);
  // `on_late` is called while the transfer needs a hedge.
  Task<Status> StorePiece(const Member& member, const Request& request,
                          bool may_use_staging_reserve, std::function<void()> on_late,
                          std::function<Duration()> get_silence_timeout);

  Clock& clock_;
  RpcClient& rpc_;
  std::string own_name_;
  MemberListPtr members_ = std::make_shared<MemberList>();
  std::shared_ptr<const ReplicaPlacement> placement_;  // Null until it is needed.
  std::map<std::string, TimePoint> suspicion_end_times_;
  SlidingQuantile<double, 32, 50> seconds_per_byte_;  // Of the transfers of data pieces.
};

}  // namespace tidepool
