#pragma once

#include <cstdint>
#include <functional>

#include "io/clock.h"
#include "source/source_store.h"

namespace tidepool {

// Sets the timeouts of the attempts of one upload, and records their progress. A timeout would
// make a busy store receive the content again, so it depends on the earlier attempts and on the
// optional `progress`.
class UploadAttempts {
 public:
  using Attempt = std::function<Task<Status>(SourcePutOptions)>;

  UploadAttempts(Clock& clock, const SourceConfig& config, uint64_t size, SharedProgress* progress)
      : clock_(clock), config_(config), size_(size), progress_(progress) {}

  Task<Status> RunAttempt(SourcePutOptions options, Attempt attempt);
  // Runs `check`, which follows a failed attempt and has retries of its own. If the upload times
  // out first, the result is the error of that attempt.
  Task<Status> RunCheck(Task<Status> check);

 private:
  void RecordSentSize(TimePoint start_time, uint64_t sent_size);
  // Ends once `get_min_time()` has passed, and `progress_` has had none for `idle_duration`.
  Task<> WaitUntilIdle(std::function<TimePoint()> get_min_time, Duration idle_duration);

  Clock& clock_;
  const SourceConfig& config_;
  uint64_t size_;
  SharedProgress* progress_;
  uint64_t sent_size_ = 0;  // Of the latest attempt.
  uint64_t max_sent_size_ = 0;
  TimePoint send_time_;  // When the latest attempt began or last sent bytes.
  Status last_status_;
  TimePoint first_failure_time_ = kNoDeadline;
};

}  // namespace tidepool
