#include "source/upload_attempts.h"

#include <algorithm>
#include <utility>

#include "base/task_group.h"
#include "source/shared_progress.h"

namespace tidepool {
namespace {

// The socket buffers of a stopped or refusing store also accept the first bytes of an attempt.
constexpr Duration kBufferFillTime = 1s;
// The range of the silence that ends an attempt on a busy S3 store, as for a read.
constexpr Duration kMinSilenceTimeout = 10s;
constexpr Duration kMaxSilenceTimeout = 320s;
constexpr Duration kMinCheckTimeout = 1s;

}  // namespace

Task<Status> UploadAttempts::RunAttempt(SourcePutOptions options, Attempt attempt) {
  const TimePoint start_time = clock_.Now();
  const bool has_timed_out = GetErrorCode(last_status_) == ErrorCode::kDeadlineExceeded;
  // A store that has the whole content may only be slow.
  if (has_timed_out && sent_size_ >= size_)
    options.min_idle_timeout = first_failure_time_ + config_.retry_timeout - start_time;
  const Duration silence_timeout = std::max(kMinSilenceTimeout, options.min_idle_timeout);
  sent_size_ = 0;
  send_time_ = start_time;
  options.on_sent = std::bind_front(&UploadAttempts::RecordSentSize, this, start_time);

  // An S3 store queues requests in silence. The progress of other uploads explains that. The rest
  // of `retry_timeout` is for replacing a dead connection. Other drafts can progress all the time,
  // so they excuse only a retry.
  const bool is_retry = !last_status_;
  const Duration idle_duration = config_.retry_timeout / 2;
  const auto wait_for_silence = [&]() -> Task<Status> {
    co_await WaitUntilIdle([&] { return send_time_ + silence_timeout; }, idle_duration, is_retry);
    co_return MakeError(ErrorCode::kDeadlineExceeded, "no traffic with the store for {:.3g} s",
                        ToSeconds(clock_.Now() - send_time_));
  };
  bool may_be_queued = !config_.url.empty();
  if (may_be_queued && progress_ == nullptr) {
    const TimePoint min_time = start_time - idle_duration;
    may_be_queued = co_await FindProgressAfter(min_time, is_retry) > min_time;
  }
  if (may_be_queued) {
    options.min_idle_timeout = kMaxSilenceTimeout;
    last_status_ = co_await WhenAny(attempt(std::move(options)), wait_for_silence());
  } else {
    last_status_ = co_await attempt(std::move(options));
  }
  if (!last_status_) first_failure_time_ = std::min(first_failure_time_, clock_.Now());
  co_return last_status_;
}

Task<Status> UploadAttempts::RunCheck(Task<Status> check) {
  if (progress_ == nullptr || last_status_) co_return co_await check;
  const TimePoint min_time =
      std::max(first_failure_time_ + config_.retry_timeout, clock_.Now() + kMinCheckTimeout);
  const auto wait_for_timeout = [&]() -> Task<Status> {
    co_await WaitUntilIdle([&] { return min_time; }, config_.retry_timeout);
    co_return last_status_;
  };
  co_return co_await WhenAny(std::move(check), wait_for_timeout());
}

// Resent bytes are no progress, so attempts that always fail end in a timeout.
void UploadAttempts::RecordSentSize(TimePoint start_time, uint64_t sent_size) {
  send_time_ = clock_.Now();
  if (progress_ != nullptr && sent_size > max_sent_size_ &&
      send_time_ >= start_time + kBufferFillTime) {
    progress_->RecordProgress();
  }
  sent_size_ = sent_size;
  max_sent_size_ = std::max(max_sent_size_, sent_size);
}

Task<TimePoint> UploadAttempts::FindProgressAfter(TimePoint time, bool includes_others) {
  TimePoint progress_time = TimePoint::min();
  if (progress_ != nullptr) progress_time = co_await progress_->FindProgressAfter(time);
  if (progress_time <= time && includes_others && find_upload_progress_)
    progress_time = std::max(progress_time, co_await find_upload_progress_(time));
  co_return progress_time;
}

Task<> UploadAttempts::WaitUntilIdle(std::function<TimePoint()> get_min_time,
                                     Duration idle_duration, bool includes_others) {
  for (TimePoint wake_time = get_min_time();; wake_time = std::max(wake_time, get_min_time())) {
    co_await clock_.SleepUntil(wake_time);
    const TimePoint now = clock_.Now();
    if (now < get_min_time()) continue;
    wake_time = co_await FindProgressAfter(now - idle_duration, includes_others) + idle_duration;
    if (wake_time <= now && get_min_time() <= now) co_return;
  }
}

}  // namespace tidepool
