#pragma once

#include <list>
#include <optional>

#include "base/task_group.h"
#include "read/fetch/chunk_transfer.h"
#include "read/fetch/node_request.h"
#include "read/routing/fetch_route.h"
#include "read/stall/progress_monitor.h"

namespace tidepool {

// Gets a range of a chunk's blocks into its transfer by trying the hops of a route. The next hop
// starts when the current one fails, declines or stalls. Stalled attempts keep running, and all end
// when the last block arrives.
//
// The subscriptions that wait for a fetch own it together, so it outlives the one that started it.
class UpstreamFetch : public std::enable_shared_from_this<UpstreamFetch> {
 public:
  // Uses only hops below `max_level`, or flash if it holds all of `blocks`.
  UpstreamFetch(const FetchDependencies& dependencies, TransferPtr transfer, BlockRange blocks,
                const SectorRange& needed, int max_level, SchedulingParameters scheduling);
  UpstreamFetch(UpstreamFetch&&) = delete;
  ~UpstreamFetch();

  [[nodiscard]] BlockMask blocks() const { return blocks_; }
  [[nodiscard]] const SectorRange& sectors() const { return sectors_; }
  // Returns the lowest level of the hops that it waits for. A redirect raises it.
  [[nodiscard]] int GetLevel() const;
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // The source's error, which applies to the blocks that have not arrived.
  [[nodiscard]] const Status& status() const { return status_; }

  // Returns when the fetch last had evidence of progress, or kNever.
  TimePoint GetProgressTime();
  // Returns whether the latest attempt has a slow link, or gets errors from the source.
  [[nodiscard]] bool IsDegraded() const;
  void RaiseToDemand(TimePoint deadline);
  // Handles a waiter's kTimeoutNotice, so that this fetch and its upstreams time out first.
  void ShortenTimeout();

 private:
  struct Attempt {
    Hop hop;
    TimePoint start_time;
    bool is_retry = false;  // The node declined or was skipped earlier, and may not decline.
    LatencyClass latency_class = LatencyClass::kPeer;
    std::optional<NodeRequest> request;  // Set while the attempt runs.
    bool is_stalled = false;
    std::optional<FailoverWindow::Failover> failover;  // Past this node, which is degraded.
  };

  [[nodiscard]] BlockMask GetMissingBlocks() const;
  [[nodiscard]] bool IsOnFlash() const { return (blocks_ & ~transfer_->GetFlashBlocks()) == 0; }
  [[nodiscard]] bool HasNodeAttempt() const;
  // A training job is also hot for a moment when a few hosts happen to read the same chunk.
  [[nodiscard]] bool IsRestore() const {
    return route_.uses_tree() || (monitor_.is_bulk() && route_.IsHot());
  }
  [[nodiscard]] bool is_reading_source() const { return !source_attempt_.empty(); }
  void StartNextAttempt();
  // Returns false if the route has no further node that is not suspected.
  bool StartNextNodeAttempt();
  void StartNodeAttempt(Hop hop, bool is_retry = false);
  void StartSourceAttempt();
  void Finish(Status status);
  void RecordHopWait();
  void InformUnreachedOwner(const Hop& hop);

  Task<> ReadFlash();
  Task<> ReadSource();
  Task<Status> ReadSourceBlocks(BlockMask blocks);
  Task<Status> ReadFirstMissingBlock();
  Task<> WaitForDelayedProgress();
  void SkipSilentNodes();
  void SendRequest(Attempt& attempt);
  Task<> RunNodeAttempt(Attempt& attempt);
  Task<Status> ReceiveReplies(Attempt& attempt, NodeRequest& request);
  Task<> RetrySlowNode(Hop hop);
  void HandleReturnedProbes(BlockMask received_blocks);
  void HandleProgress();

  void SampleProgress();
  Task<> MonitorProgress();
  // Each starts another attempt if one is due, and returns when to check again.
  TimePoint CheckCacheAttempts();
  TimePoint CheckDegradedNode(TimePoint now);
  TimePoint CheckSourceAttempt(TimePoint now);
  // Sends kTimeoutNotice to the running attempts if it is due, and returns when to check again.
  TimePoint CheckTimeoutNotice(TimePoint now);

  const FetchDependencies& dependencies_;
  TransferPtr transfer_;
  BlockMask blocks_;
  SectorRange sectors_;
  SchedulingParameters scheduling_;
  Demand demanded_;

  FetchRoute route_;
  std::list<Attempt> attempts_;  // On nodes, in the order of their start.

  ProgressMonitor monitor_;
  TimePoint progress_time_ = kNever;
  const TimePoint* source_silence_start_ = nullptr;
  bool has_timed_out_ = false;  // The source attempt runs only for lack of progress.
  bool is_probing_source_ = false;
  BlockMask probed_blocks_ = 0;
  bool is_reading_flash_ = false;
  bool is_finished_ = false;
  Status status_;
  Signal attempts_changed_;
  TaskGroup source_attempt_;
  TaskGroup tasks_;
};

}  // namespace tidepool
