#include "reader/step_loop.h"

#include <algorithm>

#include "reader/publisher.h"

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

void StepLoop::RunSteps() {
  Nanoseconds start_time = host_.clock.GetTime();
  for (uint64_t step = first_step_; step < host_.job.step_count; ++step) {
    start_time = RunStep(step, start_time);
  }
  StartCheckpointIfDue(host_.job.step_count);
  if (checkpoint_.joinable()) checkpoint_.join();
}

Nanoseconds StepLoop::RunStep(uint64_t step, Nanoseconds start_time) {
  if (host_.rank == 0) {
    host_.recorder.RecordEvent("step_started", {{"step", step}});
    host_.recorder.PrintMeasurements();  // Faults are triggered by this event.
  }
  StartCheckpointIfDue(step);

  // A data loader submits the reads of later steps while the accelerator computes, so their
  // submission does not delay a batch that is already complete.
  const bool was_prefetched =
      !batches_.empty() && batches_.front().is_issued && batches_.front().group.IsEmpty();
  Nanoseconds ready_time = host_.clock.GetTime();
  IssueAndAnnounceBatches(step, start_time);
  if (!was_prefetched) {
    batches_.front().group.WaitUntilAtMost(0);
    ready_time = host_.clock.GetTime();
  }
  batches_.pop_front();
  if (step == first_step_) {
    host_.recorder.RecordEvent("loaded", {{"time_s", ConvertToSeconds(ready_time)}});
  }

  const Nanoseconds release_time =
      host_.job.has_barrier ? Nanoseconds(host_.step_barrier.ReduceMaximum(ready_time.count()))
                            : ready_time;
  host_.clock.SleepUntil(release_time + compute_time_);
  if (step != first_step_) host_.recorder.RecordDuration("host_stall", ready_time - start_time);
  host_.recorder.RecordEvent("step_ended", {{"step", step},
                                            {"start_s", ConvertToSeconds(start_time)},
                                            {"ready_s", ConvertToSeconds(ready_time)},
                                            {"release_s", ConvertToSeconds(release_time)},
                                            {"end_s", ConvertToSeconds(host_.clock.GetTime())}});
  return release_time + compute_time_;
}

void StepLoop::IssueAndAnnounceBatches(uint64_t step, Nanoseconds start_time) {
  const JobSpec& job = host_.job;
  const uint64_t batch_count =
      std::min(std::max(job.prefetch_steps, job.announce_steps) + 1, job.step_count - step);
  while (batches_.size() < batch_count)
    batches_.emplace_back().reads = schedule_.GenerateNextStep();

  for (uint64_t distance = 0; distance < batch_count; ++distance) {
    Batch& batch = batches_[distance];
    if (distance <= job.prefetch_steps) {
      if (std::exchange(batch.is_issued, true)) continue;
      for (const ScheduledRead& read : batch.reads) {
        host_.issuer.StartRead(*versions_[read.stream_index], read.range, start_time, batch.group);
      }
    } else if (!std::exchange(batch.is_announced, true)) {
      const Nanoseconds delay = compute_time_ * static_cast<int64_t>(distance - job.prefetch_steps);
      for (const ScheduledRead& read : batch.reads) {
        versions_[read.stream_index]->AnnounceRead(read.range, delay);
      }
    }
  }
}

void StepLoop::StartCheckpointIfDue(uint64_t step) {
  const std::optional<PublishSpec>& spec = host_.job.publish;
  if (!spec || step == first_step_ || step % spec->every_steps != 0) return;
  if (checkpoint_.joinable()) checkpoint_.join();
  checkpoint_ = std::jthread(PublishCheckpoint, std::cref(host_), *spec, step);
}

}  // namespace tidepool::bench
