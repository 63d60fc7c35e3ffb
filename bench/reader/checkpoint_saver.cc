#include "reader/checkpoint_saver.h"

#include <algorithm>
#include <utility>

#include "reader/content.h"
#include "reader/publisher.h"

namespace tidepool::bench {

CheckpointSaver::CheckpointSaver(const HostContext& host, const PublishSpec& spec)
    : host_(host), spec_(spec), dataset_(host.job.datasets[spec.dataset_index]), generator_([this] {
        host_.recorder.RunAsHarnessWork([this] {
          for (uint64_t object = 0; object < dataset_.object_sizes.size(); ++object) {
            if (GetWriterRank(host_.job, object) != host_.rank) continue;
            live_state_.buffers[object].resize(dataset_.object_sizes[object]);
          }
          staged_state_.buffers = live_state_.buffers;
        });
        GenerateState(AgreeOnNextGeneration(), live_state_);
      }) {}

void CheckpointSaver::SaveIfDue(uint64_t step) {
  if (step % spec_.every_steps != 0) return;
  generator_.join();
  const Duration start_time = host_.clock.GetTime();
  if (publisher_.joinable()) publisher_.join();
  host_.recorder.RunAsHarnessWork([this] {
    for (const uint64_t object : live_state_.object_indexes) {
      std::ranges::copy(live_state_.buffers.at(object), staged_state_.buffers.at(object).begin());
    }
  });
  staged_state_.generation = live_state_.generation;
  host_.recorder.RecordDuration("save_blocked", host_.clock.GetTime() - start_time);
  host_.RecordPhase("save", start_time, step);

  publisher_ = std::jthread(&CheckpointSaver::PublishStagedState, this, step);
  generator_ = std::jthread([this] { GenerateState(live_state_.generation + 1, live_state_); });
}

uint64_t CheckpointSaver::AgreeOnNextGeneration() const {
  const uint64_t latest =
      host_.rank == 0 ? host_.GetLatestLabel(spec_.dataset_index).generation : 0;
  return host_.publish_barrier.ReduceMaximum(static_cast<int64_t>(latest)) + 1;
}

void CheckpointSaver::GenerateState(uint64_t generation, State& state) const {
  host_.recorder.RunAsHarnessWork([&] {
    const std::vector<uint64_t> generations = dataset_.GetObjectGenerations(generation);
    state.generation = generation;
    state.object_indexes.clear();
    for (auto& [object, buffer] : state.buffers) {
      if (generations[object] != generation) continue;
      state.object_indexes.push_back(object);
      GenerateContent(dataset_.GetContentSeed(object, generation), 0, buffer);
    }
  });
}

void CheckpointSaver::PublishStagedState(uint64_t step) {
  const Duration start_time = host_.clock.GetTime();
  const auto read_content = [this](uint64_t object, uint64_t offset, std::span<std::byte> output) {
    const std::span source = staged_state_.buffers.at(object);
    std::ranges::copy(source.subspan(offset, output.size()), output.begin());
  };
  uint64_t generation = AgreeOnNextGeneration();
  while (true) {
    // Another job may have published to the dataset.
    if (generation != staged_state_.generation) GenerateState(generation, staged_state_);
    const Status status = PublishVersion(
        host_, dataset_, {.generation = generation, .job_index = host_.job.job_index, .step = step},
        read_content);
    if (status) break;
    // The last commit of a killed job can take effect after its successor's draft has begun.
    const uint64_t previous_generation = std::exchange(generation, AgreeOnNextGeneration());
    if (generation == previous_generation) GetValueOrThrow("publish " + dataset_.name, status);
  }
  if (host_.rank == 0) FinishPublish(host_, spec_, generation, start_time);
}

}  // namespace tidepool::bench
