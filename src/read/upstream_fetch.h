#pragma once

#include <list>
#include <optional>
#include <vector>

#include "base/task_group.h"
#include "read/node_request.h"
#include "read/read_context.h"

namespace tidepool {

// Gets a range of a chunk's blocks into its transfer by trying the hops of a route. The next hop
// starts when the current one fails, declines or stalls. Stalled attempts keep running, and all end
// when the last block arrives.
//
// The subscriptions that wait for a fetch own it together, so it outlives the one that started it.
class UpstreamFetch {
 public:
  // Uses only hops below `max_level`, or flash if it holds all of `blocks`.
  UpstreamFetch(ReadContext& context, TransferPtr transfer, BlockRange blocks, int max_level,
                Urgency urgency);

  [[nodiscard]] BlockMask blocks() const { return blocks_; }
  // Returns the lowest level of the hops that it waits for. A redirect raises it.
  [[nodiscard]] int GetLevel() const;
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // The source's error, which applies to the blocks that have not arrived.
  [[nodiscard]] const Status& status() const { return status_; }

  // Returns when the fetch last had evidence of progress, or kNever.
  TimePoint GetProgressTime();
  void RaiseToDemand();

 private:
  struct Attempt {
    Hop hop;
    TimePoint start_time;
    std::optional<NodeRequest> request;  // Set while an attempt on a node runs.
    bool is_running = true;
    bool is_stalled = false;
  };

  [[nodiscard]] BlockMask GetMissingBlocks() const;
  void PlanRoute();
  void SkipToSource() { route_.erase(route_.begin(), route_.end() - 1); }
  void StartNextAttempt();
  void Finish(Status status);

  Task<> ReadFlash();
  Task<> ReadSource();
  void SendRequest(Attempt& attempt);
  Task<> RunNodeAttempt(Attempt& attempt);
  Task<Status> ReceiveReplies(Attempt& attempt, NodeRequest& request);
  void FollowRedirect(Hop server, const wire::FetchReplyT& reply);
  void HandleNodeError(const Hop& hop, const Error& error);

  Task<> MonitorProgress();
  // Each starts another attempt if one is due, and returns when to check again.
  TimePoint CheckCacheAttempts(TimePoint now);
  TimePoint CheckSourceAttempt(TimePoint now);
  [[nodiscard]] TimePoint GetStallStartTime() const;

  ReadContext& context_;
  TransferPtr transfer_;
  BlockMask blocks_;
  int max_level_;
  Urgency urgency_;
  Event demanded_;

  std::vector<Hop> route_;  // The hops not yet tried.
  bool knows_herd_ = false;
  bool is_reading_source_ = false;
  std::list<Attempt> attempts_;

  TimePoint start_time_;
  TimePoint progress_time_ = kNever;
  bool is_finished_ = false;
  Status status_;
  Signal attempt_started_;
  TaskGroup tasks_;
};

}  // namespace tidepool
