#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/metrics.h"
#include "meta/snapshot/job_tracker.h"

namespace tidepool {

// The metadata side of snapshots. See snapshot_control.fbs for the operations.
class SnapshotService {
 public:
  SnapshotService(ServiceContext& context, DraftService& drafts, const Membership& membership);

  // Starts the background work, when this node begins to serve.
  void Start();

  Task<Result<wire::SnapshotJobT>> JoinJob(wire::JoinJobRequestT request, const PeerIdentity& peer);
  Task<Result<wire::PartLocationsT>> LocateParts(wire::LocatePartsRequestT request);
  Task<Result<wire::SnapshotPollReplyT>> PollJob(wire::SnapshotPollRequestT request,
                                                 const PeerIdentity& peer);
  Task<Result<wire::SnapshotListT>> ListSnapshots();

  void WriteMetrics(MetricsWriter& writer);

 private:
  // `job` must have a snapshot.
  wire::SnapshotSummaryT SummarizeNewestSnapshot(const wire::SnapshotJobT& job, bool may_be_cached);
  Task<Status> VisitStoredJobs(std::function<void(const wire::SnapshotJobT&)> visit);
  std::shared_ptr<JobTracker> GetTracker(const std::string& dataset);
  // Notices a pause of this process. Returns whether all sessions have had the time to report
  // since.
  bool HasAllReports();
  Task<> MaintainTrackers();
  // Tracks the jobs that have snapshots or an upload, even if they have no session.
  Task<> TrackStoredJobs();

  TrackerContext context_;
  Clock& clock_;
  TimePoint last_check_time_;
  TimePoint resume_time_;                                        // Of the start, or the last pause.
  std::map<std::string, std::shared_ptr<JobTracker>> trackers_;  // By dataset.
  TaskGroup tasks_;
};

}  // namespace tidepool
