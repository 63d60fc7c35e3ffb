// The methods of DraftService that turn a draft into a version.
#include <algorithm>
#include <array>
#include <set>
#include <tuple>
#include <utility>

#include "base/base64.h"
#include "base/checksum.h"
#include "base/serialization.h"
#include "format/blob_name.h"
#include "meta/drafts/attempt_directory.h"
#include "meta/drafts/attempt_records.h"
#include "meta/drafts/draft_service.h"
#include "meta/records/blob_audit.h"
#include "meta/records/number_range.h"
#include "meta/records/ownership.h"
#include "meta/records/retention.h"
#include "meta/records/snapshot_lineage.h"
#include "meta/versions/version_service.h"

namespace tidepool {
namespace {

constexpr size_t kFragmentAuditConcurrency = 128;
constexpr Duration kReservationPollInterval = 5ms;
// The first lost merge may have been slow only because of a source outage.
constexpr Duration kMaxFirstReservation = 5s;
constexpr Duration kMaxReservation = 60s;
constexpr size_t kMaxRefusedRequestCount = 64;

// Returns the version that is the latest once every pending change is final, or null.
const VersionRecord* FindNewestVersion(const DatasetState& state) {
  return state.FindLastRecord<VersionRecord>(
      [](const VersionRecord& version) { return version.state < VersionState::kDeleting; });
}

// Returns whether the newest version depends on a change that a recovery can still lose.
bool IsNewestPending(const DatasetState& state) {
  return FindNewestVersion(state) != state.FindLastRecord<VersionRecord>(&VersionRecord::IsVisible);
}

std::string_view GetAttempt(const VersionRecord* version) {
  return version == nullptr ? std::string_view() : version->attempt;
}

// Returns null if it is collected, which is possible unless it is also the draft's base.
const VersionRecord* FindExpectedVersion(const DatasetState& state, const DraftRecord& draft) {
  const VersionRecord* version = state.FindVersion(draft.GetExpectedVersion());
  return version != nullptr && version->state < VersionState::kCollecting ? version : nullptr;
}

// The shards of one import have listed the same keys. A draft can have several imports.
Status CheckImportShardsAreComplete(const std::map<std::string, wire::WriterRequestT>& writers) {
  std::set<std::tuple<uint64_t, uint32_t, uint32_t>> shards;
  for (const wire::WriterRequestT& writer : writers | std::views::values) {
    for (const wire::ImportShard& shard : writer.import_shards)
      shards.emplace(shard.listing_hash(), shard.count(), shard.index());
  }
  for (const auto& [name, writer] : writers) {
    for (const wire::ImportShard& shard : writer.import_shards) {
      // The indexes form a cycle, which is complete if each has its successor.
      const uint32_t next_index = shard.index() + 1 < shard.count() ? shard.index() + 1 : 0;
      if (shards.contains({shard.listing_hash(), shard.count(), next_index})) continue;
      return MakeError(ErrorCode::kConflict,
                       "cannot commit: the import of writer {:?} lacks shard {} of {}: run its "
                       "writer, and repeat the commit. If that writer has finished, it had other "
                       "shard options, other keys in its location or an earlier release: repeat "
                       "every shard with another attempt token",
                       name, next_index, shard.count());
    }
  }
  return {};
}

// Returns the fragments and expectations of the request's writers, which must be the `finished`
// ones.
Result<CommitInputs> SelectWriters(const std::map<std::string, wire::WriterRequestT>& finished,
                                   const DraftRecord& draft, const wire::CommitRequestT& request) {
  const std::vector<std::string>& names = request.writers;
  const bool has_latest_base =
      draft.base_version != 0 && draft.base_version == draft.GetExpectedVersion();
  CommitInputs inputs;
  for (const std::string& name : names) {
    if (!finished.contains(name))
      return MakeError(ErrorCode::kConflict, "cannot commit: writer {:?} has not finished", name);
  }
  for (const auto& [name, writer] : finished) {
    if (writer.has_mirror && request.should_rebase && !has_latest_base) {
      return MakeError(
          ErrorCode::kInvalidArgument,
          "cannot rebase the mirror of writer {:?}: begin the draft with the base \"latest\"",
          name);
    }
    inputs.unchanged_patterns.append_range(writer.unchanged_patterns);
    if (std::ranges::binary_search(names, name)) {
      inputs.fragments.emplace_back(name, writer.fragment);
    } else if (GetFragmentTotals(writer.fragment) != ManifestTotals()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "cannot commit: the list of writers omits {:?}, whose objects would be lost",
                       name);
    }
  }
  return CheckImportShardsAreComplete(finished).transform([&] { return std::move(inputs); });
}

bool HasChanges(const CommitInputs& inputs) {
  return std::ranges::any_of(inputs.fragments, [](const WriterFragment& fragment) {
    return GetFragmentTotals(fragment.root) != ManifestTotals();
  });
}

// What a commit takes from the versions of one state of the dataset.
struct CommitVersions {
  const VersionRecord* newest = nullptr;
  const VersionRecord* expected = nullptr;
  const VersionRecord* parent = nullptr;
  bool is_independent = false;  // The commit uses neither of them.
  bool is_parent_partial = false;
  bool is_checkpoint = false;  // The new version is one. A rollback inherits that.
  bool is_mark = false;        // The commit only declares its parent complete.
};

// Also adds the manifests and the options to `inputs`.
CommitVersions SelectVersions(const DatasetState& state, const DraftRecord& draft,
                              const wire::CommitRequestT& request, CommitInputs& inputs) {
  inputs.is_rebased = request.should_rebase || draft.is_base_latest;
  inputs.allows_overwrite = request.allows_overwrite;
  const VersionRecord* newest = FindNewestVersion(state);
  const VersionRecord* expected = FindExpectedVersion(state, draft);
  const VersionRecord* parent = inputs.is_rebased ? newest : state.FindVersion(draft.base_version);
  if (inputs.is_rebased || parent != nullptr) inputs.parent = GetManifestRoot(parent);
  inputs.newest = GetManifestRoot(newest);
  inputs.expected = GetManifestRoot(expected);
  // A commit on a numbered base would revert every commit or deletion that the draft has not seen.
  if (!inputs.is_rebased && parent != nullptr && newest != nullptr &&
      newest->number != draft.GetExpectedVersion()) {
    inputs.unchanged_patterns = {""};
  }
  return {.newest = newest,
          .expected = expected,
          .parent = parent,
          .is_independent = !inputs.parent && inputs.unchanged_patterns.empty(),
          .is_parent_partial = parent != nullptr && parent->is_partial,
          .is_checkpoint = draft.is_checkpoint ||
                           (parent != nullptr && parent->is_checkpoint && !HasChanges(inputs)),
          .is_mark = parent != nullptr && request.is_partial == false && !HasChanges(inputs)};
}

// Nothing pins `versions`, but no collector has touched one that `state` still has in its role.
bool IsStale(const CommitVersions& versions, const DatasetState& state, const DraftRecord& draft) {
  return !versions.is_independent &&
         (IsNewestPending(state) ||
          GetAttempt(FindNewestVersion(state)) != GetAttempt(versions.newest) ||
          GetAttempt(FindExpectedVersion(state, draft)) != GetAttempt(versions.expected));
}

// A collected version counts as empty, so a key that was removed since would look unchanged.
Status CheckExpectedVersionExists(const DraftRecord& draft, const CommitVersions& versions,
                                  const CommitInputs& inputs) {
  if (versions.expected != nullptr || draft.expected_version == 0 ||
      (!inputs.is_rebased && inputs.unchanged_patterns.empty())) {
    return {};
  }
  return MakeError(ErrorCode::kConflict, "version {}, which it expects, was collected",
                   draft.expected_version);
}

// A later partial version may be an unfinished save, and a second mark would count as a save.
Status CheckMarkIsCurrent(const DraftRecord& draft, const CommitVersions& versions) {
  if (!versions.is_mark || versions.newest == versions.expected) return {};
  return MakeError(ErrorCode::kConflict,
                   "version {}, which it declares complete, is no longer the latest",
                   draft.GetExpectedVersion());
}

Task<Status> ValidateManifest(PageLoader loader, const DraftRecord& draft,
                              const CommitVersions& versions, CommitInputs& inputs,
                              const MergedManifest& manifest) {
  // Retention would delete a real version in favor of an empty one, or of a rebased duplicate.
  if ((!inputs.parent && manifest.totals.object_count == 0) ||
      (draft.base_version == 0 && !HasChanges(inputs))) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "no writer has objects, and it has no base version");
  }
  if (const Status current = CheckMarkIsCurrent(draft, versions); !current) co_return current;
  inputs.merged = manifest.root;
  const Status valid = co_await ValidateCommit(std::move(loader), inputs);
  co_return valid ? CheckExpectedVersionExists(draft, versions, inputs) : valid;
}

