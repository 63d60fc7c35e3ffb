#pragma once

#include <map>

#include "base/task_group.h"
#include "read/fetch/subscription.h"
#include "read/protocol.h"
#include "rpc/rpc_server.h"
#include "source/fair_queue.h"

namespace tidepool {

// Sends a status reply for every unfinished request each kStatusInterval, so that requesters can
// tell a saturated upstream from a stalled node. One timer serves all requests, which lets the
// transport batch the replies of a connection.
class StatusReporter {
 public:
  // Reports on one request for as long as it exists.
  class Registration : public ListNode {
   public:
    Registration(StatusReporter& reporter, ServerCall& call, const Subscription& subscription);

    // Tells the requester that the request is waiting, unless it was told so recently.
    void ReportWaiting();
    // Records that blocks are queued for the network.
    void RecordSend();
    // Keeps `permit` until the request ends or its requester stops reading.
    void HoldPermit(FairQueue::Permit permit) { permit_ = std::move(permit); }

   private:
    friend class StatusReporter;
    [[nodiscard]] uint64_t job_id() const { return subscription_.urgency().job_id; }
    [[nodiscard]] TimePoint GetProgressTime() const;
    [[nodiscard]] bool HasStaleReport() const;
    void SendStatus();

    StatusReporter& reporter_;
    ServerCall& call_;
    const Subscription& subscription_;
    FairQueue::Permit permit_;
    bool is_sending_ = false;
    TimePoint send_time_;
    std::optional<TimePoint> reported_progress_time_;  // Of the latest reply, if it was Waiting.
  };

  explicit StatusReporter(Clock& clock) : clock_(clock) {}

 private:
  [[nodiscard]] TimePoint GetQueueProgressTime(uint64_t job_id) const;
  void SampleLatestProgress();
  // Until `end_time`, forwards new progress to the requesters that have had none recently.
  Task<> RefreshStaleReports(TimePoint end_time);
  Task<> SendPeriodically();

  Clock& clock_;
  IntrusiveList<Registration> registrations_;
  // Of any request. It stands for the progress of those that are queued behind the others.
  TimePoint latest_progress_time_ = kNever;
  // Replaces it for the jobs that have running fetches, because each job has a window of its own.
  std::map<uint64_t, TimePoint> progress_time_by_job_;
  TaskGroup timer_;
};

}  // namespace tidepool
