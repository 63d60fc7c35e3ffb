#pragma once

#include <cstdint>

#include "reader/job_spec.h"
#include "reader/store.h"

namespace tidepool::bench {

// Runs the host with `rank` of a job.
//
// It prints the line "ready" once it has its buffers and barrier connections, and then reads two
// integers from standard input: the run's origin on CLOCK_MONOTONIC and the job's start after the
// origin, in nanoseconds. A job that follows a dataset continues until standard input ends.
void RunJob(const JobSpec& job, uint64_t rank, Store& store);

}  // namespace tidepool::bench