// A commit without a base expects nothing, so it may be that of a job whose successor has
// published.
Status CheckSuccessorsAreRetained(const DatasetState& state, const wire::CommitRequestT& request,
                                  const CommitInputs& inputs, uint64_t epoch_number,
                                  uint64_t retain_count) {
  if (inputs.parent) return {};
  const std::string end_attempt = FormatAttemptPrefix(epoch_number, state.head.attempt_count + 1);
  RetentionCounter without_commit(state, retain_count);
  RetentionCounter with_commit = without_commit;
  const bool is_partial = request.is_partial.value_or(false);
  with_commit.AddVersion({.is_partial = is_partial, .is_whole = !is_partial});
  for (const VersionRecord& version : state.GetRecords<VersionRecord>() | std::views::reverse) {
    if (version.state >= VersionState::kDeleting) continue;
    const bool is_deleted = without_commit.AddVersion(version) != with_commit.AddVersion(version);
    // An intermediate state, such as a log write, is no successor of a complete version.
    if (version.is_partial && !is_partial) continue;
    if (!is_deleted || version.attempt < request.attempt || version.attempt >= end_attempt)
      continue;
    return MakeError(
        ErrorCode::kConflict,
        "the retention would delete version {}, whose draft began later; repeat the operation",
        version.number);
  }
  return {};
}

