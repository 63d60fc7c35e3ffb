#include "client/write/draft_progress.h"

#include <algorithm>
#include <utility>

namespace tidepool {
namespace {

// A report can fail, and the next one still precedes the timeout of the other writers.
constexpr int kReportsPerTimeout = 3;
// If one metadata node gets reports at this rate, the writers' random choices reach every node.
constexpr int kMinReportsPerInterval = 8;

}  // namespace

DraftProgress::DraftProgress(Runtime& runtime, MetaClient& meta, std::string attempt,
                             Duration retry_timeout)
    : clock_(runtime.clock()),
      meta_(meta),
      attempt_(std::move(attempt)),
      retry_timeout_(retry_timeout),
      // Writers begin together, so their first reports are spread over the interval.
      next_report_time_(clock_.Now() + DrawUniformDuration(runtime.random(), 0s,
                                                           retry_timeout / kReportsPerTimeout)) {}

void DraftProgress::RecordProgress() {
  progress_time_ = own_progress_time_ = clock_.Now();
  if (reporter_.empty()) reporter_.Spawn(ReportProgress());
}

Task<> DraftProgress::ReportProgress() {
  for (TimePoint reported_time = TimePoint::min(); reported_time < own_progress_time_;) {
    co_await clock_.SleepUntil(next_report_time_);
    const Duration interval = retry_timeout_ / kReportsPerTimeout;
    next_report_time_ = clock_.Now() + interval;
    reported_time = own_progress_time_;
    co_await meta_.ReportDraftProgress(attempt_, reported_time, interval / kMinReportsPerInterval);
  }
}

Task<TimePoint> DraftProgress::FindProgressAfter(TimePoint time) {
  const TimePoint call_time = clock_.Now();
  const Permit permit = co_await query_mutex_.Acquire();
  // Concurrent uploads share one query, so that the timeouts of queries do not add up.
  if (progress_time_ <= time && query_end_time_ <= call_time) {
    const TimePoint found_time = co_await meta_.FindDraftProgressAfter(attempt_, time);
    progress_time_ = std::max(progress_time_, found_time);
    query_end_time_ = clock_.Now();
  }
  co_return progress_time_;
}

Task<Status> DraftProgress::RepeatWhileProgressing(std::function<Task<Status>()> operation) {
  TimePoint start_time = clock_.Now();
  Status status = co_await operation();
  while (!status && status.error().IsRetryable()) {
    const TimePoint min_time = std::max(start_time, clock_.Now() - retry_timeout_);
    const TimePoint progress_time = co_await FindProgressAfter(min_time);
    if (progress_time <= min_time) break;
    start_time = clock_.Now();
    const Status repeated =
        co_await WithDeadline(clock_, progress_time + retry_timeout_, operation());
    // The earlier error names the cause.
    if (GetErrorCode(repeated) != ErrorCode::kDeadlineExceeded)
      status = repeated;
    else
      start_time = progress_time;
  }
  co_return status;
}

}  // namespace tidepool
