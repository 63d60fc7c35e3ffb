#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "control/control_generated.h"
#include "format/manifest_merge.h"
#include "meta/service_context.h"

namespace tidepool {

// An attempt id is this prefix followed by 80 random bits. Ids therefore sort in the order in which
// a dataset's attempts began, and a collector can tell which ones are newer than its snapshot.
std::string FormatAttemptPrefix(uint64_t epoch_number, uint64_t attempt_number);

void AbortAttempt(DatasetTransaction& transaction, DraftRecord draft, std::string reason);

// Drafts, from their first writer to their commit. See MetaClient for the operations.
class DraftService {
 public:
  explicit DraftService(ServiceContext& context) : context_(context) {}

  Task<Result<wire::DraftT>> BeginDraft(wire::DraftRequestT request, const PeerIdentity& peer);
  Task<Result<wire::DraftT>> JoinDraft(wire::AttemptRequestT request);
  Task<Status> FinishWriter(wire::WriterRequestT request);
  Task<Result<wire::VersionT>> CommitDraft(wire::CommitRequestT request);
  Task<Status> AbortDraft(wire::AttemptRequestT request);

 private:
  Task<Result<std::vector<WriterFragment>>> ReadFragments(const wire::CommitRequestT& request);
  // Merges `fragments`, and checks that the source which readers use holds all their blobs.
  Task<Result<MergedManifest>> BuildManifest(const wire::CommitRequestT& request,
                                             const DraftRecord& draft, const VersionRecord* base,
                                             std::vector<WriterFragment> fragments);
  // Makes the manifest durable, and then assigns the version number if the draft is still open.
  // Returns false, without a version, if a rebasing commit finds that its base in `state` is stale.
  Task<Result<bool>> CreateVersion(const DatasetState& state, const wire::CommitRequestT& request);
  // Repeats CreateVersion until its base is still the newest version.
  Task<Status> CreateRebasedVersion(const wire::CommitRequestT& request);

  ServiceContext& context_;
  // By dataset. They keep this node's rebasing commits from invalidating each other's merges.
  std::map<std::string, std::weak_ptr<Semaphore>> rebase_mutexes_;
};

}  // namespace tidepool
