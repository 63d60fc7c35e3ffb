// The rules by which a job's record changes. They have no I/O. See
// journal/design/snapshot-control.md.
#pragma once

#include <functional>
#include <string>

#include "base/random.h"
#include "meta/records/dataset_state.h"
#include "meta/snapshot/report_index.h"

namespace tidepool {

// A join aborts up to this many drafts of other writers' checkpoints in its transaction.
inline constexpr size_t kMaxAbortedDraftCount = 32;

// Decodes the value of a job's catalog key. No table of the record itself is null. An absent or
// unreadable record has the revision 0.
wire::SnapshotJobRecordT DecodeJobRecord(const std::string& value);

// Edits the record in one transaction of its dataset. The draft of an upload is opened and aborted
// in the same transaction, and a commit needs an open draft. That maintains the invariant that an
// upload can commit only while the job's offered or loaded state continues it.
class JobEditor {
 public:
  // Opens a draft in the transaction, for the owner of `join`.
  using DraftOpener = std::function<Result<DraftRecord>(
      DatasetTransaction&, const wire::DraftRequestT&, const wire::JoinJobRequestT& join)>;

  struct Dependencies {
    const ReportIndex& reports;
    Random& random;
    DraftOpener open_draft;
    uint64_t committer_id = 0;  // Of this metadata node.
  };

  // `transaction` must have read the job's key. Both arguments must outlive the editor.
  JobEditor(DatasetTransaction& transaction, const Dependencies& dependencies);

  // These two fail with kUnavailable if the next offer is a version that is not yet visible.
  // A join that names another predecessor than the current attempt changes nothing.
  Status Join(const wire::JoinJobRequestT& request);
  // Makes each decision that the reports allow.
  Status ApplyReports();

  // These three do nothing unless the upload still has the draft `draft_attempt`.
  void ConfirmUpload(const std::string& draft_attempt);
  // Follows a commit that has succeeded.
  void CompleteUpload(const std::string& draft_attempt);
  void FailUpload(const std::string& draft_attempt, const Error& error);

  // Records that this metadata node sees an attached rank.
  void ConfirmRank();
  // Makes every reported piece unneeded.
  void Expire();

  // Writes the record if it has changed, or if its revision is below `known_revision`, which a
  // session has received before a rollback of the catalog.
  void Store(uint64_t known_revision);

  [[nodiscard]] const DatasetState& state() const { return transaction_.state(); }
  [[nodiscard]] const wire::SnapshotJobRecordT& record() const { return record_; }

 private:
  // What a restore loads next.
  struct Offer {
    const VersionRecord* version = nullptr;
    bool is_snapshot = false;  // The first of the remaining snapshots.
    bool has_failed = false;
  };

  [[nodiscard]] Status CheckRepeatedJoin(const wire::JoinJobRequestT& request) const;
  // `snapshot` is the newest one that no rank has rejected, or null.
  [[nodiscard]] Result<Offer> ChooseOffer(const wire::JoinJobRequestT& join,
                                          const wire::SavedStateT* snapshot,
                                          uint64_t rejected_version) const;
  void ApplyOffer(const Offer& offer);
  // Fences the current attempt. The new one has no ranks yet.
  void ReplaceAttempt(const wire::AttemptId& id);
  Status BeginAttempt(const wire::AttemptId& id, const wire::JoinJobRequestT& join);
  void DropSnapshots(const std::string& reason);
  void AdvanceBallot(const IndexedAttempt& attempt);

  // Repeats in the record what the ranks of `attempt` saw before the catalog lost it.
  Status RestoreLostAttempt(const IndexedAttempt& attempt);
  // Another writer's checkpoint may be that of a successor, which the attempt must not replace.
  void FenceIfSuperseded();
  Status CountVotes(const IndexedAttempt& attempt);
  void ResolveSnapshot(const IndexedAttempt& attempt, const IndexedSnapshot& snapshot);
  void ResolveDurableSave(const IndexedAttempt& attempt, const IndexedSnapshot& snapshot);
  void BeginUpload(const IndexedSnapshot& snapshot);
  void CheckUpload();
  // Does nothing if the upload's version has been numbered.
  void AbortUpload(const Error& error);
  void RecordResult(wire::SnapshotId id, const Result<uint64_t>& version);

  DatasetTransaction& transaction_;
  const Dependencies& dependencies_;
  std::string key_;
  wire::SnapshotJobRecordT record_;
  wire::SnapshotJobT& job_ = *record_.job;
  std::string abandonment_reason_;  // If set, no durable save that is reported now may begin.
  bool has_job_changed_ = false;
  bool has_record_changed_ = false;  // In a field that no session receives.
};

}  // namespace tidepool
