#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "source/fair_queue.h"

namespace tidepool {

// Limits each job's concurrent reads from a store that has no fair queue of its own. The limit
// starts small, grows while reads are as fast as the store has shown that they can be, and halves
// when they are delayed, because a congested link or a queuing store gives no errors.
//
// TCP shares a link by connection, so a job that floods it must end up with the fewest. Only a job
// with a backlog of reads of similar size therefore waits, and a small read never waits
// for a large one. See journal/s3-connections.md.
//
// Not thread-safe.
class CongestionWindow {
 private:
  struct Flow;

 public:
  static constexpr size_t kInitialLimit = 8;

  // What one read has shown so far.
  struct Sample {
    size_t byte_count = 0;
    TimePoint send_time = kNoDeadline;      // Set by the caller.
    TimePoint response_time = kNoDeadline;  // Of the head.
    bool is_body_delayed = false;
    Flow* flow = nullptr;
    FairQueue::Permit permit;
  };

  explicit CongestionWindow(Clock& clock) : clock_(clock) {}

  // Runs `read` once its job is below the limit.
  Task<Status> RunRead(Urgency urgency, size_t byte_count, Demand* demanded,
                       std::function<Task<Status>(Sample&)> read);

  // Returns the slot of a running read to its queue, and waits for another. The limit may have
  // fallen since the read began.
  static Task<> RequeueRead(Sample& sample, Urgency urgency, Demand* demanded);
  // Returns whether the job has had more than kInitialLimit reads of this size since it last had
  // none.
  [[nodiscard]] static bool HasBacklog(const Sample& sample) { return sample.flow->has_backlog; }

  // Lowers the limit to its minimum at once. Halving it would take a round of slow reads each time.
  void RecordSlowLink();
  void RecordResponse(Sample& sample);
  // Called periodically while a read runs. `is_stalled` reports a retransmission timeout.
  void CheckProgress(Sample& sample, bool is_stalled);

  // Returns the time until which congestion explains a silence since `activity_time`. A reader that
  // failed over meanwhile would only add a connection to the same link.
  [[nodiscard]] TimePoint ExtendActivityTime(TimePoint activity_time) const;
  // Returns the time to a response head while the store has no queue, once that is known.
  [[nodiscard]] std::optional<Duration> GetBaseLatency() const;

 private:
  // One job's reads of similar size. Exists only while it has a read.
  struct Flow {
    explicit Flow(Clock& clock) : queue(clock, 1) {}

    FairQueue queue;
    size_t read_count = 0;
    bool has_backlog = false;
  };

  void RecordCompletion(Sample& sample, bool is_limit_reached);
  void DecreaseLimit(const Sample& sample, double min_limit);
  void SetLimit(double limit);
  void UpdateCapacity(Flow& flow) const;
  [[nodiscard]] double GetMaxRunningCount() const;
  [[nodiscard]] double GetSampleWeight() const;

  Clock& clock_;
  std::map<std::pair<uint64_t, int>, Flow> flows_;  // By job id and size class.
  double limit_ = kInitialLimit;
  TimePoint last_use_time_;  // When the limit last held back a read.
  TimePoint last_decrease_time_;

  // The time to the response head.
  uint64_t response_count_ = 0;
  double mean_latency_s_ = 0;
  double base_latency_s_ = 0;      // The lowest mean.
  TimePoint prompt_send_time_;     // The latest of a request whose head was not delayed.
  size_t delayed_head_count_ = 0;  // Of the requests sent after `prompt_send_time_`.

  // The time for the response body.
  double base_rate_ = 0;                          // The highest bytes per second of one read.
  double delayed_fraction_ = 0;                   // A moving average over reads.
  TimePoint congestion_time_ = TimePoint::min();  // Of the last delay that showed congestion.
};

}  // namespace tidepool
