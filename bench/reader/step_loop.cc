#include "reader/step_loop.h"

#include <sched.h>

#include <algorithm>

#include "reader/snapshot_saver.h"

namespace tidepool::bench {

StepLoop::StepLoop(const HostContext& host, uint64_t first_step)
    : host_(host),
      first_step_(first_step),
      compute_time_(FromMilliseconds(host.job.compute_ms)),
      schedule_(host.job, host.rank, first_step) {
  for (const StreamSpec& stream : host.job.streams) {
    versions_.push_back(host.PinDataset(stream.dataset_index));
  }
}

StepLoop::~StepLoop() {
  for (Batch& batch : batches_) batch.group.WaitUntilAtMost(0);
}

void StepLoop::IssueFirstBatches() {
  const JobSpec& job = host_.job;
  while (batches_.size() < job.prefetch_steps && first_step_ + batches_.size() < job.step_count) {
    Batch& batch = batches_.emplace_back();
    batch.reads = schedule_.GenerateNextStep();
    IssueBatch(batch, host_.clock.GetTime());
  }
}

void StepLoop::RunSteps(SnapshotClient* snapshots) {
  snapshots_ = snapshots;
  // This thread only sleeps and takes timestamps. Real-time priority, if it is permitted, keeps the
  // other hosts of the machine from delaying it. The threads that it creates do not inherit it.
  const sched_param parameters{.sched_priority = 1};
  sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &parameters);

  Duration start_time = host_.clock.GetTime();
  for (uint64_t step = first_step_; step < host_.job.step_count; ++step) {
    start_time = RunStep(step, start_time);
  }
  if (saver_) saver_->SaveIfDue(host_.job.step_count);
  saver_.reset();
}

Duration StepLoop::RunStep(uint64_t step, Duration start_time) {
  if (host_.rank == 0) {
    host_.recorder.RecordEvent("step_started", {{"step", step}});
    host_.recorder.PrintMeasurements();  // Faults are triggered by this event.
  }
  if (saver_) saver_->SaveIfDue(step);

  IssueAndAnnounceBatches(step, start_time);
  batches_.front().group.WaitUntilAtMost(0);
  const Duration ready_time = host_.clock.GetTime();
  batches_.pop_front();
  if (step == first_step_) {
    host_.recorder.RecordEvent("loaded", {{"time_s", ToSeconds(ready_time)}});
    host_.RecordPhase("first_step", start_time);
    host_.recorder.PrintMeasurements();  // A fault may kill the job before the next periodic print.
    if (const auto& spec = host_.job.publish; spec && snapshots_ != nullptr) {
      saver_ = std::make_unique<SnapshotSaver>(host_, *spec, *snapshots_, step);
    } else if (spec) {
      saver_ = std::make_unique<CheckpointSaver>(host_, *spec);
    }
  }

  const Duration release_time = host_.job.has_barrier
                                    ? Duration(host_.step_barrier.ReduceMaximum(ready_time.count()))
                                    : ready_time;
  host_.clock.SleepUntil(release_time + compute_time_);
  if (step != first_step_) host_.recorder.RecordDuration("host_stall", ready_time - start_time);
  host_.recorder.RecordEvent("step_ended", {{"step", step},
                                            {"start_s", ToSeconds(start_time)},
                                            {"ready_s", ToSeconds(ready_time)},
                                            {"release_s", ToSeconds(release_time)},
                                            {"end_s", ToSeconds(host_.clock.GetTime())}});
  return release_time + compute_time_;
}

void StepLoop::IssueAndAnnounceBatches(uint64_t step, Duration start_time) {
  const JobSpec& job = host_.job;
  const uint64_t batch_count =
      std::min(std::max(job.prefetch_steps, job.announce_steps) + 1, job.step_count - step);
  while (batches_.size() < batch_count) {
    batches_.emplace_back().reads = schedule_.GenerateNextStep();
  }

  for (uint64_t distance = 0; distance < batch_count; ++distance) {
    Batch& batch = batches_[distance];
    if (distance <= job.prefetch_steps) {
      if (!batch.is_issued) IssueBatch(batch, start_time);
    } else if (!std::exchange(batch.is_announced, true)) {
      AnnounceBatch(batch, compute_time_ * static_cast<int64_t>(distance - job.prefetch_steps));
    }
  }
}

void StepLoop::IssueBatch(Batch& batch, Duration scheduled_time) {
  batch.is_issued = true;
  batch.group.AddRead();  // Keeps the batch incomplete until all of its reads have started.
  loader_.SubmitTask([this, &batch, scheduled_time] {
    for (const ScheduledRead& read : batch.reads) {
      host_.issuer.StartRead(*versions_[read.stream_index], read.range, scheduled_time,
                             batch.group);
    }
    batch.group.RemoveRead();
  });
}

void StepLoop::AnnounceBatch(const Batch& batch, Duration delay) {
  loader_.SubmitTask([this, reads = batch.reads, delay] {
    for (const ScheduledRead& read : reads) {
      versions_[read.stream_index]->AnnounceRead(read.range, delay);
    }
  });
}

}  // namespace tidepool::bench
