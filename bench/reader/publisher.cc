#include "reader/publisher.h"

#include <set>

#include "reader/content.h"

namespace tidepool::bench {
namespace {

Status WriteObjects(const HostContext& host, const Dataset& dataset, uint64_t generation,
                    const std::vector<uint64_t>& objects, VersionWriter& writer) {
  for (const uint64_t object : objects) {
    const uint64_t seed = dataset.GetContentSeed(object, generation);
    Status status = writer.WriteObject(object, [&](uint64_t offset, std::span<std::byte> output) {
      host.recorder.RunAsHarnessWork([&] { GenerateContent(seed, offset, output); });
    });
    if (!status) return status;
  }
  return writer.FinishWrites();
}

}  // namespace

void PublishVersion(const HostContext& host, const Dataset& dataset, const VersionLabel& label) {
  const std::string operation = "publish " + dataset.name;
  const std::vector<uint64_t> generations = dataset.GetObjectGenerations(label.generation);
  std::set<uint64_t> writer_ranks = {0};
  std::vector<uint64_t> own_objects;
  for (uint64_t object = 0; object < generations.size(); ++object) {
    if (generations[object] != label.generation) continue;
    const uint64_t rank = object % host.job.host_count;
    writer_ranks.insert(rank);
    if (rank == host.rank) own_objects.push_back(object);
  }

  std::unique_ptr<VersionWriter> writer;
  for (uint64_t attempt_index = 0;; ++attempt_index) {
    Status status;
    if (writer_ranks.contains(host.rank)) {
      const auto attempt =
          std::format("{}-{}", host.job.earlier_incarnations.size(), attempt_index);
      writer = RetryRefusals(
          operation, [&] { return host.store.CreateWriter(dataset, label, attempt, host.rank); });
      status = WriteObjects(host, dataset, label.generation, own_objects, *writer);
      if (!status && !status.error().IsRetryable()) GetValueOrThrow(operation, status);
    }
    const bool was_refused = host.publish_barrier.ReduceMaximum(status ? 0 : 1) != 0;
    if (!was_refused) break;
    std::this_thread::sleep_for(kRefusalRetryDelay);
  }

  if (host.rank == 0) {
    const std::vector ranks(writer_ranks.begin(), writer_ranks.end());
    RetryRefusals(operation, [&] { return writer->CommitVersion(ranks); });
  }
  host.publish_barrier.WaitForAllHosts();
}

void PublishCheckpoint(const HostContext& host, const PublishSpec& spec, uint64_t step) {
  const Dataset& dataset = host.job.datasets[spec.dataset_index];
  const Duration start_time = host.clock.GetTime();
  const uint64_t latest = host.rank == 0 ? host.GetLatestLabel(spec.dataset_index).generation : 0;
  const uint64_t generation = host.publish_barrier.ReduceMaximum(static_cast<int64_t>(latest)) + 1;
  PublishVersion(host, dataset,
                 {.generation = generation, .job_index = host.job.job_index, .step = step});
  if (host.rank != 0) return;

  const Duration end_time = host.clock.GetTime();
  host.recorder.RecordDuration("publish_latency", end_time - start_time);
  host.recorder.RecordEvent("published",
                            {{"generation", generation}, {"time_s", ToSeconds(end_time)}});
  if (spec.retain_count > 0) {
    RetryRefusals("delete versions of " + dataset.name,
                  [&] { return host.store.DeleteOldVersions(dataset, spec.retain_count); });
  }
}

}  // namespace tidepool::bench
