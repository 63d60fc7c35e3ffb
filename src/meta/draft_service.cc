#include "meta/draft_service.h"

#include <algorithm>
#include <array>
#include <map>
#include <utility>

#include "base/base64.h"
#include "base/checksum.h"
#include "base/serialization.h"
#include "format/blob_name.h"
#include "meta/blob_audit.h"
#include "meta/version_service.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

constexpr size_t kFragmentAuditConcurrency = 128;

Result<const DraftRecord*> FindOpenDraft(const DatasetState& state, const std::string& attempt) {
  const auto* draft = state.FindRecord<DraftRecord>(attempt);
  if (draft == nullptr) {
    return MakeError(ErrorCode::kConflict, "draft attempt {:?} of dataset '{}' is not open",
                     attempt, state.name);
  }
  if (draft->state == DraftState::kOpen) return draft;
  return MakeError(
      ErrorCode::kConflict, "draft '{}' of dataset '{}' was {}", draft->name, state.name,
      draft->state == DraftState::kCommitted ? "already committed" : draft->abort_reason);
}

const VersionRecord* FindVersionOfAttempt(const DatasetState& state, const std::string& attempt) {
  return state.FindLastRecord<VersionRecord>(
      [&](const VersionRecord& version) { return version.attempt == attempt; });
}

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
  const VersionRecord* version = state.FindVersion(draft.expected_version);
  return version != nullptr && version->state < VersionState::kCollecting ? version : nullptr;
}

ManifestRoot GetRoot(const VersionRecord* version) {
  return version == nullptr ? ManifestRoot() : DecodeBase64(version->manifest_root_base64);
}

wire::DraftT EncodeDraft(const DatasetState& state, const DraftRecord& draft, std::string source) {
  return {.dataset = state.name,
          .name = draft.name,
          .attempt = draft.attempt,
          .base_version = draft.base_version,
          .base_manifest_root = GetRoot(state.FindVersion(draft.base_version)),
          .is_checkpoint = draft.is_checkpoint,
          .source = std::move(source)};
}

// Checks that `request` may share the attempt `draft`, which has its name and token.
Status CheckJoin(const DatasetState& state, const DraftRecord& draft,
                 const wire::DraftRequestT& request) {
  if (draft.state >= DraftState::kAborted)
    return std::unexpected(FindOpenDraft(state, draft.attempt).error());
  const bool has_same_base = request.base_version == kLatestVersion
                                 ? draft.base_version != 0
                                 : request.base_version.value_or(0) == draft.base_version;
  if (has_same_base) return {};
  return MakeError(ErrorCode::kConflict, "draft '{}' was opened with a different base version",
                   draft.name);
}

// Opens `attempt` and fences the open attempt of the same name.
Result<DraftRecord> StartAttempt(DatasetTransaction& transaction,
                                 const wire::DraftRequestT& request, std::string attempt,
                                 const Permissions& permissions) {
  DraftRecord draft{.attempt = std::move(attempt),
                    .name = request.name,
                    .token = request.token,
                    .is_checkpoint = request.is_checkpoint,
                    .created_at_ms = transaction.now_ms(),
                    .owner = permissions.name(),
                    .is_base_latest = request.base_version == kLatestVersion};
  if (const auto latest = transaction.state().ResolveVersion(kLatestVersion))
    draft.expected_version = (*latest)->number;
  if (request.base_version) {
    const auto base = transaction.state().ResolveVersion(*request.base_version);
    if (!base) return AddContext(base.error(), "base version");
    draft.base_version = (*base)->number;
  }
  const auto* previous =
      transaction.state().FindLastRecord<DraftRecord>([&](const DraftRecord& other) {
        return other.name == request.name && other.state == DraftState::kOpen;
      });
  if (previous != nullptr) {
    if (const Status allowed = permissions.CheckDraft(transaction.state(), *previous); !allowed)
      return std::unexpected(allowed.error());
    AbortAttempt(transaction, *previous, "fenced by a newer attempt");
  }
  ++transaction.MutateHead().attempt_count;
  transaction.PutRecord(draft);
  return draft;
}

Result<ManifestTotals> GetFragmentTotals(std::string_view fragment) {
  return ManifestPage::ParseRoot(fragment).transform(
      [](const ManifestPagePtr& page) { return page->summary().totals; });
}

Result<wire::WriterRequestT> DecodeWriter(std::string_view value) {
  return Deserialize<wire::WriterRequestT>(AsBytes(value));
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

// A writer's content cannot change, so the sorted names identify the content of a commit.
std::string ComputeWritersDigest(const std::vector<std::string>& writers) {
  std::string names;
  for (const std::string& writer : writers) names += std::format("{}:{}", writer.size(), writer);
  return EncodeHex(ComputeSha256(AsBytes(names)));
}

}  // namespace

