#include "source/request_scheduler.h"

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <boost/scope/scope_exit.hpp>
#include <ranges>
#include <utility>

#include "base/log.h"
#include "base/random.h"

namespace tidepool {
namespace {

constexpr Duration kInitialBackoff = 20ms;
constexpr Duration kMaxBackoff = 1s;
constexpr Duration kWarningInterval = 30s;
constexpr Duration kWarningDelay = 3s;
// Thousands of hosts can begin at once, and the source must refuse what exceeds its queue.
constexpr double kInitialConcurrency = 16;
constexpr double kIncreasePerSuccess = 0.5;
constexpr double kDecreaseFactor = 0.7;
constexpr Duration kRecentRefusalAge = 1min;

// Decides for how long one request is retried.
class RetryDeadline {
 public:
  RetryDeadline(Runtime& runtime, const RequestPolicy& policy)
      : runtime_(runtime),
        timeout_(policy.retry_timeout),
        progress_(policy.progress),
        find_upload_progress_(policy.find_upload_progress) {}

  // Follows each failure. Returns whether the request has timed out.
  Task<bool> CheckExpiry(bool is_refused) {
    if (!timeout_) co_return false;
    const TimePoint now = runtime_.clock().Now();
    if (first_failure_time_ == kNoDeadline) {
      first_failure_time_ = now;
      RestartTimeout(now);
    }
    if (progress_ != nullptr && now >= query_time_) {
      const TimePoint min_time = std::max(deadline_, now) - *timeout_;
      const TimePoint progress_time = co_await progress_->FindProgressAfter(min_time);
      query_time_ = deadline_;
      if (progress_time > min_time) RestartTimeout(progress_time);
    }
    // A store that knows no drafts refuses this request for as long as another one saturates it.
    if (now >= deadline_ && is_refused && find_upload_progress_) {
      const TimePoint progress_time = co_await find_upload_progress_(now - *timeout_);
      if (progress_time > now - *timeout_) RestartTimeout(progress_time);
    }
    co_return now >= deadline_;
  }

  // Returns the least delay before the next attempt, which never passes the deadline.
  Duration DrawMinDelay() {
    if (progress_ == nullptr) return 0s;
    const TimePoint now = runtime_.clock().Now();
    const Duration max_delay = std::min(now - first_failure_time_, *timeout_ / 4);
    return std::min(DrawUniformDuration(runtime_.random(), max_delay / 2, max_delay),
                    deadline_ - now);
  }

 private:
  // The writers of a draft fail together, so each asks for progress at a random earlier time.
  void RestartTimeout(TimePoint start_time) {
    deadline_ = start_time + *timeout_;
    if (progress_ == nullptr) return;
    query_time_ =
        start_time + DrawUniformDuration(runtime_.random(), *timeout_ / 4, *timeout_ * 3 / 4);
  }

