#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <string>

#include "base/random.h"
#include "io/runtime.h"
#include "source/fair_queue.h"
#include "source/shared_progress.h"
#include "source/source_store.h"

namespace tidepool {

struct RequestPolicy {
  SchedulingParameters scheduling;
  Demand* demanded = nullptr;  // See FairQueue::Acquire.
  // Counts from the first failure. Without it, a request is retried until it is cancelled.
  std::optional<Duration> retry_timeout;
  // Optional, and needs `retry_timeout`, which its progress restarts. Any number of processes may
  // then be retrying, so the backoff grows to a quarter of that timeout.
  SharedProgress* progress = nullptr;
  // Optional. Its progress restarts `retry_timeout` only after a refusal.
  UploadProgressFinder find_upload_progress;
};

// Applies backpressure to the requests for one source endpoint. The concurrency limit decreases
// multiplicatively on retryable errors and increases additively on successes. A request holds its
// slot while it backs off, so the retry rate is bounded by the limit and not by the queue length.
// Likewise, a job that cancels more requests in flight than it completes is made to back off.
//
// The limit applies to each job separately, so the requests of a job that floods the source cannot
// occupy the few slots that its refusals leave. `max_concurrency` bounds all jobs together.
class RequestScheduler {
 public:
  using Attempt = std::function<Task<Status>()>;

  // `name` identifies the endpoint in log lines.
  RequestScheduler(Runtime& runtime, std::string name, size_t max_concurrency,
                   SourceStatistics& statistics);

  // Runs `attempt` until it succeeds, fails with an error that is not retryable, or times out.
  Task<Status> RunWithRetries(RequestPolicy policy, Attempt attempt);
  // Like RunWithRetries, but returns nullopt once the request is no longer early, or is demanded,
  // and has no attempt in flight.
  Task<std::optional<Status>> RunUntilDue(RequestPolicy policy, Attempt attempt);

  // Lowers by one the limit of a job that has a request, which outweighs the increase for a
  // success.
  void RemoveSlot(uint64_t job_id) { RemoveSlot(job_queues_.at(job_id)); }

  [[nodiscard]] const std::string& name() const { return name_; }
  // Returns whether the latest attempt that ended had a retryable error.
  [[nodiscard]] bool is_failing() const { return is_failing_; }
  // Returns whether an attempt has failed with kOverloaded in the last minute.
  [[nodiscard]] bool WasRefusedRecently() const;

 private:
  struct JobQueue {
    JobQueue(Clock& clock, size_t capacity);

    FairQueue queue;
    size_t request_count = 0;
    // Applies if it is below the endpoint's limit.
    double limit = std::numeric_limits<double>::infinity();
    // Cancelled attempts less completed ones, from 0 to the concurrency limit.
    size_t cancellation_count = 0;
    Backoff cancellation_backoff;
    TimePoint resume_time = TimePoint::min();
  };

  [[nodiscard]] size_t GetSlotCount(const JobQueue& job) const {
    return static_cast<size_t>(std::min(concurrency_limit_, job.limit));
  }
  void RemoveSlot(JobQueue& job);
  Task<Status> RunAttempt(JobQueue& job, const Attempt& attempt);
  void SetConcurrencyLimit(double limit);
  void DecreaseConcurrency(TimePoint attempt_start_time);

  Runtime& runtime_;
  std::string name_;
  double max_concurrency_;
  double concurrency_limit_;
  bool is_in_slow_start_ = true;  // The limit doubles with each round trip until it first falls.
  bool is_failing_ = false;
  SourceStatistics& statistics_;
  Backoff backoff_;  // Shared by all requests, and reset by any success.

  TimePoint last_refusal_time_ = TimePoint::min();
  TimePoint last_decrease_time_ = TimePoint::min();
  TimePoint next_warning_time_ = TimePoint::min();
  FairQueue shared_queue_;
  std::map<uint64_t, JobQueue> job_queues_;  // Of the jobs that have a request.
};

}  // namespace tidepool