// A PyTorch save expects `.metadata` to be unchanged, but a checkpoint of another format lacks it.
Status CheckSaveIsCurrent(const DatasetState& state, const DraftRecord& draft,
                          const CommitInputs& inputs) {
  const std::string pattern = std::string(".metadata") + kKeyTerminator;
  if (!draft.is_checkpoint || inputs.parent ||
      !std::ranges::contains(inputs.unchanged_patterns, pattern)) {
    return {};
  }
  const auto* checkpoint = state.FindLastRecord<VersionRecord>([](const VersionRecord& version) {
    return version.is_checkpoint && !version.is_partial && version.state < VersionState::kDeleting;
  });
  if (checkpoint == nullptr || checkpoint->number <= draft.expected_version) return {};
  // A commit without changes inherits `is_checkpoint`, but publishes no new checkpoint.
  const VersionRecord* expected = FindExpectedVersion(state, draft);
  if (expected != nullptr && expected->is_checkpoint && !expected->is_partial &&
      expected->manifest_root_base64 == checkpoint->manifest_root_base64) {
    return {};
  }
  return MakeError(ErrorCode::kConflict,
                   "another writer published a checkpoint as version {} during the save",
                   checkpoint->number);
}

// Returns the reservation of `attempt`, whose merge on `state` lost a race after `elapsed`.
CommitReservation MakeReservation(const DatasetState& state, const std::string& attempt,
                                  Duration elapsed) {
  const Duration limit =
      state.head.reservation.attempt == attempt ? kMaxReservation : kMaxFirstReservation;
  return {attempt, std::min(2 * elapsed, limit) / 1ms};
}

bool HasNewReservation(const DatasetState& snapshot, const DatasetState& current) {
  return current.head.reservation != snapshot.head.reservation &&
         !current.head.reservation.attempt.empty();
}