  Runtime& runtime_;
  std::optional<Duration> timeout_;
  SharedProgress* progress_;
  const UploadProgressFinder& find_upload_progress_;
  TimePoint first_failure_time_ = kNoDeadline;
  TimePoint deadline_ = kNoDeadline;
  TimePoint query_time_ = kNoDeadline;
};

}  // namespace

RequestScheduler::JobQueue::JobQueue(Clock& clock, size_t capacity)
    : queue(clock, capacity), cancellation_backoff(kInitialBackoff, kMaxBackoff) {}

RequestScheduler::RequestScheduler(Runtime& runtime, std::string name, size_t max_concurrency,
                                   SourceStatistics& statistics)
    : runtime_(runtime),
      name_(std::move(name)),
      max_concurrency_(static_cast<double>(max_concurrency)),
      concurrency_limit_(std::min(kInitialConcurrency, max_concurrency_)),
      statistics_(statistics),
      backoff_(kInitialBackoff, kMaxBackoff),
      shared_queue_(runtime.clock(), max_concurrency) {}

Task<Status> RequestScheduler::RunWithRetries(RequestPolicy policy, Attempt attempt) {
  Clock& clock = runtime_.clock();
  statistics_.pending_count.Add(1);
  JobQueue& job =
      job_queues_
          .try_emplace(policy.scheduling.job_id, clock, static_cast<size_t>(concurrency_limit_))
          .first->second;
  ++job.request_count;
  const boost::scope::defer_guard on_exit([&] {
    statistics_.pending_count.Add(-1);
    if (--job.request_count == 0) job_queues_.erase(policy.scheduling.job_id);
  });
  const TimePoint warning_time = clock.Now() + kWarningDelay;
  RetryDeadline deadline(runtime_, policy);
  while (true) {
    const auto job_permit = co_await job.queue.Acquire(policy.scheduling, 1, policy.demanded);
    while (job.resume_time > clock.Now()) co_await clock.SleepUntil(job.resume_time);
    const auto shared_permit =
        co_await shared_queue_.Acquire(policy.scheduling, 1, policy.demanded);
    const TimePoint start_time = clock.Now();
    statistics_.request_count.Add();
    const Status status = co_await RunAttempt(job, attempt);
    is_failing_ = !status && status.error().IsRetryable();
    if (!is_failing_) {
      job.limit += kIncreasePerSuccess;
      SetConcurrencyLimit(concurrency_limit_ + (is_in_slow_start_ ? 1 : kIncreasePerSuccess));
      backoff_ = Backoff(kInitialBackoff, kMaxBackoff);
      co_return status;
    }
    DecreaseConcurrency(start_time);
    // After a burst, the limit is then the number of requests that the source has admitted.
    const bool is_refused = status.error().code == ErrorCode::kOverloaded;
    if (is_refused) {
      RemoveSlot(job);
      last_refusal_time_ = clock.Now();
    }
    if (co_await deadline.CheckExpiry(is_refused)) co_return status;
    if (clock.Now() >= std::max(warning_time, next_warning_time_)) {
      next_warning_time_ = clock.Now() + kWarningInterval;
      LogWarning("retrying source requests",
                 {{"source", name_}, {"error", status.error().message}});
    }
    statistics_.retry_count.Add();
    if (is_refused) statistics_.refusal_retry_count.Add();
    // A request above the limit waits in the queue instead, so that it blocks no slot.
    if (job.queue.used_cost() > GetSlotCount(job)) continue;
    const Duration delay = backoff_.GetNextDelay(runtime_.random());
    co_await clock.Sleep(std::max(delay, deadline.DrawMinDelay()));
  }
}

bool RequestScheduler::WasRefusedRecently() const {
  return runtime_.clock().Now() < last_refusal_time_ + kRecentRefusalAge;
}

Task<Status> RequestScheduler::RunAttempt(JobQueue& job, const Attempt& attempt) {
  boost::scope::scope_exit on_cancellation([&] {
    if (job.cancellation_count < GetSlotCount(job)) {
      ++job.cancellation_count;
      return;
    }
    RemoveSlot(job);
    const TimePoint now = runtime_.clock().Now();
    if (job.resume_time > now) return;  // Attempts that are cancelled together back off once.
    job.resume_time = now + job.cancellation_backoff.GetNextDelay(runtime_.random());
  });
  Status status = co_await attempt();
  on_cancellation.set_active(false);
  if (status && job.cancellation_count > 0) --job.cancellation_count;
  if (job.cancellation_count == 0) job.cancellation_backoff = Backoff(kInitialBackoff, kMaxBackoff);
  co_return status;
}

Task<std::optional<Status>> RequestScheduler::RunUntilDue(RequestPolicy policy, Attempt attempt) {
  Semaphore attempt_lock(1);
  const auto run_attempts = [&]() -> Task<std::optional<Status>> {
    co_return co_await RunWithRetries(policy, [&]() -> Task<Status> {
      const Permit permit = co_await attempt_lock.Acquire();
      co_return co_await attempt();
    });
  };
  const auto wait_until_due = [&]() -> Task<std::optional<Status>> {
    Clock& clock = runtime_.clock();
    const TimePoint due_time = policy.scheduling.GetDeadline(clock.Now()) - kDueLeadTime;
    Event never_demanded;
    co_await WaitUntil(clock, due_time,
                       policy.demanded ? policy.demanded->event() : never_demanded);
    const Permit permit = co_await attempt_lock.Acquire();
    co_return std::nullopt;
  };
  co_return co_await WhenAny(run_attempts(), wait_until_due());
}

void RequestScheduler::RemoveSlot(JobQueue& job) {
  is_in_slow_start_ = false;
  job.limit = std::max(std::min(concurrency_limit_, job.limit) - 1, 1.0);
  job.queue.SetCapacity(GetSlotCount(job));
}

void RequestScheduler::SetConcurrencyLimit(double limit) {
  if (limit < concurrency_limit_) is_in_slow_start_ = false;
  concurrency_limit_ = std::clamp(limit, 1.0, max_concurrency_);
  for (JobQueue& job : job_queues_ | std::views::values) job.queue.SetCapacity(GetSlotCount(job));
}

void RequestScheduler::DecreaseConcurrency(TimePoint attempt_start_time) {
  // Attempts that were in flight together fail together, and count as one signal.
  if (attempt_start_time <= last_decrease_time_) return;
  last_decrease_time_ = runtime_.clock().Now();
  SetConcurrencyLimit(concurrency_limit_ * kDecreaseFactor);
}

}  // namespace tidepool
