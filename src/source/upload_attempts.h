#pragma once

#include <algorithm>
#include <cstdint>

#include "io/clock.h"
#include "source/shared_progress.h"
#include "source/source_store.h"

namespace tidepool {

// What the attempts of one upload of `size` bytes learn from the earlier ones.
class UploadAttempts {
 public:
  UploadAttempts(Clock& clock, uint64_t size, Duration retry_timeout)
      : clock_(clock), size_(size), retry_timeout_(retry_timeout) {}

  // Returns `options` for the next attempt, which must end before this object.
  SourcePutOptions StartAttempt(SourcePutOptions options) {
    const TimePoint start_time = clock_.Now();
    // A store that has the whole content may only be slow, and each timeout would resend it.
    if (is_unanswered_)
      options.min_idle_timeout = first_failure_time_ + retry_timeout_ - start_time;
    sent_size_ = 0;
    options.on_sent = [this, start_time, progress = options.progress](uint64_t sent_size) {
      // Resent bytes are no progress, so attempts that always fail end in a timeout.
      if (progress != nullptr && sent_size > max_sent_size_ &&
          clock_.Now() >= start_time + kBufferFillTime) {
        progress->RecordProgress();
      }
      sent_size_ = sent_size;
      max_sent_size_ = std::max(max_sent_size_, sent_size);
    };
    return options;
  }

  void FinishAttempt(const Status& status) {
    first_failure_time_ = std::min(first_failure_time_, clock_.Now());
    is_unanswered_ = GetErrorCode(status) == ErrorCode::kDeadlineExceeded && sent_size_ >= size_;
  }

 private:
  // The socket buffers of a stopped or refusing store also accept the first bytes of an attempt.
  static constexpr Duration kBufferFillTime = 1s;

  Clock& clock_;
  uint64_t size_;
  Duration retry_timeout_;
  uint64_t sent_size_ = 0;  // Of the latest attempt.
  uint64_t max_sent_size_ = 0;
  bool is_unanswered_ = false;
  TimePoint first_failure_time_ = kNoDeadline;
};

}  // namespace tidepool
