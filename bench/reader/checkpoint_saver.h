#pragma once

#include <cstddef>
#include <map>
#include <thread>
#include <vector>

#include "reader/host_context.h"

namespace tidepool::bench {

// Every host of the job makes the same calls. The destructor waits for the last version.
class StateSaver {
 public:
  virtual ~StateSaver() = default;

  // Precedes `step`, or follows the last step if that is the job's `step_count`.
  virtual void SaveIfDue(uint64_t step) = 0;
};

// Saves one host's part of a job's state as a training process does: the step waits while the state
// is copied into reused buffers, and a background thread publishes the copy. Not thread-safe.
class CheckpointSaver final : public StateSaver {
 public:
  // Generates the state of the first save in the background.
  CheckpointSaver(const HostContext& host, const PublishSpec& spec);

  // Waits for the previous publish, copies the state and starts to publish it as that of `step`.
  void SaveIfDue(uint64_t step) override;

 private:
  // The content of the objects that this host writes in one generation.
  struct State {
    uint64_t generation = 0;
    std::vector<uint64_t> object_indexes;
    std::map<uint64_t, std::vector<std::byte>> buffers;  // By object index. Reused.
  };

  // Collective. Returns the generation after the latest visible one.
  [[nodiscard]] uint64_t AgreeOnNextGeneration() const;
  void GenerateState(uint64_t generation, State& state) const;
  void PublishStagedState(uint64_t step);

  const HostContext& host_;
  const PublishSpec spec_;
  const Dataset& dataset_;
  State live_state_;
  State staged_state_;
  std::jthread generator_;  // Stands for the computation, which changes `live_state_`.
  std::jthread publisher_;
};

}  // namespace tidepool::bench
