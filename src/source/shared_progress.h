#pragma once

#include "base/random.h"
#include "base/task.h"
#include "base/time.h"

namespace tidepool {

// Returns a uniformly distributed duration from `min` to `max`.
inline Duration DrawUniformDuration(Random& random, Duration min, Duration max) {
  return Duration(std::uniform_int_distribution(min.count(), max.count())(random));
}

// The progress of uploads that succeed or fail as a whole, in any number of processes. A source
// that is busy with some of them refuses the others, so their retry timeout restarts with each
// progress of any of them. See journal/design/busy-source-uploads.md.
class SharedProgress {
 public:
  virtual ~SharedProgress() = default;

  // Called when an upload is stored, or has sent more bytes than its earlier attempts.
  virtual void RecordProgress() = 0;
  // Returns the latest known time of progress. It asks other processes unless that is after `time`.
  virtual Task<TimePoint> FindProgressAfter(TimePoint time) = 0;
};

}  // namespace tidepool
