#pragma once

#include "reader/host_context.h"

// Collective operations: every host of the job calls them with the same arguments, and they return
// once the version is visible. They throw on an error that is not retryable.

namespace tidepool::bench {

// Writes the objects that change in `label`'s generation, assigned round-robin. Rank 0 commits.
void PublishVersion(const HostContext& host, const Dataset& dataset, const VersionLabel& label);

// Publishes the next generation as the checkpoint of `step`, and deletes expired versions.
void PublishCheckpoint(const HostContext& host, const PublishSpec& spec, uint64_t step);

}  // namespace tidepool::bench
