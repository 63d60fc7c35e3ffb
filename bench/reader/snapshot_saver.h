#pragma once

#include <atomic>
#include <cstddef>
#include <map>
#include <thread>
#include <vector>

#include "reader/checkpoint_saver.h"
#include "reader/worker_pool.h"

namespace tidepool::bench {

// Saves one host's part of a job's state to a system that has snapshots. The step waits while the
// whole part is copied into the system's memory. A state's generation is its step, so no two saves
// have the same content. Not thread-safe.
class SnapshotSaver final : public StateSaver {
 public:
  // Generates the state of the first save after `first_step` in the background.
  SnapshotSaver(const HostContext& host, const PublishSpec& spec, SnapshotClient& client,
                uint64_t first_step);
  ~SnapshotSaver() override { is_stopping_ = true; }

  void SaveIfDue(uint64_t step) override;

 private:
  // Records the time at which this host learns that the save of `step` is a complete snapshot.
  void RecordSnapshot(uint64_t step, Duration start_time);
  void GenerateNextState(uint64_t previous_step);

  const HostContext& host_;
  const PublishSpec spec_;
  const Dataset& dataset_;
  SnapshotClient& client_;
  std::vector<uint64_t> object_indexes_;
  std::map<uint64_t, std::vector<std::byte>> live_state_;  // By object index.
  uint64_t next_step_ = 0;                                 // Of `live_state_`.
  std::jthread generator_;  // Stands for the computation, which changes `live_state_`.
  std::atomic<bool> is_stopping_ = false;
  WorkerPool snapshot_waiter_{1};
  std::jthread version_waiter_;
};

}  // namespace tidepool::bench
