#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>

#include "control/batcher.h"
#include "meta/records/dataset_state.h"

namespace tidepool {

struct ServiceContext;

// The cause for each version number.
using UnreadableVersions = std::map<uint64_t, std::string>;

// Returns those of `versions` whose manifest or blobs the source lacks. A source that cannot tell,
// or a version that is collected meanwhile, gives a retryable error.
Task<Result<UnreadableVersions>> FindUnreadableVersions(
    ServiceContext& context, std::string dataset, std::span<const VersionRecord* const> versions);
// Returns `unreadable`, or that retryable error if the source or a collection explains the damage.
Task<Result<UnreadableVersions>> ConfirmUnreadableVersions(ServiceContext& context,
                                                           std::string dataset,
                                                           UnreadableVersions unreadable);

// Checks that the source has the blobs of the visible versions that a recovery has restored from
// their records. Only a success is remembered, so a version is usable once its blobs are restored.
// Not thread-safe.
class VersionAuditor {
 public:
  explicit VersionAuditor(ServiceContext& context);

  [[nodiscard]] bool NeedsAudit(const DatasetState& state, const VersionRecord& version) const;
  // Fails with kConflict if the version needs an audit and is unreadable. Concurrent calls share
  // an audit, which continues if they are cancelled.
  Task<Status> AuditVersion(const std::string& dataset, uint64_t number);
  // Audits each dataset once, and logs its unreadable versions.
  Task<Status> AuditAllDatasets();

 private:
  using VersionId = std::pair<std::string, uint64_t>;

  // Audits those versions of `dataset` that need it: all, or only `only_number`.
  Task<Result<UnreadableVersions>> AuditVersions(std::string dataset,
                                                 std::optional<uint64_t> only_number);
  Task<Status> RunAudit(VersionId id);
  Task<Status> AuditDataset(DatasetStatePtr state);

  ServiceContext& context_;
  std::set<VersionId> readable_versions_;   // Until DatasetHead::is_audited covers them.
  std::set<std::string> damaged_datasets_;  // Only a request repeats their audit.
  bool has_audited_all_ = false;
  Batcher<VersionId, void> audits_;
};

}  // namespace tidepool
