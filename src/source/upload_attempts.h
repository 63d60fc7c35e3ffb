#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "io/clock.h"
#include "source/source_store.h"

namespace tidepool {

// Sets the timeouts of the attempts of one upload, and records their progress. A timeout would
// make a busy store receive the content again, so it depends on the earlier attempts and on the
// optional `progress` and `find_upload_progress`.
class UploadAttempts {
 public:
  using Attempt = std::function<Task<Status>(SourcePutOptions)>;

  UploadAttempts(Clock& clock, const SourceConfig& config, uint64_t size, SharedProgress* progress,
                 UploadProgressFinder find_upload_progress = {})
      : clock_(clock),
        config_(config),
        size_(size),
        progress_(progress),
        find_upload_progress_(std::move(find_upload_progress)) {}

  Task<Status> RunAttempt(SourcePutOptions options, Attempt attempt);
  // Runs `check`, which follows a failed attempt and has retries of its own. If the upload times
  // out first, the result is the error of that attempt.
  Task<Status> RunCheck(Task<Status> check);

 private:
  void RecordSentSize(TimePoint start_time, uint64_t sent_size);
  // The progress of other drafts counts only if `includes_others`.
  Task<TimePoint> FindProgressAfter(TimePoint time, bool includes_others);
  // Ends once `get_min_time()` has passed, and there has been no progress for `idle_duration`.
  Task<> WaitUntilIdle(std::function<TimePoint()> get_min_time, Duration idle_duration,
                       bool includes_others = false);

  Clock& clock_;
  const SourceConfig& config_;
  uint64_t size_;
  SharedProgress* progress_;
  UploadProgressFinder find_upload_progress_;
  uint64_t sent_size_ = 0;  // Of the latest attempt.
  uint64_t max_sent_size_ = 0;
  TimePoint send_time_;  // When the latest attempt began or last sent bytes.
  Status last_status_;
  TimePoint first_failure_time_ = kNoDeadline;
};

}  // namespace tidepool
