#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "control/snapshot_session.h"
#include "snapshot/part/piece_fetcher.h"
#include "snapshot/rank/node_link.h"
#include "snapshot/rank/object_layout.h"

namespace tidepool {

// The event-loop side of a SnapshotJob, whose methods it mirrors. It reports the rank's decisions
// through a node, or else directly, and learns every outcome from the job's record. It
// must outlive its tasks. Not thread-safe.
class JobMember {
 public:
  // `core` must outlive the member.
  static Task<Result<std::unique_ptr<JobMember>>> Join(ClientCore& core, std::string dataset,
                                                       SnapshotJobOptions options);

  Result<std::optional<wire::SavedStateT>> GetState();
  // `state` is a snapshot.
  Task<Result<std::shared_ptr<VersionReader>>> OpenPart(wire::SavedStateT state, uint32_t rank,
                                                        PartOptions options);
  Task<Result<bool>> Vote(bool is_loaded);

  void Reserve(uint64_t size);
  // Returns the staging memory. The step must then be passed to one of the next two methods.
  Task<Result<std::optional<Buffer>>> BeginSave(SaveOptions options, ObjectLayout layout);
  void SubmitSave(uint64_t step);
  void DiscardSave(uint64_t step);

  Task<Result<uint64_t>> WaitForVersion();
  Task<Result<SnapshotJobStatus>> WaitForSnapshot();
  [[nodiscard]] Result<SnapshotJobStatus> GetStatus() const;
  Task<Status> Close();

 private:
  enum class ReportStage : uint8_t { kChanged, kSent, kAcknowledged };

  // A save until the record has resolved it.
  struct Save {
    SaveOptions options;
    ObjectLayout layout;
    Lease lease;  // Its session id is 0 for private memory.
    bool is_submitted = false;
    bool is_at_node = false;
    bool can_node_upload = false;
    bool may_complete = true;  // It can still become a snapshot.
    bool needs_own_upload = false;
    std::optional<Status> upload_status;  // Of that upload, once it has ended.
    std::optional<DelayReporter::Wait> staging;
    TaskGroup submission;
    TaskGroup upload;
  };

  JobMember(ClientCore& core, ClientContext context, wire::JoinJobRequestT join,
            const SnapshotJobOptions& options, wire::SnapshotJobT record);

  [[nodiscard]] Status CheckActive() const;
  [[nodiscard]] wire::SnapshotId GetId(uint64_t step) const { return {attempt_, step}; }
  // Both return the oldest save that can still become that, or null.
  [[nodiscard]] const Save* FindPendingSnapshot() const;
  [[nodiscard]] const Save* FindPendingVersion() const;
  Task<Status> WaitWhile(std::function<bool()> condition);
  // Waits for the metadata service. Afterwards the client has the addresses of the holders.
  Task<Result<wire::PartLocationsT>> LocateParts(wire::LocatePartsRequestT request);
  Task<Status> ValidateSave(SaveOptions& options);
  Task<Result<Lease>> GetPrivateMemory(uint64_t size);
  Task<> SubmitToNode(Save& save);
  void RecordSkip(uint64_t step, std::string reason);
  // Continues `save` without the node.
  void RecordNodeFailure(Save& save, const std::string& reason);
  Task<> UploadOwnPart(Save& save, wire::SnapshotUploadT upload);

  // `record` may be null.
  void ApplyDecisions(const wire::SnapshotJobT* record, const std::string& refusal);
  void ApplyRecord(const wire::SnapshotJobT& record);
  void ResolveDurableSave(const Save& save);
  void ApplyNodeReply(const wire::AttachReplyT& reply);
  void ApplyNodeChange();
  [[nodiscard]] wire::RankState ComputeRankState() const;
  [[nodiscard]] wire::AttemptReportT MakeAttemptReport() const;
  [[nodiscard]] wire::SnapshotReportT MakeDirectReport() const;
  void StartDirectSession();
  // Sends the reports and starts the work that the state requires.
  void Reconcile();

  ClientCore& core_;
  ClientContext context_;
  wire::JoinJobRequestT join_;
  uint32_t rank_;
  uint32_t copy_count_;
  wire::AttemptId attempt_;
  wire::SnapshotJobT record_;
  std::string refusal_;  // Why the service ignores this rank.
  std::string node_name_;
  std::shared_ptr<PieceFetcher> fetcher_;

  uint32_t offered_ballot_ = 0;
  uint32_t loaded_ballot_ = 0;
  uint32_t rejected_ballot_ = 0;
  bool is_running_ = false;
  bool is_closed_ = false;
  uint64_t next_step_ = 0;
  uint64_t skip_end_step_ = 0;  // Follows the highest skipped step.
  uint64_t staging_size_ = 0;   // Of the latest save.
  wire::RankState reported_state_;
  ReportStage direct_report_stage_ = ReportStage::kChanged;  // Of its `min_step`.
  SnapshotJobStatus status_;
  Result<uint64_t> durable_result_;
  bool has_unreported_error_ = false;
  Buffer private_memory_;

  std::optional<DelayReporter::Wait> restore_;
  Signal changed_;
  Semaphore begin_mutex_{1};
  std::optional<NodeLink> link_;  // Empty once closed.
  std::map<uint64_t, Save> saves_;
  std::optional<SnapshotSession> direct_session_;
  TaskGroup tasks_;
};

}  // namespace tidepool
