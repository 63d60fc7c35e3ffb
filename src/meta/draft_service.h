#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "control/control_generated.h"
#include "format/commit_validation.h"
#include "meta/service_context.h"

namespace tidepool {

// An attempt id is this prefix followed by 80 random bits. Ids therefore sort in the order in which
// a dataset's attempts began, and a collector can tell which ones are newer than its snapshot.
std::string FormatAttemptPrefix(uint64_t epoch_number, uint64_t attempt_number);

Result<const DraftRecord*> FindOpenDraft(const DatasetState& state, const std::string& attempt);
const VersionRecord* FindVersionOfAttempt(const DatasetState& state, const std::string& attempt);
// Returns "" for null.
ManifestRoot GetManifestRoot(const VersionRecord* version);
Result<ManifestTotals> GetFragmentTotals(std::string_view fragment);
// Decodes the value of a writer's catalog key, which is its request or only its fragment.
wire::WriterRequestT DecodeWriter(std::string_view attempt, const std::string& value);
void AbortAttempt(DatasetTransaction& transaction, DraftRecord draft, std::string reason);

// Drafts, from their first writer to their commit. See MetaClient for the operations.
class DraftService {
 public:
  explicit DraftService(ServiceContext& context) : context_(context) {}

  Task<Result<wire::DraftT>> BeginDraft(wire::DraftRequestT request, const PeerIdentity& peer);
  Task<Result<wire::DraftT>> JoinDraft(wire::AttemptRequestT request);
  Task<Status> FinishWriter(wire::WriterRequestT request);
  Task<Result<wire::VersionT>> CommitDraft(wire::CommitRequestT request, const PeerIdentity& peer);
  Task<Status> AbortDraft(wire::AttemptRequestT request);

 private:
  // Returns the finished writers by name.
  Task<Result<std::map<std::string, wire::WriterRequestT>>> ReadWriters(const std::string& attempt);
  // Merges the fragments, and checks that the source which readers use holds all their blobs.
  Task<Result<MergedManifest>> BuildManifest(const std::string& dataset, const DraftRecord& draft,
                                             const CommitInputs& inputs);
  // Repeats TryCreateVersion, and waits while another commit has a reservation.
  Task<Status> CreateVersion(const wire::CommitRequestT& request, const Permissions& permissions);
  // Makes the manifest durable, and then assigns the version number if the draft is still open, or
  // aborts it after a conflict. Returns false if `state` or the writers have changed meanwhile.
  Task<Result<bool>> TryCreateVersion(const DatasetState& state,
                                      const wire::CommitRequestT& request,
                                      const Permissions& permissions);

  ServiceContext& context_;
  // By dataset. They keep this node's commits from invalidating each other's merges.
  std::map<std::string, std::weak_ptr<Semaphore>> commit_mutexes_;
};

}  // namespace tidepool
