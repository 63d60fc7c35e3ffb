#pragma once

#include <functional>
#include <string>

#include "base/task_group.h"
#include "control/meta_client.h"
#include "source/shared_progress.h"

namespace tidepool {

// One writer's knowledge of the progress of all writers of its attempt, which they exchange through
// the memory of the metadata nodes. Its state does not depend on their number. Not thread-safe.
class DraftProgress final : public SharedProgress {
 public:
  // `retry_timeout` is that of the source.
  DraftProgress(Runtime& runtime, MetaClient& meta, std::string attempt, Duration retry_timeout);

  void RecordProgress() override;
  Task<TimePoint> FindProgressAfter(TimePoint time) override;

  // Runs `operation`, which has a retry timeout of its own. After a retryable error it is repeated,
  // until the attempt has made no progress for `retry_timeout`.
  Task<Status> RepeatWhileProgressing(std::function<Task<Status>()> operation);

 private:
  Task<> ReportProgress();

  Clock& clock_;
  MetaClient& meta_;
  std::string attempt_;
  Duration retry_timeout_;
  TimePoint own_progress_time_ = TimePoint::min();
  TimePoint progress_time_ = TimePoint::min();  // Of any writer.
  TimePoint next_report_time_;
  TimePoint query_end_time_ = TimePoint::min();
  Semaphore query_mutex_{1};
  TaskGroup reporter_;
};

}  // namespace tidepool
