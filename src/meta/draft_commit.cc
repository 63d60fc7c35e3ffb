// The methods of DraftService that turn a draft into a version.
#include <algorithm>
#include <array>
#include <utility>

#include "base/base64.h"
#include "base/checksum.h"
#include "base/serialization.h"
#include "format/blob_name.h"
#include "meta/blob_audit.h"
#include "meta/draft_service.h"
#include "meta/version_service.h"

namespace tidepool {
namespace {

constexpr size_t kFragmentAuditConcurrency = 128;
constexpr Duration kReservationPollInterval = 5ms;
constexpr Duration kMaxReservation = 60s;

// Returns the version that is the latest once every numbered commit is visible, or null.
const VersionRecord* FindNewestVersion(const DatasetState& state) {
  return state.FindLastRecord<VersionRecord>(
      [](const VersionRecord& version) { return version.state < VersionState::kDeleted; });
}

std::string_view GetAttempt(const VersionRecord* version) {
  return version == nullptr ? std::string_view() : version->attempt;
}

// Returns null if it is collected, which is possible unless it is also the draft's base.
const VersionRecord* FindExpectedVersion(const DatasetState& state, const DraftRecord& draft) {
  const VersionRecord* version = state.FindVersion(draft.GetExpectedVersion());
  return version != nullptr && version->state < VersionState::kCollecting ? version : nullptr;
}

// Returns the fragments and expectations of `names`, which must be the `finished` writers.
Result<CommitInputs> SelectWriters(const std::map<std::string, wire::WriterRequestT>& finished,
                                   const std::vector<std::string>& names) {
  CommitInputs inputs;
  for (const std::string& name : names) {
    if (!finished.contains(name))
      return MakeError(ErrorCode::kConflict, "cannot commit: writer {:?} has not finished", name);
  }
  for (const auto& [name, writer] : finished) {
    inputs.unchanged_patterns.append_range(writer.unchanged_patterns);
    if (std::ranges::binary_search(names, name)) {
      inputs.fragments.emplace_back(name, writer.fragment);
    } else if (GetFragmentTotals(writer.fragment) != ManifestTotals()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "cannot commit: the list of writers omits {:?}, whose objects would be lost",
                       name);
    }
  }
  return inputs;
}

// What a commit takes from the versions of one state of the dataset.
struct CommitVersions {
  const VersionRecord* newest = nullptr;
  const VersionRecord* expected = nullptr;
  bool is_independent = false;  // The commit uses neither of them.
  bool is_parent_partial = false;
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
  // A commit on a numbered base would revert every version that the draft has not seen.
  if (!inputs.is_rebased && parent != nullptr && newest != nullptr &&
      newest->number > draft.GetExpectedVersion()) {
    inputs.unchanged_patterns = {""};
  }
  return {.newest = newest,
          .expected = expected,
          .is_independent = !inputs.parent && inputs.unchanged_patterns.empty(),
          .is_parent_partial = parent != nullptr && parent->is_partial};
}

// Nothing pins `versions`, but no collector has touched one that `state` still has in its role.
bool IsStale(const CommitVersions& versions, const DatasetState& state, const DraftRecord& draft) {
  return !versions.is_independent &&
         (GetAttempt(FindNewestVersion(state)) != GetAttempt(versions.newest) ||
          GetAttempt(FindExpectedVersion(state, draft)) != GetAttempt(versions.expected));
}

// A collected version counts as empty, which protects the keys that a commit changes but cannot
// prove that its patterns are unchanged.
Status CheckExpectedVersionExists(const DraftRecord& draft, const CommitVersions& versions,
                                  const CommitInputs& inputs) {
  if (versions.expected != nullptr || draft.expected_version == 0 ||
      inputs.unchanged_patterns.empty()) {
    return {};
  }
  return MakeError(ErrorCode::kConflict, "version {}, which it expects, was collected",
                   draft.expected_version);
}

// A writer's content cannot change, so the sorted names identify the content of a commit.
std::string ComputeWritersDigest(const std::vector<std::string>& writers) {
  std::string names;
  for (const std::string& writer : writers) names += std::format("{}:{}", writer.size(), writer);
  return EncodeHex(ComputeSha256(AsBytes(names)));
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
  bool is_rolled_forward = false;
  // The state is read again after a failed creation, since a duplicate request may have succeeded.
  for (Status creation;;) {
    const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(request.dataset);
    if (!state) co_return std::unexpected(state.error());
    const VersionRecord* version = FindVersionOfAttempt(**state, request.attempt);
    if (version == nullptr) {
      if (!creation) co_return std::unexpected(creation.error());
      creation = co_await CreateVersion(request, permissions);
      continue;
    }
    if (version->writers_digest != ComputeWritersDigest(request.writers)) {
      co_return MakeError(ErrorCode::kConflict,
                          "draft '{}' was already committed with different writers",
                          version->draft);
    }
    if (version->state != VersionState::kCommitting &&
        (is_rolled_forward || !(*state)->IsApplyingRetention()))
      co_return EncodeVersion(request.dataset, *version);
    const Status status = co_await context_.records.RollForward(request.dataset);
    if (!status) co_return std::unexpected(status.error());
    is_rolled_forward = true;
  }
}

Task<Result<std::map<std::string, wire::WriterRequestT>>> DraftService::ReadWriters(
    const std::string& attempt) {
  std::map<std::string, wire::WriterRequestT> writers;
  const std::string prefix = GetWriterKey(attempt);
  const auto add_writer = [&](CatalogEntry& entry) -> Status {
    if (entry.key != GetLastWriterKey(attempt))
      writers[entry.key.substr(prefix.size())] = DecodeWriter(attempt, entry.value);
    return {};
  };
  const Status status = co_await context_.catalog.ScanPrefix(prefix, add_writer);
  co_return status.transform([&] { return std::move(writers); });
}

Task<Result<MergedManifest>> DraftService::BuildManifest(const std::string& dataset,
                                                         const DraftRecord& draft,
                                                         const CommitInputs& inputs) {
  const std::vector<WriterFragment>& fragments = inputs.fragments;
  const std::optional<ManifestRoot> base_root = inputs.parent == "" ? std::nullopt : inputs.parent;
  BlobAudit audit;
  const auto store_blob = [&, sink = MakeBlobSink(context_.source)](std::string name, Buffer bytes,
                                                                    ChunkKind kind) {
    audit.AddBlob(name);
    return sink(std::move(name), std::move(bytes), kind);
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
  // The stamp precedes the audit, so a disk that passes the audit is replaced only by one that
  // fails every later check. It also names an empty or old disk as the cause of a missing blob.
  if (status || status.error().code == ErrorCode::kNotFound) {
    const Status stamped = co_await context_.stamps.AdvanceStamp();
    if (!stamped) co_return std::unexpected(stamped.error());
  }
  if (status) status = co_await audit.CheckBlobsExist(context_.source);
  if (status) co_return manifest;
  if (status.error().code != ErrorCode::kNotFound) co_return std::unexpected(status.error());
  co_return MakeError(ErrorCode::kConflict,
                      "cannot commit: the cluster's source lacks data of draft '{}', so a writer "
                      "has used another source or the data was removed: {}",
                      draft.name, status.error().message);
}

Task<Status> DraftService::CreateVersion(const wire::CommitRequestT& request,
                                         const Permissions& permissions) {
  std::erase_if(commit_mutexes_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Semaphore> mutex = commit_mutexes_[request.dataset].lock();
  if (!mutex) commit_mutexes_[request.dataset] = mutex = std::make_shared<Semaphore>(1);
  const Permit permit = co_await mutex->Acquire();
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
  Result<CommitInputs> inputs = SelectWriters(*writers, request.writers);
  if (!inputs) co_return std::unexpected(inputs.error());

  const CommitVersions versions = SelectVersions(state, **draft, request, *inputs);

  const Result<MergedManifest> manifest = co_await BuildManifest(request.dataset, **draft, *inputs);
  Status valid = DiscardValue(manifest);
  if (valid) {
    inputs->merged = manifest->root;
    valid = co_await ValidateCommit(context_.MakeBoundedPageLoader(), *inputs);
  }
  if (valid) valid = CheckExpectedVersionExists(**draft, versions, *inputs);

  const auto assign_number = [&](DatasetTransaction& transaction) -> Result<bool> {
    // Checked first, because the merge of a fenced draft fails once its blobs are collected.
    const auto open_draft = FindOpenDraft(transaction.state(), request.attempt);
    if (!open_draft) return std::unexpected(open_draft.error());
    // Checked here, because a concurrent commit can give the dataset its creator.
    if (Status allowed = permissions.CheckPublish(transaction.state()); !allowed)
      return std::unexpected(allowed.error());
    const DatasetState& current = transaction.state();
    const std::string& last_writer = transaction.GetValue(GetLastWriterKey(request.attempt));
    if ((current.head.reservation != state.head.reservation &&
         !current.head.reservation.attempt.empty()) ||
        (!last_writer.empty() && !writers->contains(last_writer))) {
      return false;
    }
    if (IsStale(versions, current, **draft)) {
      const Duration elapsed = context_.runtime.clock().Now() - start;
      transaction.MutateHead().reservation = {request.attempt,
                                              std::min(2 * elapsed, kMaxReservation) / 1ms};
      return false;
    }
    if (!manifest) return std::unexpected(manifest.error());
    if (!valid) {
      // The refusal is final: a delayed duplicate of the request must not apply the draft later.
      if (!valid.error().IsRetryable())
        AbortAttempt(transaction, **open_draft, "refused: " + valid.error().message);
      return AddContext(valid.error(), std::format("cannot commit draft {:?}", (*draft)->name));
    }
    // Retention would delete a real version in favor of an empty one.
    if (!inputs->parent && manifest->totals.object_count == 0) {
      return MakeError(
          ErrorCode::kInvalidArgument,
          "cannot commit draft {:?}: no writer has objects, and it has no base version",
          (*draft)->name);
    }
    transaction.SetRecordState(**open_draft, DraftState::kCommitted);
    transaction.MutateHead().reservation = {};
    if (transaction.state().head.last_version == 0)
      transaction.MutateHead().creator = (*draft)->owner;
    transaction.PutRecord(
        VersionRecord{.number = ++transaction.MutateHead().last_version,
                      .attempt = request.attempt,
                      .draft = (*draft)->name,
                      .writers_digest = ComputeWritersDigest(request.writers),
                      .manifest_root_base64 = EncodeBase64(manifest->root),
                      .object_count = manifest->totals.object_count,
                      .total_bytes = manifest->totals.byte_count,
                      .is_checkpoint = (*draft)->is_checkpoint,
                      .published_at_ms = transaction.now_ms(),
                      .round_id = context_.round_id(),
                      .is_partial = request.is_partial.value_or(versions.is_parent_partial),
                      .creator = transaction.state().head.creator});
    return true;
  };
  co_return co_await context_.datasets.UpdateRecords(request.dataset, 2, assign_number,
                                                     {GetLastWriterKey(request.attempt)});
}

}  // namespace tidepool