// The permission is checked in the transaction, because a concurrent commit can give the dataset
// its creator.
Result<const DraftRecord*> FindCommittableDraft(const DatasetState& state,
                                                const std::string& attempt,
                                                const Permissions& permissions) {
  return FindOpenDraft(state, attempt).and_then([&](const DraftRecord* draft) {
    return permissions.CheckPublish(state).transform([&] { return draft; });
  });
}

Task<Status> AuditParent(VersionAuditor& auditor, const DatasetState& state,
                         const VersionRecord* parent) {
  if (parent == nullptr || !auditor.NeedsAudit(state, *parent)) co_return {};
  co_return co_await auditor.AuditVersion(state.name, parent->number);
}

// A recovery restores `version` from its record alone, so it may have hidden the version or lost
// its blobs. A success would then tell the caller that its objects are stored.
Task<Status> CheckRepeatedCommit(ServiceContext& context, const DatasetState& state,
                                 const VersionRecord& version) {
  if (!IsInherited(context.epoch(), version)) co_return {};
  const auto make_conflict = [&](std::string_view reason) {
    return MakeError(ErrorCode::kConflict,
                     "draft {:?} was already committed as {}@{}, but {}: publish its objects again "
                     "with another attempt token",
                     version.draft, state.name, version.number, reason);
  };
  if (!version.IsVisible() && !version.is_expired && version.delete_request_id.empty())
    co_return make_conflict("that version is hidden since a recovery");
  if (IsCollected(&version) || (version.IsVisible() && !context.auditor.NeedsAudit(state, version)))
    co_return {};
  const auto unreadable =
      co_await FindUnreadableVersions(context, state.name, std::array{&version});
  if (!unreadable || unreadable->empty()) co_return DiscardValue(unreadable);
  co_return make_conflict("the source lacks data of that version");
}

// A refusal is final: a delayed duplicate of `request` must not apply the draft later.
std::unexpected<Error> RefuseRequest(DatasetTransaction& transaction, DraftRecord draft,
                                     const wire::CommitRequestT& request, Error error) {
  // A directory source reports a shortage of descriptors or memory in this way.
  if (error.code == ErrorCode::kIoError) error.code = ErrorCode::kUnavailable;
  if (transaction.state().head.reservation.attempt == request.attempt)
    transaction.MutateHead().reservation = {};
  std::vector<std::string>& ids = draft.refused_request_ids;
  if (!error.IsRetryable() && ValidateId("request id", request.request_id) &&
      !std::ranges::contains(ids, request.request_id)) {
    if (ids.size() == kMaxRefusedRequestCount) ids.erase(ids.begin());
    ids.push_back(request.request_id);
    transaction.PutRecord(draft);
  }
  return std::unexpected(std::move(error));
}

// Also aborts the draft if `error` is a conflict with another version.
std::unexpected<Error> RefuseInvalidCommit(DatasetTransaction& transaction,
                                           const DraftRecord& draft,
                                           const wire::CommitRequestT& request,
                                           const Error& error) {
  auto refusal = AddContext(error, std::format("cannot commit draft {:?}", draft.name));
  if (error.code != ErrorCode::kConflict && error.code != ErrorCode::kAlreadyExists)
    return RefuseRequest(transaction, draft, request, refusal.error());
  AbortAttempt(transaction, draft, "refused: " + error.message);
  return refusal;
}

// Stores `version` with the fields that follow from the dataset's earlier versions.
void AppendVersion(DatasetTransaction& transaction, const std::string& owner,
                   VersionRecord version) {
  DatasetHead& head = transaction.MutateHead();
  head.reservation = {};
  // The placeholder of a lost version, which earlier releases stored, has no attempt.
  const bool is_first = head.last_published_at_ms == 0 &&
                        std::ranges::all_of(transaction.state().GetRecords<VersionRecord>(),
                                            &std::string::empty, &VersionRecord::attempt);
  if (is_first && head.creator.empty()) head.creator = owner;
  // A stored head may lack the time. Conditional requests need it to increase whatever the clock
  // does.
  if (const VersionRecord* previous = transaction.state().FindVersion(head.last_version))
    head.last_published_at_ms = std::max(head.last_published_at_ms, previous->published_at_ms);
  head.last_published_at_ms = std::max(head.last_published_at_ms + 1, transaction.now_ms());
  version.published_at_ms = head.last_published_at_ms;
  version.is_indexed_after_epoch_check = true;
  head.last_version = version.number;
  version.creator = head.creator;
  transaction.PutRecord(version);
}

