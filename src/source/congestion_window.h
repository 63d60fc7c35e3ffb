#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <map>

#include "base/sync.h"
#include "source/delay_target.h"
#include "source/fair_queue.h"
#include "source/latency_estimator.h"

namespace tidepool {

// Delay-based congestion control for a store that has no fair queue, and gives no errors when it or
// its link is overloaded. See journal/design/s3-overload.md.
//
// A flow is one job's reads of similar size. Each read scales its flow's window by the ratio of the
// DelayTarget to its own duration, or to its age while it runs. The smallest windows are paced.
// Whatever the delay, a flow of demand reads may also use a reserve, which is fixed in bytes and
// shrinks with the flow's backlog. The jobs that cause an overload therefore yield to the others,
// without any message between processes.
//
// Not thread-safe. It must outlive its reads.
class CongestionWindow {
 private:
  struct FlowKey {
    auto operator<=>(const FlowKey&) const = default;

    uint64_t job_id = 0;
    int size_class = 0;
    bool is_demanded = false;
  };

  // Exists only while it has a read.
  struct Flow {
    Flow(Clock& clock, FlowKey key, double window);

    [[nodiscard]] double GetReserveFraction() const;
    // Returns the mean number of requests that the flow may have at the store.
    [[nodiscard]] double GetLimit() const;
    [[nodiscard]] Duration GetPacingDelay() const;
    void ApplyLimit();

    FlowKey key;
    double window;  // In reads.
    FairQueue slots;
    size_t read_count = 0;
    size_t late_read_count = 0;
    size_t sent_read_count = 0;
    Duration head_latency{};                        // Of the latest response.
    Duration body_duration{};                       // Of the latest completed read.
    TimePoint target_met_time = TimePoint::min();   // When a read last ended within the target.
    TimePoint min_window_start_time = kNoDeadline;  // Unset above the minimum window.
    Signal pacing_ended;
  };

 public:
  // One read, from its arrival to its end.
  class Read {
   public:
    // `lateness` is how long the read was overdue when it reached the SourceStore.
    Read(CongestionWindow& owner, SchedulingParameters scheduling, Demand* demanded,
         size_t byte_count, Duration lateness);
    Read(Read&&) = delete;
    ~Read();

    // Releases the read's slot if it has one, and waits until it may send a request.
    Task<> AcquireSlot();
    void RecordSend();
    void RecordHead();
    // Called whenever a part of the response arrives.
    void RecordReceive();
    // Called periodically after RecordSend(), so that a delay counts before the read ends.
    void RecordAge();
    // `byte_count` is what has arrived since RecordSend().
    void RecordCompletion(size_t byte_count);

    [[nodiscard]] bool IsDemanded() const;
    // Returns 1 in a flow of demand reads without a backlog, and 0 in a flow without a reserve.
    [[nodiscard]] double GetReserveFraction() const { return flow_->GetReserveFraction(); }
    // Returns whether the next AcquireSlot() moves the read to a flow of demand reads.
    [[nodiscard]] bool IsPromoted() const { return IsDemanded() && !flow_->key.is_demanded; }

   private:
    void JoinFlow();
    void LeaveFlow();
    void ReleaseSlot();
    void UpdateLatencyEstimate();
    Task<bool> WaitForSlot();
    Task<bool> WaitForDemand();
    [[nodiscard]] Duration GetAge() const { return owner_.clock_.Now() - send_time_; }
    [[nodiscard]] Duration GetTarget() const;
    [[nodiscard]] double GetTargetToAgeRatio() const;
    [[nodiscard]] bool HasStandingDelay() const;

    CongestionWindow& owner_;
    SchedulingParameters scheduling_;
    Demand* demanded_;
    size_t byte_count_;
    bool is_late_;
    Flow* flow_ = nullptr;
    FairQueue::Permit slot_;
    TimePoint send_time_;
    Duration head_latency_{};
    double send_window_ = 0;    // The flow's window at `send_time_`.
    size_t send_position_ = 0;  // Among the flow's sent reads, from 1. It is 0 until RecordSend().
  };

  explicit CongestionWindow(Clock& clock) : clock_(clock) {}

  // The time until which the store's queue explains a silence. A failover or a second request would
  // meanwhile only add to that queue.
  [[nodiscard]] TimePoint congestion_end_time() const { return congestion_end_time_; }

 private:
  void SetWindow(Flow& flow, double window);

  Clock& clock_;
  DelayTarget target_;
  std::map<int, LatencyEstimator> latency_estimators_;  // By size class. Empty for a fast store.
  uint64_t fast_read_count_ = 0;                        // Since the last slow read.
  std::map<FlowKey, Flow> flows_;
  // A new flow starts with the window that was set last, until that expires.
  double latest_window_ = 0;
  TimePoint latest_window_expiry_time_ = TimePoint::min();
  // From this time until the next standing delay, windows grow at the maximum rate.
  TimePoint slow_start_time_ = TimePoint::min();
  TimePoint congestion_end_time_ = TimePoint::min();
};

}  // namespace tidepool
