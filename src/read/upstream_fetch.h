#pragma once

#include <list>
#include <optional>

#include "base/task_group.h"
#include "read/fetch_route.h"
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
  UpstreamFetch(UpstreamFetch&&) = delete;
  ~UpstreamFetch() { context_.fetch_backlog -= backlog_bytes_; }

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
    LatencyClass latency_class = LatencyClass::kPeer;
    std::optional<NodeRequest> request;  // Set while the attempt runs.
    bool is_stalled = false;
  };

  [[nodiscard]] BlockMask GetMissingBlocks() const;
  [[nodiscard]] bool HasNodeAttempt() const;
  [[nodiscard]] bool is_reading_source() const { return !source_attempt_.empty(); }
  void StartNextAttempt();
  void StartNodeAttempt(Hop hop);
  void StartSourceAttempt();
  void Finish(Status status);

  Task<> ReadFlash();
  Task<> ReadSource();
  void SendRequest(Attempt& attempt);
  Task<> RunNodeAttempt(Attempt& attempt);
  Task<Status> ReceiveReplies(Attempt& attempt, NodeRequest& request);
  void HandleProgress(const wire::FetchReplyT& reply);

  void SampleProgress();
  Task<> MonitorProgress();
  // Each starts another attempt if one is due, and returns when to check again.
  TimePoint CheckCacheAttempts(TimePoint now);
  TimePoint CheckSourceAttempt(TimePoint now);
  [[nodiscard]] TimePoint GetStallStartTime() const;
  void RecordStall(Attempt& attempt, TimePoint stall_start, bool is_failover);

  ReadContext& context_;
  TransferPtr transfer_;
  BlockMask blocks_;
  int max_level_;
  Urgency urgency_;
  Event demanded_;

  FetchRoute route_;
  std::list<Attempt> attempts_;  // On nodes, in the order of their start.

  // Both move forward by the time in which this process does not run.
  TimePoint start_time_;
  TimePoint observation_time_;  // No stall or lack of progress counts from an earlier time.
  TimePoint progress_time_ = kNever;
  Duration progress_timeout_{};  // The longest of the hops tried.
  TimePoint source_silence_start_ = kNoDeadline;
  TimePoint queue_start_time_;  // Of the latest attempt or Waiting status.
  // A hedge that overtakes a long queue by this time has found spare capacity, and costs no budget.
  TimePoint refund_deadline_;
  uint64_t hedged_bytes_ = 0;
  uint64_t backlog_bytes_ = 0;  // Its part of ReadContext::fetch_backlog.
  uint64_t max_download_backlog_ = 0;
  bool is_bulk_ = false;
  bool has_timed_out_ = false;  // The source attempt runs only for lack of progress.
  bool is_finished_ = false;
  Status status_;
  Signal attempts_changed_;
  TaskGroup source_attempt_;
  TaskGroup tasks_;
};

}  // namespace tidepool