std::string FormatAttemptPrefix(uint64_t epoch_number, uint64_t attempt_number) {
  return std::format("{:04x}{:08x}", epoch_number, attempt_number);
}

void AbortAttempt(DatasetTransaction& transaction, DraftRecord draft, std::string reason) {
  draft.abort_reason = std::move(reason);
  transaction.SetRecordState(std::move(draft), DraftState::kAborted);
}

Task<Result<wire::DraftT>> DraftService::BeginDraft(wire::DraftRequestT request,
                                                    const PeerIdentity& peer) {
  Status valid = ValidateLabel("draft name", request.name);
  if (valid) valid = ValidateLabel("attempt token", request.token);
  if (!valid) co_return std::unexpected(valid.error());

  const Permissions permissions(context_.config.grants, peer.name,
                                peer.roles.Contains(Role::kAdmin));
  const auto begin_draft = [&](DatasetTransaction& transaction) -> Result<wire::DraftT> {
    const auto encode = [&](const DraftRecord& draft) {
      return EncodeDraft(transaction.state(), draft, context_.SerializeLocation());
    };
    const auto* shared =
        transaction.state().FindLastRecord<DraftRecord>([&](const DraftRecord& draft) {
          return draft.name == request.name && draft.token == request.token;
        });
    if (shared != nullptr) {
      return permissions.CheckDraft(transaction.state(), *shared)
          .and_then([&] { return CheckJoin(transaction.state(), *shared, request); })
          .transform([&] { return encode(*shared); });
    }
    if (const Status space = context_.space.CheckSpaceForDraft(); !space)
      return std::unexpected(space.error());
    std::string attempt =
        FormatAttemptPrefix(context_.epoch().number, transaction.state().head.attempt_count + 1);
    attempt += GenerateId(context_.runtime.random()).substr(attempt.size());
    return StartAttempt(transaction, request, std::move(attempt), permissions).transform(encode);
  };
  co_return co_await context_.datasets.UpdateRecords(request.dataset, 2, begin_draft);
}

Task<Result<wire::DraftT>> DraftService::JoinDraft(wire::AttemptRequestT request) {
  const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(request.dataset);
  if (!state) co_return std::unexpected(state.error());
  co_return FindOpenDraft(**state, request.attempt).transform([&](const DraftRecord* draft) {
    return EncodeDraft(**state, *draft, context_.SerializeLocation());
  });
}

Task<Status> DraftService::FinishWriter(wire::WriterRequestT request) {
  if (Status valid = ValidateId("attempt", request.attempt); !valid) co_return valid;
  if (Status valid = ValidateLabel("writer name", request.writer); !valid) co_return valid;
  const Result<ManifestTotals> totals = GetFragmentTotals(request.fragment);
  if (!totals) co_return AddContext(totals.error(), "manifest fragment");
  if (GetPatternsSize(request.unchanged_patterns) > kMaxPatternsSize) {
    co_return MakeError(ErrorCode::kInvalidArgument, "unchanged_patterns exceeds {} bytes",
                        kMaxPatternsSize);
  }

  const std::string key = GetWriterKey(request.attempt, request.writer);
  const auto record_fragment = [&](DatasetTransaction& transaction) -> Status {
    const std::string& recorded = transaction.GetValue(key);
    const auto draft = FindOpenDraft(transaction.state(), request.attempt);
    // A retry may arrive after another process has committed this writer's fragment.
    if (!draft && (recorded.empty() ||
                   FindVersionOfAttempt(transaction.state(), request.attempt) == nullptr)) {
      return std::unexpected(draft.error());
    }
    if (recorded.empty()) {
      transaction.PutValue(key, std::string(AsString(Serialize(request).span())));
      transaction.PutValue(GetLastWriterKey(request.attempt), request.writer);
    } else if (GetFragmentTotals(DecodeWriter(recorded).value_or({}).fragment) != *totals) {
      return MakeError(ErrorCode::kConflict, "writer '{}' already finished with different content",
                       request.writer);
    }
    return {};
  };
  co_return co_await context_.datasets.UpdateKeys(request.dataset, {key}, record_fragment);
}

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
      creation = co_await TryCreateVersion(request, permissions);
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
  const auto add_writer = [&](CatalogEntry& entry) -> Status {
    if (entry.key == GetLastWriterKey(attempt)) return {};
    return DecodeWriter(entry.value).transform([&](const wire::WriterRequestT& writer) {
      writers[writer.writer] = writer;
    });
  };
  const Status status = co_await context_.catalog.ScanPrefix(GetWriterKey(attempt), add_writer);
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

