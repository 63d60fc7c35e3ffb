#include "reader/publisher.h"

#include <set>

namespace tidepool::bench {
namespace {

Status WriteObjects(const HostContext& host, const std::vector<uint64_t>& objects,
                    const ContentReader& read_content, VersionWriter& writer) {
  for (const uint64_t object : objects) {
    Status status = writer.WriteObject(object, [&](uint64_t offset, std::span<std::byte> output) {
      host.recorder.RunAsHarnessWork([&] { read_content(object, offset, output); });
    });
    if (!status) return status;
  }
  return writer.FinishWrites();
}

}  // namespace

Status PublishVersion(const HostContext& host, const Dataset& dataset, const VersionLabel& label,
                      const ContentReader& read_content) {
  const std::string operation = "publish " + dataset.name;
  const std::vector<uint64_t> generations = dataset.GetObjectGenerations(label.generation);
  std::set<uint64_t> writer_ranks = {0};
  std::vector<uint64_t> own_objects;
  for (uint64_t object = 0; object < generations.size(); ++object) {
    if (generations[object] != label.generation) continue;
    const uint64_t rank = GetWriterRank(host.job, object);
    writer_ranks.insert(rank);
    if (rank == host.rank) own_objects.push_back(object);
  }

  const Duration start_time = host.clock.GetTime();
  std::unique_ptr<VersionWriter> writer;
  for (uint64_t attempt_index = 0;; ++attempt_index) {
    Status status;
    if (writer_ranks.contains(host.rank)) {
      const auto attempt =
          std::format("{}-{}", host.job.earlier_incarnations.size(), attempt_index);
      writer = RetryRefusals(
          operation, [&] { return host.store.CreateWriter(dataset, label, attempt, host.rank); });
      status = WriteObjects(host, own_objects, read_content, *writer);
      if (!status && !status.error().IsRetryable()) GetValueOrThrow(operation, status);
      if (status) host.RecordPhase("upload", start_time, label.step);
    }
    const bool was_refused = host.publish_barrier.ReduceMaximum(status ? 0 : 1) != 0;
    if (!was_refused) break;
    std::this_thread::sleep_for(kRefusalRetryDelay);
  }

  Status committed;
  if (host.rank == 0) {
    const std::vector ranks(writer_ranks.begin(), writer_ranks.end());
    RetryRefusals(operation, [&] {
      committed = writer->CommitVersion(ranks);
      return committed || committed.error().code == ErrorCode::kConflict ? Status() : committed;
    });
  }
  if (host.publish_barrier.ReduceMaximum(committed ? 0 : 1) == 0 || !committed) return committed;
  return std::unexpected(Error{ErrorCode::kConflict, "the commit of rank 0 has a conflict"});
}

void FinishPublish(const HostContext& host, const PublishSpec& spec, uint64_t generation,
                   Duration start_time) {
  const Dataset& dataset = host.job.datasets[spec.dataset_index];
  const Duration end_time = host.clock.GetTime();
  host.recorder.RecordDuration("publish_latency", end_time - start_time);
  host.RecordPhase("publish", start_time, generation);
  host.recorder.RecordEvent("published",
                            {{"generation", generation}, {"time_s", ToSeconds(end_time)}});
  if (spec.retain_count > 0) {
    RetryRefusals("delete versions of " + dataset.name,
                  [&] { return host.store.DeleteOldVersions(dataset, spec.retain_count); });
  }
}

}  // namespace tidepool::bench