// Makes the next background collection sweep the dataset if `writers` have discarded blobs.
void ScheduleSweep(DatasetHead& head, const std::map<std::string, wire::WriterRequestT>& writers,
                   uint64_t used_blob_count) {
  uint64_t blob_count = 0;
  for (const auto& writer : writers | std::views::values) blob_count += writer.blob_count;
  if (blob_count > used_blob_count) head.unswept_version = head.last_version;
}

// A writer's content cannot change, so the sorted names identify the content of a commit.
std::string ComputeWritersDigest(const std::vector<std::string>& writers) {
  std::string names;
  for (const std::string& writer : writers) names += std::format("{}:{}", writer.size(), writer);
  return EncodeHex(ComputeSha256(AsBytes(names)));
}

// What a commit has read and computed outside its transaction.
struct PreparedCommit {
  const wire::CommitRequestT& request;
  const Permissions& permissions;
  TimePoint start;
  const DatasetState& state;
  const DraftRecord& draft;
  const std::map<std::string, wire::WriterRequestT>& writer_requests;
  const std::string& last_writer;
  const CommitInputs& inputs;
  const CommitVersions& versions;
  bool is_parent_readable = false;
  const Result<MergedManifest>& manifest;
  uint64_t used_blob_count = 0;
  uint64_t overwrite_hash = 0;
  const Status& validation;
};

// Appends the version, or refuses the commit. Returns false if it must be prepared again.
Result<bool> AssignNumber(ServiceContext& context, const PreparedCommit& commit,
                          DatasetTransaction& transaction) {
  const wire::CommitRequestT& request = commit.request;
  const DatasetState& state = commit.state;
  const DraftRecord& draft = commit.draft;
  const CommitInputs& inputs = commit.inputs;
  const CommitVersions& versions = commit.versions;
  const Result<MergedManifest>& manifest = commit.manifest;
  // Checked first, because the merge of a fenced draft fails once its blobs are collected.
  const auto open_draft =
      FindCommittableDraft(transaction.state(), request.attempt, commit.permissions);
  if (!open_draft) return std::unexpected(open_draft.error());
  const DatasetState& current = transaction.state();
  const std::string& last_writer = transaction.GetValue(GetLastWriterKey(request.attempt));
  if (HasNewReservation(state, current) || last_writer != commit.last_writer) return false;
  if (IsStale(versions, current, draft)) {
    transaction.MutateHead().reservation =
        MakeReservation(state, request.attempt, context.runtime.clock().Now() - commit.start);
    return false;
  }
  // With an unreadable parent the draft is aborted, or it would hold that version once deleted.
  if (!manifest && commit.is_parent_readable)
    return RefuseRequest(transaction, **open_draft, request, manifest.error());
  Status status = commit.validation.and_then([&] { return CheckUploadIsCurrent(current, draft); });
  if (status) status = CheckSaveIsCurrent(current, draft, inputs);
  // A recovery can keep the commit and lose a pending setting.
  for (const uint64_t retain_count :
       std::set{current.head.retention.retain_count, current.head.GetDurableRetainCount()}) {
    if (status)
      status = CheckSuccessorsAreRetained(current, request, inputs, context.epoch().number,
                                          retain_count);
  }
  if (!status) return RefuseInvalidCommit(transaction, **open_draft, request, status.error());
  if (std::ranges::contains((*open_draft)->refused_request_ids, request.request_id)) {
    return MakeError(ErrorCode::kConflict,
                     "draft {:?} was incomplete when this commit began; repeat it", draft.name);
  }
  const Result<uint64_t> number = GetNextNumber(context.epoch(), current.head.last_version);
  if (!number) return std::unexpected(number.error());
  const bool is_partial = request.is_partial.value_or(versions.is_parent_partial);
  transaction.SetRecordState(**open_draft, DraftState::kCommitted);
  AppendVersion(transaction, draft.owner,
                {.number = *number,
                 .attempt = request.attempt,
                 .draft = draft.name,
                 .writers_digest = ComputeWritersDigest(request.writers),
                 .manifest_root_base64 = EncodeBase64(manifest->root),
                 .object_count = manifest->totals.object_count,
                 .total_bytes = manifest->totals.byte_count,
                 .is_checkpoint = versions.is_checkpoint,
                 .round_id = context.round_id(),
                 .is_partial = is_partial,
                 .token = draft.has_random_token ? "" : draft.token,
                 .has_random_token = draft.has_random_token,
                 .parent_version = versions.parent == nullptr ? 0 : versions.parent->number,
                 .overwrite_hash = is_partial ? commit.overwrite_hash : 0,
                 .is_whole = !is_partial && (versions.parent == nullptr || versions.is_mark)});
  ScheduleSweep(transaction.MutateHead(), commit.writer_requests, commit.used_blob_count);
  return true;
}

}  // namespace