Task<Status> DraftService::TryCreateVersion(const wire::CommitRequestT& request,
                                            const Permissions& permissions) {
  std::erase_if(commit_mutexes_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Semaphore> mutex = commit_mutexes_[request.dataset].lock();
  if (!mutex) commit_mutexes_[request.dataset] = mutex = std::make_shared<Semaphore>(1);
  const Permit permit = co_await mutex->Acquire();

  const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(request.dataset);
  if (!state) co_return std::unexpected(state.error());
  const Result<const DraftRecord*> draft = FindOpenDraft(**state, request.attempt);
  if (!draft) co_return std::unexpected(draft.error());
  const auto writers = co_await ReadWriters(request.attempt);
  if (!writers) co_return std::unexpected(writers.error());
  Result<CommitInputs> inputs = SelectWriters(*writers, request.writers);
  if (!inputs) co_return std::unexpected(inputs.error());

  inputs->is_rebased = request.should_rebase || (*draft)->is_base_latest;
  inputs->allows_overwrite = request.allows_overwrite;
  const VersionRecord* newest = FindNewestVersion(**state);
  const VersionRecord* expected = FindExpectedVersion(**state, **draft);
  const VersionRecord* parent =
      inputs->is_rebased ? newest : (*state)->FindVersion((*draft)->base_version);
  if (inputs->is_rebased || parent != nullptr) inputs->parent = GetRoot(parent);
  inputs->newest = GetRoot(newest);
  inputs->expected = GetRoot(expected);
  // A commit on a numbered base would revert every version that the draft has not seen.
  if (!inputs->is_rebased && parent != nullptr && newest != nullptr &&
      newest->number > (*draft)->expected_version) {
    inputs->unchanged_patterns = {""};
  }
  const bool depends_on_newest = inputs->parent || !inputs->unchanged_patterns.empty();

  const Result<MergedManifest> manifest = co_await BuildManifest(request.dataset, **draft, *inputs);
  Status valid = DiscardValue(manifest);
  if (valid) {
    inputs->merged = manifest->root;
    valid = co_await ValidateCommit(context_.MakeBoundedPageLoader(), *inputs);
  }
  if (valid && expected == nullptr && (*draft)->expected_version != 0 &&
      !inputs->unchanged_patterns.empty()) {
    valid = MakeError(ErrorCode::kConflict, "version {}, which it expects, was collected",
                      (*draft)->expected_version);
  }

  const auto assign_number = [&](DatasetTransaction& transaction) -> Status {
    // Checked first, because the merge of a fenced draft fails once its blobs are collected.
    const auto open_draft = FindOpenDraft(transaction.state(), request.attempt);
    if (!open_draft) return std::unexpected(open_draft.error());
    // The dataset may have gained a creator since the request was authorized.
    if (Status allowed = permissions.CheckPublish(transaction.state()); !allowed) return allowed;
    // Nothing pins these versions, but no collector has touched one that is still found.
    const DatasetState& current = transaction.state();
    const bool is_stale = GetAttempt(FindNewestVersion(current)) != GetAttempt(newest) ||
                          GetAttempt(FindExpectedVersion(current, **draft)) != GetAttempt(expected);
    if ((depends_on_newest && is_stale) ||
        !writers->contains(transaction.GetValue(GetLastWriterKey(request.attempt)))) {
      return {};
    }
    if (!manifest) return valid;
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
    if (transaction.state().head.last_version == 0)
      transaction.MutateHead().creator = (*draft)->owner;
    transaction.PutRecord(VersionRecord{
        .number = ++transaction.MutateHead().last_version,
        .attempt = request.attempt,
        .draft = (*draft)->name,
        .writers_digest = ComputeWritersDigest(request.writers),
        .manifest_root_base64 = EncodeBase64(manifest->root),
        .object_count = manifest->totals.object_count,
        .total_bytes = manifest->totals.byte_count,
        .is_checkpoint = (*draft)->is_checkpoint,
        .published_at_ms = transaction.now_ms(),
        .round_id = context_.round_id(),
        .is_partial = request.is_partial.value_or(parent != nullptr && parent->is_partial),
        .creator = transaction.state().head.creator});
    return {};
  };
  const Status status = co_await context_.datasets.UpdateRecords(
      request.dataset, 2, assign_number, {GetLastWriterKey(request.attempt)});
  // The caller's next draft must begin with the version that this one conflicts with.
  if (!status && newest != nullptr && !newest->IsVisible())
    std::ignore = co_await context_.records.RollForward(request.dataset);
  co_return status;
}

Task<Status> DraftService::AbortDraft(wire::AttemptRequestT request) {
  const auto abort_draft = [&](DatasetTransaction& transaction) -> Status {
    if (const VersionRecord* version = FindVersionOfAttempt(transaction.state(), request.attempt)) {
      return MakeError(ErrorCode::kConflict, "draft '{}' was already committed as version {}",
                       version->draft, version->number);
    }
    if (const auto draft = FindOpenDraft(transaction.state(), request.attempt))
      AbortAttempt(transaction, **draft, "aborted");
    return {};
  };
  co_return co_await context_.datasets.UpdateRecords(request.dataset, 1, abort_draft);
}

}  // namespace tidepool
