#include "meta/draft_service.h"

#include <algorithm>
#include <array>
#include <map>
#include <utility>

#include "base/base64.h"
#include "base/checksum.h"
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

std::optional<ManifestRoot> GetBaseRoot(const DatasetState& state, const DraftRecord& draft) {
  const VersionRecord* base = state.FindVersion(draft.base_version);
  if (base == nullptr) return std::nullopt;
  return DecodeBase64(base->manifest_root_base64);
}

wire::DraftT EncodeDraft(const DatasetState& state, const DraftRecord& draft, std::string source) {
  return {.dataset = state.name,
          .name = draft.name,
          .attempt = draft.attempt,
          .base_version = draft.base_version,
          .base_manifest_root = GetBaseRoot(state, draft).value_or(""),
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
                    .owner = permissions.name()};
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
      transaction.PutValue(key, request.fragment);
    } else if (GetFragmentTotals(recorded) != *totals) {
      return MakeError(ErrorCode::kConflict, "writer '{}' already finished with different content",
                       request.writer);
    }
    return {};
  };
  co_return co_await context_.datasets.UpdateKeys(request.dataset, {key}, record_fragment);
}

Task<Result<wire::VersionT>> DraftService::CommitDraft(wire::CommitRequestT request) {
  std::ranges::sort(request.writers);
  if (request.writers.empty() ||
      std::ranges::adjacent_find(request.writers) != request.writers.end()) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "a commit must name one or more writers, each once");
  }
  bool is_rolled_forward = false;
  // The state is read again after a failed creation, since a duplicate request may have succeeded.
  for (Status creation;;) {
    const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(request.dataset);
    if (!state) co_return std::unexpected(state.error());
    const VersionRecord* version = FindVersionOfAttempt(**state, request.attempt);
    if (version == nullptr) {
      if (!creation) co_return std::unexpected(creation.error());
      if (request.should_rebase) {
        creation = co_await CreateRebasedVersion(request);
      } else {
        creation = DiscardValue(co_await CreateVersion(**state, request));
      }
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

Task<Result<std::vector<WriterFragment>>> DraftService::ReadFragments(
    const wire::CommitRequestT& request) {
  const std::string prefix = GetWriterKey(request.attempt);
  std::map<std::string, ManifestRoot> finished;
  const Status status =
      co_await context_.catalog.ScanPrefix(prefix, [&](CatalogEntry& entry) -> Status {
        finished[entry.key.substr(prefix.size())] = std::move(entry.value);
        return {};
      });
  if (!status) co_return std::unexpected(status.error());
  std::vector<WriterFragment> fragments;
  for (const std::string& writer : request.writers) {
    if (!finished.contains(writer)) {
      co_return MakeError(ErrorCode::kConflict, "cannot commit: writer {:?} has not finished",
                          writer);
    }
    fragments.emplace_back(writer, std::move(finished[writer]));
  }
  co_return fragments;
}

Task<Result<MergedManifest>> DraftService::BuildManifest(const wire::CommitRequestT& request,
                                                         const DraftRecord& draft,
                                                         const VersionRecord* base,
                                                         std::vector<WriterFragment> fragments) {
  std::vector<WriterFragment> inputs = fragments;
  std::optional<ManifestRoot> base_root;
  if (base != nullptr && request.allows_overwrite) {
    base_root = DecodeBase64(base->manifest_root_base64);
  } else if (base != nullptr) {
    // As one more writer, the base may share no key with the others.
    inputs.emplace_back(std::format("version {}", base->number),
                        DecodeBase64(base->manifest_root_base64));
  }
  BlobAudit audit;
  const auto store_blob = [&, sink = MakeBlobSink(context_.source)](std::string name, Buffer bytes,
                                                                    ChunkKind kind) {
    audit.AddBlob(name);
    return sink(std::move(name), std::move(bytes), kind);
  };
  BlobUploader uploader(
      store_blob, GenerateBlobPrefix(request.dataset, draft.attempt, context_.runtime.random()));
  const PageLoader loader = context_.MakeBoundedPageLoader();
  Result<MergedManifest> manifest;
  std::array tasks = {std::function([&]() -> Task<Status> {
                        manifest = co_await MergeFragments(context_.runtime, loader, uploader,
                                                           std::move(inputs), base_root);
                        co_return DiscardValue(manifest);
                      }),
                      std::function([&] {
                        return ForEachConcurrently(
                            fragments.size(), kFragmentAuditConcurrency, [&](size_t index) {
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

Task<Status> DraftService::CreateRebasedVersion(const wire::CommitRequestT& request) {
  std::erase_if(rebase_mutexes_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Semaphore> mutex = rebase_mutexes_[request.dataset].lock();
  if (!mutex) rebase_mutexes_[request.dataset] = mutex = std::make_shared<Semaphore>(1);
  const Permit permit = co_await mutex->Acquire();
  while (true) {
    const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(request.dataset);
    if (!state) co_return std::unexpected(state.error());
    const Result<bool> is_created = co_await CreateVersion(**state, request);
    if (is_created.value_or(true)) co_return DiscardValue(is_created);
  }
}

Task<Result<bool>> DraftService::CreateVersion(const DatasetState& state,
                                               const wire::CommitRequestT& request) {
  const Result<const DraftRecord*> draft = FindOpenDraft(state, request.attempt);
  if (!draft) co_return std::unexpected(draft.error());
  Result<std::vector<WriterFragment>> fragments = co_await ReadFragments(request);
  if (!fragments) co_return std::unexpected(fragments.error());
  const VersionRecord* base =
      request.should_rebase ? FindNewestVersion(state) : state.FindVersion((*draft)->base_version);
  const Result<MergedManifest> manifest =
      co_await BuildManifest(request, **draft, base, std::move(*fragments));

  const auto assign_number = [&](DatasetTransaction& transaction) -> Result<bool> {
    // Checked first, because the merge of a fenced draft fails once its blobs are collected.
    const auto open_draft = FindOpenDraft(transaction.state(), request.attempt);
    if (!open_draft) return std::unexpected(open_draft.error());
    // Nothing pins this base, but no collector removes a version that is still the newest.
    if (request.should_rebase &&
        GetAttempt(FindNewestVersion(transaction.state())) != GetAttempt(base))
      return false;
    if (!manifest) return std::unexpected(manifest.error());
    // Retention would delete a real version in favor of an empty one.
    if (base == nullptr && !request.should_rebase && manifest->totals.object_count == 0) {
      return MakeError(
          ErrorCode::kInvalidArgument,
          "cannot commit draft {:?}: no writer has objects, and it has no base version",
          (*draft)->name);
    }
    transaction.SetRecordState(**open_draft, DraftState::kCommitted);
    if (transaction.state().head.last_version == 0)
      transaction.MutateHead().creator = (*draft)->owner;
    transaction.PutRecord(VersionRecord{.number = ++transaction.MutateHead().last_version,
                                        .attempt = request.attempt,
                                        .draft = (*draft)->name,
                                        .writers_digest = ComputeWritersDigest(request.writers),
                                        .manifest_root_base64 = EncodeBase64(manifest->root),
                                        .object_count = manifest->totals.object_count,
                                        .total_bytes = manifest->totals.byte_count,
                                        .is_checkpoint = (*draft)->is_checkpoint,
                                        .published_at_ms = transaction.now_ms(),
                                        .round_id = context_.round_id(),
                                        .is_partial = request.is_partial,
                                        .creator = transaction.state().head.creator});
    return true;
  };
  co_return co_await context_.datasets.UpdateRecords(request.dataset, 2, assign_number);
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