Task<Result<wire::VersionT>> DraftService::CommitDraft(wire::CommitRequestT request,
                                                       const PeerIdentity& peer) {
  std::ranges::sort(request.writers);
  if (request.writers.empty() ||
      std::ranges::adjacent_find(request.writers) != request.writers.end()) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "a commit must name one or more writers, each once");
  }
  const Permissions permissions(context_.config.grants, peer.name,
                                peer.roles.Contains(Role::kAdmin));
  // A large merge may take any time, but only while the source answers.
  const auto wait_for_outage = [this]() -> Task<Result<wire::VersionT>> {
    co_return std::unexpected(co_await context_.source_probe.WaitForOutage());
  };
  const auto commit_or_abort = [&]() -> Task<Result<wire::VersionT>> {
    const Result<wire::VersionT> version = co_await CompleteCommit(request, permissions);
    if (version || version.error().IsRetryable()) co_return version;
    const Status recorded = co_await RecordAbort(request.dataset, request.attempt);
    if (!recorded) co_return std::unexpected(recorded.error());
    co_return version;
  };
  co_return co_await WhenAny(commit_or_abort(), wait_for_outage());
}

Task<Result<wire::VersionT>> DraftService::CompleteCommit(const wire::CommitRequestT& request,
                                                          const Permissions& permissions) {
  bool is_rolled_forward = false;
  // The state is read again after a failed creation, since a duplicate request may have succeeded.
  for (Status creation;;) {
    const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(request.dataset);
    if (!state) co_return std::unexpected(state.error());
    const VersionRecord* version = FindVersionOfAttempt(**state, request.attempt);
    if (version == nullptr) {
      if (!creation) co_return std::unexpected(creation.error());
      creation = co_await QueueCommit(request, permissions);
      continue;
    }
    if (version->writers_digest != ComputeWritersDigest(request.writers)) {
      co_return MakeError(ErrorCode::kConflict,
                          "draft '{}' was already committed with different writers",
                          version->draft);
    }
    if (version->state != VersionState::kCommitting &&
        (is_rolled_forward ||
         (!(*state)->IsApplyingRetention() && (*state)->head.unstamped_count == 0))) {
      co_await RemoveAttemptDirectoryIfEmpty(context_, request.dataset, request.attempt);
      co_return (co_await CheckRepeatedCommit(context_, **state, *version)).transform([&] {
        return EncodeVersion(request.dataset, *version);
      });
    }
    const Status status = co_await context_.records.RollForward(request.dataset);
    if (!status) co_return std::unexpected(status.error());
    is_rolled_forward = true;
  }
}

Task<Result<DraftService::FinishedWriters>> DraftService::ReadWriters(const std::string& attempt) {
  FinishedWriters writers;
  const std::string prefix = GetWriterKey(attempt);
  // The scan is no snapshot, but the last writer's key is its first.
  const Result<std::vector<CatalogEntry>> entries =
      co_await context_.catalog.ReadRange(MakePrefixRange(prefix));
  if (!entries) co_return std::unexpected(entries.error());
  for (const CatalogEntry& entry : *entries) {
    if (entry.key == GetLastWriterKey(attempt)) {
      writers.last_writer = entry.value;
    } else {
      writers.requests[entry.key.substr(prefix.size())] = DecodeWriter(attempt, entry.value);
    }
  }
  co_return writers;
}

