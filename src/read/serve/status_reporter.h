#pragma once

#include <map>

#include "base/scoped_count.h"
#include "base/task_group.h"
#include "read/fetch/subscription.h"
#include "read/flow/flow_control.h"
#include "read/protocol.h"
#include "rpc/rpc_server.h"
#include "source/fair_queue.h"

namespace tidepool {

// Sends a status reply for every unfinished request each kStatusInterval, so that requesters can
// tell a saturated upstream from a stalled node. One timer serves all requests, which lets the
// transport batch the replies of a connection.
//
// A requester that does not read its replies must not delay others, so the timer also moves its
// requests from their permits to FlowControl::unsent_bytes, and declines those that do not fit.
class StatusReporter {
 public:
  // Reports on one request for as long as it exists.
  class Registration : public ListNode {
   public:
    Registration(StatusReporter& reporter, ServerCall& call, const Subscription& subscription);

    // Tells the requester that the request is waiting, unless it was told so recently.
    void ReportWaiting();
    // Records that blocks are queued for the network.
    // With `is_queue_progress`, that counts as progress of the requests that are queued.
    void RecordSend(bool is_queue_progress = true);
    // Keeps the permits of `slot` until the request ends or its requester stops reading.
    void HoldSlot(ReadWindow::Slot slot) { slot_.emplace(std::move(slot)); }
    void HoldPermit(FairQueue::Permit permit) { HoldSlot({.total_permit = std::move(permit)}); }
    // For a request whose replies have no blocks. It is never declined.
    void SetStatusOnly() { is_status_only_ = true; }

   private:
    friend class StatusReporter;
    [[nodiscard]] uint64_t job_id() const { return subscription_.scheduling().job_id; }
    [[nodiscard]] TimePoint GetProgressTime() const;
    [[nodiscard]] bool HasStaleReport() const;
    void SendStatus();
    // Returns false if the request must be declined.
    bool LimitUnsentBytes();

    StatusReporter& reporter_;
    ServerCall& call_;
    const Subscription& subscription_;
    std::optional<ReadWindow::Slot> slot_;
    std::optional<ScopedCount> unsent_bytes_;
    bool is_status_only_ = false;
    bool is_sending_ = false;
    TimePoint send_time_;
    std::optional<TimePoint> reported_progress_time_;  // Of the latest reply, if it was Waiting.
  };

  // A requester that accepts no reply for this long must not delay the others.
  static constexpr Duration kMaxSendTime = 200ms;

  // Requests may be declined once their connection has been blocked for `blocked_timeout`.
  StatusReporter(Clock& clock, FlowControl& flow, Duration blocked_timeout = kMaxSendTime)
      : clock_(clock), flow_(flow), blocked_timeout_(blocked_timeout) {}

 private:
  [[nodiscard]] TimePoint GetQueueProgressTime(uint64_t job_id) const;
  void SampleLatestProgress();
  // Until `end_time`, forwards new progress to the requesters that have had none recently.
  Task<> RefreshStaleReports(TimePoint end_time);
  Task<> SendPeriodically();

  Clock& clock_;
  FlowControl& flow_;
  Duration blocked_timeout_;
  IntrusiveList<Registration> registrations_;
  // Of any request. It stands for the progress of those that are queued behind the others.
  TimePoint latest_progress_time_ = kNever;
  // Replaces it for the jobs that have running fetches, because each job has a window of its own.
  std::map<uint64_t, TimePoint> progress_time_by_job_;
  TaskGroup timer_;
};

}  // namespace tidepool
