#pragma once

#include "reader/store.h"
#include "tidepool/client.h"

namespace tidepool::bench {

// A state's label is the name of its save. `dataset` must outlive the result.
Result<std::unique_ptr<SnapshotClient>> JoinTidepoolSnapshotJob(const Client& client,
                                                                const Dataset& dataset,
                                                                const JobSpec& job, uint64_t rank);

}  // namespace tidepool::bench
