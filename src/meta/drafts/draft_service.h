#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "control/control_generated.h"
#include "format/commit_validation.h"
#include "meta/drafts/draft_progress_table.h"
#include "meta/drafts/unknown_tokens.h"
#include "meta/epoch/service_context.h"

namespace tidepool {

Result<const DraftRecord*> FindOpenDraft(const DatasetState& state, const std::string& attempt);
const VersionRecord* FindVersionOfAttempt(const DatasetState& state, const std::string& attempt);
// Returns true for null.
bool IsCollected(const VersionRecord* version);
// Returns "" for null.
ManifestRoot GetManifestRoot(const VersionRecord* version);
Result<ManifestTotals> GetFragmentTotals(std::string_view fragment);
// Decodes the value of a writer's catalog key, which is its request or only its fragment.
wire::WriterRequestT DecodeWriter(std::string_view attempt, const std::string& value);
void AbortAttempt(DatasetTransaction& transaction, DraftRecord draft, std::string reason);

// Returns whether `version` was stored without the chosen token that its draft still has.
bool IsTokenOnlyInDraft(const DatasetState& state, const VersionRecord& version);
// Records the tokens of committed attempts in the source, before the catalog forgets them.
Task<Status> SaveUsedTokens(SourceStore& source, const DatasetState& state,
                            SourcePutOptions options = {});
// Also advances the watermark, so that a disk without one of those tokens fails every later check.
Task<Status> SaveAndWatermarkUsedTokens(ServiceContext& context, std::string dataset);

// Drafts, from their first writer to their commit. See MetaClient for the operations.
class DraftService {
 public:
  explicit DraftService(ServiceContext& context);

  Task<Result<wire::DraftT>> BeginDraft(wire::DraftRequestT request, const PeerIdentity& peer);
  Task<Result<wire::DraftT>> JoinDraft(wire::AttemptRequestT request, const PeerIdentity& peer);
  Task<Result<wire::DraftProgressT>> ExchangeProgress(wire::DraftProgressT request);
  Task<Status> FinishWriter(wire::WriterRequestT request);
  Task<Result<wire::VersionT>> CommitDraft(wire::CommitRequestT request, const PeerIdentity& peer);
  Task<Status> AbortDraft(wire::AttemptRequestT request);

  // Adds a new attempt to `transaction`, and fences the open one of the same name.
  Result<DraftRecord> OpenAttempt(DatasetTransaction& transaction,
                                  const wire::DraftRequestT& request,
                                  const Permissions& permissions);

 private:
  // Makes the source accept the blobs of `peer` for `draft`, and adds the rules for their names.
  Task<Result<wire::DraftT>> PrepareUploads(wire::DraftT draft, const PeerIdentity& peer);

  struct FinishedWriters {
    std::map<std::string, wire::WriterRequestT> requests;  // By writer name.
    std::string last_writer;  // When the read began. `requests` are complete until it changes.
  };
  // It keeps this node's commits of one dataset from invalidating each other's merges.
  struct CommitQueue {
    Semaphore mutex{1};
    Status last_status;
  };

  // Returns the committed attempt with the token of `request`, if only the source still has it. It
  // fails with kConflict if the source has only the token. See SaveUsedTokens and
  // UnknownTokenIndex.
  Task<Result<std::optional<AttemptRecord>>> FindErasedAttemptOfToken(
      const wire::DraftRequestT& request);
  // Returns whether `request` repeats a finish in a committed attempt that the catalog has erased.
  Task<Result<bool>> IsErasedFinish(const wire::WriterRequestT& request);
  Task<Result<wire::VersionT>> CompleteCommit(const wire::CommitRequestT& request,
                                              const Permissions& permissions);
  // Writes the record of `attempt` if it is aborted, so that no rollback of the catalog reopens it.
  Task<Status> RecordAbort(const std::string& dataset, const std::string& attempt);
  Task<Result<FinishedWriters>> ReadWriters(const std::string& attempt);
  // Runs CreateVersion after this node's earlier commits of the dataset.
  Task<Status> QueueCommit(const wire::CommitRequestT& request, const Permissions& permissions);
  // Merges the fragments, and checks that the source which readers use holds all their blobs.
  // It sets `used_blob_count` to the number of the writers' uploads that they reference.
  Task<Result<MergedManifest>> BuildManifest(const std::string& dataset, const DraftRecord& draft,
                                             const CommitInputs& inputs, const Status& parent_audit,
                                             uint64_t& used_blob_count);
  // Repeats TryCreateVersion, and waits while another commit has a reservation.
  Task<Status> CreateVersion(const wire::CommitRequestT& request, const Permissions& permissions);
  // Makes the manifest durable, and then assigns the version number if the draft is still open, or
  // aborts it after a conflict. Returns false if `state` or the writers have changed meanwhile.
  Task<Result<bool>> TryCreateVersion(const DatasetState& state,
                                      const wire::CommitRequestT& request,
                                      const Permissions& permissions);

  ServiceContext& context_;
  // The source, which outlasts the epoch, shares it.
  std::shared_ptr<DraftProgressTable> progress_ = std::make_shared<DraftProgressTable>();
  UnknownTokenIndex unknown_tokens_{context_};
  std::map<std::string, std::weak_ptr<CommitQueue>> commit_queues_;  // By dataset.
};

}  // namespace tidepool
