#include "reader/snapshot_saver.h"

#include <algorithm>

#include "reader/content.h"
#include "reader/publisher.h"

namespace tidepool::bench {
namespace {

constexpr std::chrono::milliseconds kStopCheckInterval{50};

}  // namespace

SnapshotSaver::SnapshotSaver(const HostContext& host, const PublishSpec& spec,
                             SnapshotClient& client, uint64_t first_step)
    : host_(host), spec_(spec), dataset_(host.job.datasets[spec.dataset_index]), client_(client) {
  uint64_t size = 0;
  for (uint64_t object = 0; object < dataset_.object_sizes.size(); ++object) {
    if (GetWriterRank(host_.job, object) != host_.rank) continue;
    object_indexes_.push_back(object);
    size += dataset_.object_sizes[object];
  }
  client_.ReserveMemory(size);
  GenerateNextState(first_step);
}

void SnapshotSaver::SaveIfDue(uint64_t step) {
  const bool is_durable = step % spec_.every_steps == 0;
  // Nothing would restore a snapshot of the finished job.
  if (step != next_step_ || (step == host_.job.step_count && !is_durable)) return;
  generator_.join();
  const Duration start_time = host_.clock.GetTime();
  if (is_durable && version_waiter_.joinable()) version_waiter_.join();
  const auto get_object = [this](uint64_t object) { return std::span(live_state_.at(object)); };
  const VersionLabel label{.generation = step, .job_index = host_.job.job_index, .step = step};
  const bool is_saved = GetValueOrThrow(
      "save " + dataset_.name, client_.SaveState(label, is_durable, object_indexes_, get_object));
  const Duration end_time = host_.clock.GetTime();
  if (is_saved) {
    host_.recorder.RecordDuration("save_blocked", end_time - start_time);
    host_.RecordPhase("save", start_time, step);
    snapshot_waiter_.SubmitTask([this, step, start_time] { RecordSnapshot(step, start_time); });
  } else {
    host_.recorder.AddToCounter("skipped_save_count", 1);
  }

  if (is_durable && host_.rank == 0) {
    version_waiter_ = std::jthread([this, step, end_time] {
      GetValueOrThrow("publish " + dataset_.name, client_.WaitForVersion());
      FinishPublish(host_, spec_, step, end_time);
    });
  }
  if (step < host_.job.step_count) GenerateNextState(step);
}

void SnapshotSaver::RecordSnapshot(uint64_t step, Duration start_time) {
  while (!is_stopping_) {
    const Result<uint64_t> newest_step = client_.WaitForSnapshot(kStopCheckInterval);
    if (!newest_step && newest_step.error().code == ErrorCode::kDeadlineExceeded) continue;
    if (newest_step == step) host_.RecordPhase("snapshot", start_time, step);
    return;
  }
}

void SnapshotSaver::GenerateNextState(uint64_t previous_step) {
  const auto get_next_multiple = [&](uint64_t interval) {
    return ((previous_step / interval) + 1) * interval;
  };
  next_step_ =
      std::min(get_next_multiple(spec_.every_steps), get_next_multiple(spec_.snapshot_every_steps));
  generator_ = std::jthread([this, step = next_step_] {
    host_.recorder.RunAsHarnessWork([&] {
      const std::vector<uint64_t> generations = dataset_.GetObjectGenerations(step);
      for (const uint64_t object : object_indexes_) {
        std::vector<std::byte>& buffer = live_state_[object];
        buffer.resize(dataset_.object_sizes[object]);
        GenerateContent(dataset_.GetContentSeed(object, generations[object]), 0, buffer);
      }
    });
  });
}

}  // namespace tidepool::bench