Task<Result<MergedManifest>> DraftService::BuildManifest(const std::string& dataset,
                                                         const DraftRecord& draft,
                                                         const CommitInputs& inputs,
                                                         const Status& parent_audit,
                                                         uint64_t& used_blob_count) {
  const std::vector<WriterFragment>& fragments = inputs.fragments;
  const std::optional<ManifestRoot> base_root = inputs.parent == "" ? std::nullopt : inputs.parent;
  BlobAudit audit(context_.config.source.CountEndpoints());
  std::set<std::string> merge_blobs;
  const auto store_blob = [&, sink = MakeBlobSink(context_.source)](Blob blob) {
    audit.AddBlob(blob.name, blob.GetSize());
    merge_blobs.insert(blob.name);
    return sink(std::move(blob));
  };
  BlobUploader uploader(store_blob,
                        GenerateBlobPrefix(dataset, draft.attempt, context_.runtime.random()));
  const PageLoader loader = context_.MakeBoundedPageLoader();
  Result<MergedManifest> manifest;
  std::array tasks = {
      std::function([&]() -> Task<Status> {
        manifest =
            co_await MergeFragments(context_.runtime, loader, uploader, fragments, base_root);
        co_return DiscardValue(manifest);
      }),
      std::function([&] {
        return ForEachConcurrently(fragments.size(), kFragmentAuditConcurrency, [&](size_t index) {
          return audit.AddManifest(loader, fragments[index].root);
        });
      })};
  Status status = co_await ForEachConcurrently(tasks.size(), tasks.size(),
                                               [&](size_t index) { return tasks[index](); });
  // A rollback must not replace an intact version with a damaged one. A commit on an unreadable
  // version must remove or overwrite the unreadable objects.
  if (status && base_root && (base_root != inputs.newest || !parent_audit))
    status = co_await audit.AddManifest(loader, manifest->root);
  // The watermark precedes the audit, so a disk that passes the audit is replaced only by one that
  // fails every later check. It also names an empty or old disk as the cause of a missing blob.
  if (status || status.error().code == ErrorCode::kNotFound) {
    const Status watermarked = co_await context_.watermarks.AdvanceWatermark();
    if (!watermarked) co_return std::unexpected(watermarked.error());
  }
  used_blob_count = audit.CountBlobs(draft.attempt) - merge_blobs.size();
  if (status) status = co_await audit.CheckBlobsExist(context_.source);
  if (status) co_return manifest;
  if (status.error().code != ErrorCode::kNotFound) co_return std::unexpected(status.error());
  if (!parent_audit) co_return std::unexpected(parent_audit.error());
  co_return MakeError(ErrorCode::kConflict,
                      "cannot commit: the cluster's source lacks data of draft '{}', so a writer "
                      "has used another source or the data was removed: {}",
                      draft.name, status.error().message);
}

