#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "reader/checkpoint_saver.h"
#include "reader/host_context.h"
#include "reader/read_schedule.h"

namespace tidepool::bench {

// The training steps of one host.
//
// A step starts at a time that all hosts agree on. Each host sends the barrier the time at which it
// had the step's batch, and the next step starts `compute_ms` after the latest of those times. The
// barrier's own messages therefore overlap the computation and add no stall unless they outlast it.
class StepLoop {
 public:
  // Pins the latest version of each stream until destruction.
  StepLoop(const HostContext& host, uint64_t first_step);
  // Waits for the reads in flight.
  ~StepLoop();

  [[nodiscard]] uint64_t first_step() const { return first_step_; }

  // Issues the reads that `prefetch_steps` makes due before the first step.
  void IssueFirstBatches();

  // Returns after the last step and the last checkpoint. `snapshots` may be null.
  void RunSteps(SnapshotClient* snapshots);

 private:
  struct Batch {
    std::vector<ScheduledRead> reads;
    bool is_issued = false;
    bool is_announced = false;
    ReadGroup group;
  };

  // Returns the time at which the next step starts.
  Duration RunStep(uint64_t step, Duration start_time);
  void IssueAndAnnounceBatches(uint64_t step, Duration start_time);
  void IssueBatch(Batch& batch, Duration scheduled_time);
  void AnnounceBatch(const Batch& batch, Duration delay);

  const HostContext& host_;
  const uint64_t first_step_;
  const Duration compute_time_;
  ReadSchedule schedule_;
  std::vector<std::unique_ptr<PinnedVersion>> versions_;  // By stream.
  std::deque<Batch> batches_;                             // From the current step on.
  SnapshotClient* snapshots_ = nullptr;
  WorkerPool loader_{1};  // Calls the system, as a data loader does beside the computation.
  std::unique_ptr<StateSaver> saver_;  // From the first step on, if the job publishes.
};

}  // namespace tidepool::bench
