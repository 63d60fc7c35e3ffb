#pragma once

#include <functional>
#include <optional>
#include <string>

#include "control/batcher.h"
#include "meta/drafts/draft_service.h"
#include "meta/membership/membership.h"
#include "meta/snapshot/holder_survey.h"
#include "meta/snapshot/job_editor.h"

namespace tidepool {

// What the trackers of one metadata node share.
struct TrackerContext {
  ServiceContext& service;
  DraftService& drafts;
  const Membership& membership;
  // Returns whether every live session has had the time to report since this node's start or pause.
  std::function<bool()> has_all_reports;
};

// Sets the owner of `join` to `peer`, unless that is a node which names its client.
void SetOwner(wire::JoinJobRequestT& join, const PeerIdentity& peer);

// Follows one dataset's job on one metadata node: it indexes the reports, changes the record when
// they allow it, and commits the uploads. Every metadata node does the same, and the catalog orders
// their changes.
class JobTracker {
 public:
  JobTracker(TrackerContext& context, std::string dataset);

  // The caller has checked the request and its permission.
  Task<Result<wire::SnapshotJobT>> Join(wire::JoinJobRequestT request);
  Task<Result<wire::PartLocationsT>> LocateParts(wire::LocatePartsRequestT request);
  Task<Result<wire::SnapshotPollReplyT>> Poll(wire::SnapshotPollRequestT request,
                                              const PeerIdentity& peer);

  // The cached record.
  [[nodiscard]] const wire::SnapshotJobT& job() const { return *record_.job; }
  // Returns HolderSurvey::live_copy_count of the newest snapshot, which `job` must have.
  // A cached count is up to one interval old.
  [[nodiscard]] std::optional<uint32_t> CountLiveCopies(const wire::SnapshotJobT& job,
                                                        bool may_be_cached) const;
  // Returns whether the job has no session, snapshot or upload.
  [[nodiscard]] bool IsIdle() const;

 private:
  using Edit = std::function<Status(JobEditor&)>;
  using JoinBatcher = Batcher<wire::JoinJobRequestT, wire::SnapshotJobT>;

  // This node's observations of the record's upload.
  struct UploadProgress {
    std::string draft_attempt;
    uint64_t confirmation_count = 0;
    TimePoint confirmation_time;
    Duration stall_duration{};             // Since the confirmation.
    std::optional<TimePoint> commit_time;  // Set while all parts are reported as uploaded.
    std::string commit_refusal;
    bool needs_writers = true;  // The next stall reads the draft's writers.
  };

  [[nodiscard]] Duration GetInterval() const;
  Task<Status> WaitUntilLoaded();
  // Returns false, and changes nothing, if `request` omits something that the index lacks.
  Result<bool> AcceptReport(const std::shared_ptr<Reporter>& reporter,
                            const wire::SnapshotPollRequestT& request, const PeerIdentity& peer);
  Task<Status> JoinBatch(const JoinBatcher::Batch& batch);

  // Applies the reports, and then `edit` if it is set, to the catalog's current record.
  Task<Status> UpdateRecord(Edit edit = {});
  void AdoptRecord(DatasetStatePtr state, std::string encoded_record);
  // Returns whether UpdateRecord() would change the cached record.
  bool HasPendingDecision();
  Task<> FollowReports();

  void StartCommitIfDue();
  Task<> CommitUpload(wire::SnapshotUploadT upload, PeerIdentity owner);
  Task<> SurveyPeriodically();
  // Confirms an attached rank, or expires the job once no metadata node has done so for
  // snapshot_timeout.
  Task<Status> SuperviseRanks(Duration elapsed);
  // Confirms the upload, or aborts it once no metadata node has done so for a while.
  Task<Status> SuperviseUpload(Duration elapsed);
  // Learns of the writers whose uploaders ended before this node had their reports. Returns whether
  // there were any.
  Task<Result<bool>> ReadFinishedWriters(wire::SnapshotUploadT upload);

  TrackerContext& context_;
  Clock& clock_;
  std::string dataset_;
  ReportIndex reports_;
  JobEditor::Dependencies editor_dependencies_;
  DatasetStatePtr state_;  // Null until the first transaction.
  std::string encoded_record_;
  wire::SnapshotJobRecordT record_ = DecodeJobRecord({});
  uint64_t known_revision_ = 0;  // The highest that this node or a session has seen.
  bool needs_read_ = true;
  TimePoint last_read_time_;
  TimePoint last_change_time_;  // Of the record.
  Duration idle_duration_{};    // Since that change, or the last report of an attached rank.
  // Until then, LocateParts refuses a part with unknown holders. Each revision has its own.
  TimePoint holder_deadline_ = kNoDeadline;
  HolderSurvey survey_;
  UploadProgress upload_;
  Semaphore update_mutex_{1};
  Signal reports_changed_;
  Signal directives_changed_;
  JoinBatcher joins_;
  TaskGroup commit_task_;
  TaskGroup tasks_;
};

}  // namespace tidepool