Task<Status> DraftService::QueueCommit(const wire::CommitRequestT& request,
                                       const Permissions& permissions) {
  std::erase_if(commit_queues_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<CommitQueue> queue = commit_queues_[request.dataset].lock();
  if (!queue) commit_queues_[request.dataset] = queue = std::make_shared<CommitQueue>();
  const Clock& clock = context_.runtime.clock();
  const TimePoint deadline = clock.Now() + (context_.config.source.retry_timeout / 2);
  const Permit permit = co_await queue->mutex.Acquire();
  // The retries of the previous commit count for this one, so the timeouts do not add up.
  if (clock.Now() < deadline || queue->last_status || !queue->last_status.error().IsRetryable())
    queue->last_status = co_await CreateVersion(request, permissions);
  co_return queue->last_status;
}

Task<Status> DraftService::CreateVersion(const wire::CommitRequestT& request,
                                         const Permissions& permissions) {
  Clock& clock = context_.runtime.clock();
  CommitReservation reservation;
  for (TimePoint reservation_end;;) {
    const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(request.dataset);
    if (!state) co_return std::unexpected(state.error());
    if (std::exchange(reservation, (*state)->head.reservation) != (*state)->head.reservation)
      reservation_end = clock.Now() + (reservation.duration_ms * 1ms);
    if (reservation.attempt != request.attempt && FindOpenDraft(**state, reservation.attempt) &&
        clock.Now() < reservation_end) {
      co_await clock.Sleep(kReservationPollInterval);
      continue;
    }
    const Result<bool> is_created = co_await TryCreateVersion(**state, request, permissions);
    if (is_created.value_or(false)) co_return {};
    if (is_created) continue;
    // The caller's next draft must begin with the version that this one conflicts with.
    if ((*state)->HasPendingChanges() && !is_created.error().IsRetryable())
      std::ignore = co_await context_.records.RollForward(request.dataset);
    co_return std::unexpected(is_created.error());
  }
}

Task<Result<bool>> DraftService::TryCreateVersion(const DatasetState& state,
                                                  const wire::CommitRequestT& request,
                                                  const Permissions& permissions) {
  const TimePoint start = context_.runtime.clock().Now();
  const Result<const DraftRecord*> draft = FindOpenDraft(state, request.attempt);
  if (!draft) co_return std::unexpected(draft.error());
  const auto writers = co_await ReadWriters(request.attempt);
  if (!writers) co_return std::unexpected(writers.error());
  Result<CommitInputs> inputs = SelectWriters(writers->requests, **draft, request);
  const auto refuse_writers = [&](DatasetTransaction& transaction) -> Result<bool> {
    const auto open_draft = FindOpenDraft(transaction.state(), request.attempt);
    if (!open_draft) return std::unexpected(open_draft.error());
    return RefuseRequest(transaction, **open_draft, request, inputs.error());
  };
  if (!inputs)
    co_return co_await context_.datasets.UpdateRecords(request.dataset, 1, refuse_writers);

  const CommitVersions versions = SelectVersions(state, **draft, request, *inputs);

  const Status parent_audit = co_await AuditParent(context_.auditor, state, versions.parent);
  uint64_t used_blob_count = 0;
  const Result<MergedManifest> manifest =
      co_await BuildManifest(request.dataset, **draft, *inputs, parent_audit, used_blob_count);
  uint64_t overwrite_hash = 0;
  inputs->on_replacement = [&](std::string_view key, bool is_removal) {
    overwrite_hash = AddReplacedKey(overwrite_hash, (*draft)->name, key, is_removal);
  };
  Status valid = DiscardValue(manifest);
  if (valid)
    valid = co_await ValidateManifest(context_.MakeBoundedPageLoader(), **draft, versions, *inputs,
                                      *manifest);
  if (valid && !(*draft)->has_random_token)
    valid = co_await unknown_tokens_.CheckAttemptIsNew(state, (*draft)->name, &*inputs);
  Status recorded;
  if (valid)
    recorded = co_await SaveAttempt(context_.source, request.dataset, **draft,
                                    ComputeWritersDigest(request.writers), writers->requests);
  if (recorded && !versions.is_independent && IsNewestPending(state))
    recorded = co_await context_.records.RollForward(request.dataset);
  if (!recorded) co_return std::unexpected(recorded.error());

  const PreparedCommit commit{.request = request,
                              .permissions = permissions,
                              .start = start,
                              .state = state,
                              .draft = **draft,
                              .writer_requests = writers->requests,
                              .last_writer = writers->last_writer,
                              .inputs = *inputs,
                              .versions = versions,
                              .is_parent_readable = parent_audit.has_value(),
                              .manifest = manifest,
                              .used_blob_count = used_blob_count,
                              .overwrite_hash = overwrite_hash,
                              .validation = valid};
  const auto assign_number = [&](DatasetTransaction& transaction) {
    return AssignNumber(context_, commit, transaction);
  };
  co_return co_await context_.datasets.UpdateRecords(request.dataset, 2, assign_number,
                                                     {GetLastWriterKey(request.attempt)});
}

}  // namespace tidepool
