#pragma once

#include <cstdint>
#include <memory>

#include "reader/barrier.h"
#include "reader/job_spec.h"
#include "reader/read_issuer.h"
#include "reader/recorder.h"
#include "reader/retry.h"
#include "reader/store.h"

namespace tidepool::bench {

// What the parts of a job share on one host.
struct HostContext {
  const JobSpec& job;
  uint64_t rank;
  RunClock clock;
  Store& store;
  Recorder& recorder;
  ReadIssuer& issuer;
  const Barrier& step_barrier;
  const Barrier& publish_barrier;

  // Records that this host's share of a phase ends now. timeline/phases.py lists the names.
  void RecordPhase(const std::string& name, Duration start_time, uint64_t step = 0) const {
    recorder.RecordEvent(name + "_ended", {{"step", step},
                                           {"start_s", ToSeconds(start_time)},
                                           {"end_s", ToSeconds(clock.GetTime())}});
  }

  // Pins the latest version of a dataset and records the latency.
  [[nodiscard]] std::unique_ptr<PinnedVersion> PinDataset(size_t dataset_index) const {
    const Dataset& dataset = job.datasets[dataset_index];
    const Duration start_time = clock.GetTime();
    auto version =
        RetryRefusals("pin " + dataset.name, [&] { return store.PinLatestVersion(dataset); });
    recorder.RecordDuration("pin_latency", clock.GetTime() - start_time);
    return version;
  }

  [[nodiscard]] VersionLabel GetLatestLabel(size_t dataset_index) const {
    const Dataset& dataset = job.datasets[dataset_index];
    return RetryRefusals("poll " + dataset.name, [&] { return store.GetLatestLabel(dataset); });
  }
};

}  // namespace tidepool::bench
