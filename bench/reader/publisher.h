#pragma once

#include "reader/host_context.h"

namespace tidepool::bench {

// Fills `output` with the bytes at `offset` of an object.
using ContentReader =
    std::function<void(uint64_t object_index, uint64_t offset, std::span<std::byte> output)>;

// Objects are assigned to the ranks round-robin.
inline uint64_t GetWriterRank(const JobSpec& job, uint64_t object_index) {
  return object_index % job.host_count;
}

// Writes the objects that change in `label`'s generation, and commits them on rank 0. Every host of
// the job calls it with the same `dataset` and `label`, and it returns once the version is visible.
// Every host gets the error of a commit that conflicts. It throws on any other that is not
// retryable.
Status PublishVersion(const HostContext& host, const Dataset& dataset, const VersionLabel& label,
                      const ContentReader& read_content);

// Runs on rank 0 once a version is visible: records the publish, and applies the retention.
void FinishPublish(const HostContext& host, const PublishSpec& spec, uint64_t generation,
                   Duration start_time);

}  // namespace tidepool::bench
