#include "meta/drafts/draft_service.h"

#include <algorithm>
#include <unordered_set>
#include <utility>

#include "base/base64.h"
#include "base/checksum.h"
#include "base/serialization.h"
#include "control/protocol.h"
#include "format/blob_name.h"
#include "format/label.h"
#include "format/manifest_walk.h"
#include "meta/drafts/attempt_directory.h"
#include "meta/drafts/attempt_records.h"
#include "meta/records/ownership.h"
#include "meta/records/source_records.h"
#include "source/source_identity.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

// After this time a draft opens without the result, and its writer probes the store itself.
constexpr Duration kChecksumProbeTimeout = 1s;

wire::DraftT EncodeDraft(const DatasetState& state, const DraftRecord& draft, std::string source) {
  const VersionRecord* version =
      draft.state == DraftState::kCommitted ? FindVersionOfAttempt(state, draft.attempt) : nullptr;
  const VersionRecord* base = state.FindVersion(draft.base_version);
  return {.dataset = state.name,
          .name = draft.name,
          .attempt = draft.attempt,
          .base_version = draft.base_version,
          .base_manifest_root = GetManifestRoot(IsCollected(base) ? nullptr : base),
          .is_checkpoint = draft.is_checkpoint,
          .source = std::move(source),
          .committed_version = version == nullptr ? 0 : version->number};
}

std::string GetUsedTokenPath(std::string_view dataset, const std::string& name,
                             const std::string& token) {
  return std::format("{}used-tokens/{}/{}", kControlPrefix, dataset,
                     EncodeHex(ComputeSha256(AsBytes(name + '\n' + token))));
}

// Returns the versions whose tokens the source may lack, by the paths of those tokens.
std::map<std::string, const VersionRecord*> FindUnwatermarkedTokens(const DatasetState& state) {
  std::map<std::string, const VersionRecord*> versions;
  const auto add_token = [&](const VersionRecord& version, const std::string& token) {
    versions[GetUsedTokenPath(state.name, version.draft, token)] = &version;
  };
  for (const VersionRecord& version : state.GetRecords<VersionRecord>()) {
    if (version.IsTombstone() && !version.token.empty() && !version.is_token_stamped)
      add_token(version, version.token);
    if (IsTokenOnlyInDraft(state, version) && version.state != VersionState::kCommitting)
      add_token(version, state.FindRecord<DraftRecord>(version.attempt)->token);
  }
  return versions;
}

std::unexpected<Error> MakeUsedTokenError(const wire::DraftRequestT& request, uint64_t version) {
  return MakeError(ErrorCode::kConflict,
                   "draft '{}' with the attempt token {:?} was already committed as {}@{}: use "
                   "another token to publish a new version",
                   request.name, request.token, request.dataset, version);
}

const DraftRecord* FindDraftOfToken(const DatasetState& state, const wire::DraftRequestT& request) {
  return state.FindLastRecord<DraftRecord>([&](const DraftRecord& draft) {
    return draft.name == request.name && draft.token == request.token;
  });
}

const VersionRecord* FindVersionOfToken(const DatasetState& state,
                                        const wire::DraftRequestT& request) {
  return state.FindLastRecord<VersionRecord>([&](const VersionRecord& version) {
    return version.draft == request.name && version.token == request.token;
  });
}

const DraftRecord* FindOpenDraftByName(const DatasetState& state, const std::string& name) {
  return state.FindLastRecord<DraftRecord>([&](const DraftRecord& draft) {
    return draft.name == name && draft.state == DraftState::kOpen;
  });
}

// Returns whether the writers of a committed attempt can repeat every kind of change.
bool CanRepeatCommit(const DatasetState& state, const DraftRecord& draft) {
  return !IsCollected(FindVersionOfAttempt(state, draft.attempt)) &&
         (draft.base_version == 0 || !IsCollected(state.FindVersion(draft.base_version)));
}

bool HasSameBase(const DatasetState& state, const DraftRecord& draft,
                 const wire::DraftRequestT& request) {
  // A stored draft without `expected_version` expects its base to be the latest version.
  if (request.base_version == kLatestVersion)
    return draft.is_base_latest || (draft.base_version != 0 && draft.expected_version == 0);
  if (draft.is_base_latest) return false;
  if (request.base_draft.empty()) return request.base_version.value_or(0) == draft.base_version;
  const VersionRecord* base = state.FindVersion(draft.base_version);
  return base != nullptr && base->draft == request.base_draft;
}

// Returns whether the `recorded` finish of a writer has the objects and expectations of `request`.
bool IsRepeatedFinish(const wire::WriterRequestT& recorded, const wire::WriterRequestT& request) {
  const auto is_recorded = [&](const std::string& pattern) {
    return std::ranges::contains(recorded.unchanged_patterns, pattern);
  };
  return GetFragmentTotals(recorded.fragment).value_or(ManifestTotals()) ==
             GetFragmentTotals(request.fragment) &&
         std::ranges::all_of(request.unchanged_patterns, is_recorded);
}

// Returns whether `request` is proven to have every original that `recorded` imports in place.
Task<bool> HasOriginalsOf(PageLoader loader, const wire::WriterRequestT& request,
                          const wire::WriterRequestT& recorded) {
  if (recorded.fragment == request.fragment || recorded.in_place_hash == 0) co_return true;
  if (recorded.in_place_hash && request.in_place_hash)
    co_return recorded.in_place_hash == request.in_place_hash;
  std::unordered_set<Hash128> originals;
  const auto visit_imports = [&](ManifestRoot root,
                                 std::function<void(const Segment&)> visit) -> Task<Status> {
    ManifestWalker walker(loader, [](const std::string&, uint64_t) {});
    walker.SetImportVisitor(std::move(visit));
    co_return co_await walker.Walk(std::move(root));
  };
  Status status = co_await visit_imports(
      recorded.fragment, [&](const Segment& segment) { originals.insert(segment.GetId()); });
  if (status)
    status = co_await visit_imports(
        request.fragment, [&](const Segment& segment) { originals.erase(segment.GetId()); });
  co_return status.has_value() && originals.empty();
}

// Checks that `request` may share the attempt `draft`, which has its name and token.
Status CheckJoin(const DatasetState& state, const DraftRecord& draft,
                 const wire::DraftRequestT& request) {
  if (draft.state != DraftState::kOpen) {
    const VersionRecord* version = FindVersionOfAttempt(state, draft.attempt);
    if (version == nullptr) return std::unexpected(FindOpenDraft(state, draft.attempt).error());
    const bool can_repeat_without_base = request.allows_collected_base && !IsCollected(version) &&
                                         HasSameBase(state, draft, request);
    if (!CanRepeatCommit(state, draft) && !can_repeat_without_base)
      return MakeUsedTokenError(request, version->number);
  }
  if (HasSameBase(state, draft, request)) return {};
  return MakeError(ErrorCode::kConflict, "draft '{}' was opened with a different base version",
                   draft.name);
}

// Opens `attempt` and fences the open attempt of the same name.
Result<DraftRecord> StartAttempt(DatasetTransaction& transaction,
                                 const wire::DraftRequestT& request, std::string attempt,
                                 const Permissions& permissions) {
  // A client of e71df29 names no fenced attempt, and its job must continue during an upgrade.
  if (request.names_fenced_attempt && !request.has_random_token) {
    if (const Status valid = ValidateNewDraftName(request.dataset, request.name); !valid)
      return std::unexpected(valid.error());
  }
  DraftRecord draft{.attempt = std::move(attempt),
                    .name = request.name,
                    .token = request.token,
                    .is_checkpoint = request.is_checkpoint,
                    .created_at_ms = transaction.now_ms(),
                    .owner = permissions.name(),
                    .is_base_latest = request.base_version == kLatestVersion,
                    .has_random_token = request.has_random_token};
  if (const auto latest = transaction.state().ResolveVersion(kLatestVersion))
    draft.expected_version = (*latest)->number;
  if (request.base_version || !request.base_draft.empty()) {
    const auto base = transaction.state().ResolveVersion(
        request.base_version.value_or(kLatestVersion), request.base_draft);
    if (!base) return AddContext(base.error(), "base version");
    draft.base_version = (*base)->number;
  }
  if (const DraftRecord* previous = FindOpenDraftByName(transaction.state(), request.name)) {
    if (const Status allowed = permissions.CheckDraft(transaction.state(), *previous); !allowed)
      return std::unexpected(allowed.error());
    AbortAttempt(transaction, *previous, "fenced by a newer attempt");
  }
  ++transaction.MutateHead().attempt_count;
  transaction.PutRecord(draft);
  return draft;
}

}  // namespace

Result<const DraftRecord*> FindOpenDraft(const DatasetState& state, const std::string& attempt) {
  const auto* draft = state.FindRecord<DraftRecord>(attempt);
  if (draft == nullptr) {
    if (const VersionRecord* version = FindVersionOfAttempt(state, attempt)) {
      return MakeError(ErrorCode::kConflict, "draft '{}' was already committed as {}@{}",
                       version->draft, state.name, version->number);
    }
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

bool IsCollected(const VersionRecord* version) {
  return version == nullptr || version->state >= VersionState::kCollecting;
}

ManifestRoot GetManifestRoot(const VersionRecord* version) {
  return version == nullptr ? ManifestRoot() : DecodeBase64(version->manifest_root_base64);
}

Result<ManifestTotals> GetFragmentTotals(std::string_view fragment) {
  return ManifestPage::ParseRoot(fragment).transform(
      [](const ManifestPagePtr& page) { return page->summary().totals; });
}

wire::WriterRequestT DecodeWriter(std::string_view attempt, const std::string& value) {
  Result<wire::WriterRequestT> request = Deserialize<wire::WriterRequestT>(AsBytes(value));
  return request && request->attempt == attempt ? *std::move(request)
                                                : wire::WriterRequestT{.fragment = value};
}

void AbortAttempt(DatasetTransaction& transaction, DraftRecord draft, std::string reason) {
  // A page of records must fit in one reply of etcd. See kCatalogPageSize.
  constexpr size_t kMaxReasonLength = 512;
  if (reason.size() > kMaxReasonLength) reason.replace(kMaxReasonLength, std::string::npos, "...");
  draft.abort_reason = std::move(reason);
  transaction.SetRecordState(std::move(draft), DraftState::kAborted);
}

bool IsTokenOnlyInDraft(const DatasetState& state, const VersionRecord& version) {
  const auto* draft = state.FindRecord<DraftRecord>(version.attempt);
  return version.token.empty() && draft != nullptr && !draft->has_random_token;
}

Task<Status> SaveUsedTokens(SourceStore& source, const DatasetState& state,
                            SourcePutOptions options) {
  const std::vector tokens(std::from_range, FindUnwatermarkedTokens(state));
  co_return co_await ForEachConcurrently(
      tokens.size(), kSourceRecordConcurrency, [&](size_t index) {
        return WriteSourceRecord(source, tokens[index].first, *tokens[index].second, options);
      });
}

Task<Status> SaveAndWatermarkUsedTokens(ServiceContext& context, std::string dataset) {
  const Result<DatasetStatePtr> state = co_await context.datasets.ReadState(dataset);
  if (!state) co_return std::unexpected(state.error());
  const std::vector tokens(std::from_range, FindUnwatermarkedTokens(**state));
  if (tokens.empty()) co_return {};
  Status status = co_await SaveUsedTokens(context.source, **state,
                                          {.needs_identity = true, .waits_for_space = false});
  if (status) status = co_await context.watermarks.AdvanceWatermark();
  if (!status) co_return status;
  // The tokens may have been written to another disk than the watermark.
  status = co_await ForEachConcurrently(
      tokens.size(), kSourceRecordConcurrency, [&](size_t index) -> Task<Status> {
        co_return DiscardValue(co_await context.source.Stat({.key = tokens[index].first}));
      });
  if (!status) co_return status;
  std::vector<std::string> ids;
  for (const VersionRecord* version : tokens | std::views::values) {
    if (!version->token.empty()) ids.push_back(version->GetId());
  }
  co_return co_await context.datasets.UpdateEachRecord<VersionRecord>(
      dataset, std::move(ids), [](DatasetTransaction& transaction, VersionRecord version) {
        version.is_token_stamped = version.IsTombstone();
        transaction.PutRecord(version);
      });
}

DraftService::DraftService(ServiceContext& context) : context_(context) {
  // The reports reach every node. See MetaClient::ReportDraftProgress.
  context_.source.SetUploadProgressFinder([progress = progress_](TimePoint) -> Task<TimePoint> {
    co_return progress->FindProgress(std::string(kAnyAttempt)).value_or(TimePoint::min());
  });
}

Task<Result<std::optional<AttemptRecord>>> DraftService::FindErasedAttemptOfToken(
    const wire::DraftRequestT& request) {
  if (request.has_random_token) co_return std::nullopt;
  const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(request.dataset);
  if (!state) co_return std::unexpected(state.error());
  if ((*state)->head.last_version == 0 || FindDraftOfToken(**state, request) != nullptr)
    co_return std::nullopt;
  if (const VersionRecord* version = FindVersionOfToken(**state, request); !IsCollected(version))
    co_return co_await ReadErasedAttempt(context_, *state, version);
  const Result<VersionRecord> version = co_await ReadSourceRecord<VersionRecord>(
      context_.source, GetUsedTokenPath(request.dataset, request.name, request.token));
  if (version) co_return MakeUsedTokenError(request, version->number);
  if (version.error().code != ErrorCode::kNotFound) co_return std::unexpected(version.error());
  // An empty or old disk lacks the token too.
  Status checked = co_await context_.watermarks.CheckControlEndpoint();
  if (checked) checked = co_await unknown_tokens_.CheckAttemptIsNew(**state, request.name, nullptr);
  if (!checked) co_return std::unexpected(checked.error());
  co_return std::nullopt;
}

Task<Result<wire::DraftT>> DraftService::BeginDraft(wire::DraftRequestT request,
                                                    const PeerIdentity& peer) {
  Status valid = ValidateLabel("draft name", request.name);
  if (valid) valid = ValidateLabel("attempt token", request.token);
  if (!valid) co_return std::unexpected(valid.error());
  const Result<std::optional<AttemptRecord>> found = co_await FindErasedAttemptOfToken(request);
  if (!found) co_return std::unexpected(found.error());
  const std::optional<AttemptRecord>& erased = *found;
  const Status source_space = co_await CheckSpaceForAttemptDirectory(context_);

  const Permissions permissions(context_.config.grants, peer.name,
                                peer.roles.Contains(Role::kAdmin));
  const auto begin_draft = [&](DatasetTransaction& transaction) -> Result<wire::DraftT> {
    const auto encode = [&](const DraftRecord& draft) {
      return EncodeDraft(transaction.state(), draft, context_.SerializeLocation());
    };
    const DraftRecord* shared =
        erased ? &erased->draft : FindDraftOfToken(transaction.state(), request);
    if (shared != nullptr) {
      return permissions.CheckDraft(transaction.state(), *shared)
          .and_then([&] { return CheckJoin(transaction.state(), *shared, request); })
          .transform([&] { return encode(*shared); });
    }
    if (const VersionRecord* version = FindVersionOfToken(transaction.state(), request))
      return MakeUsedTokenError(request, version->number);
    const DraftRecord* previous = FindOpenDraftByName(transaction.state(), request.name);
    if (previous != nullptr && request.names_fenced_attempt &&
        request.fenced_attempt != previous->attempt)
      return wire::DraftT{.open_attempt = previous->attempt};
    // The blobs of `previous` may fill the source, and only its fence lets collection free them.
    if (!source_space && previous == nullptr) return std::unexpected(source_space.error());
    return OpenAttempt(transaction, request, permissions).transform(encode);
  };
  const Result<wire::DraftT> draft =
      co_await context_.datasets.UpdateRecords(request.dataset, 2, begin_draft);
  const DatasetStatePtr state = context_.cache.GetState(request.dataset);
  const auto* fenced = state->FindRecord<DraftRecord>(request.fenced_attempt);
  if (!draft) co_return draft;
  if (fenced != nullptr && fenced->state == DraftState::kAborted) {
    // Without its record, a rollback of the catalog would reopen the fenced attempt.
    const Status status = co_await context_.records.WriteDraft(request.dataset, *fenced);
    if (!status) co_return std::unexpected(status.error());
  }
  if (draft->attempt.empty()) co_return draft;
  co_return co_await PrepareUploads(*draft, peer);
}

Result<DraftRecord> DraftService::OpenAttempt(DatasetTransaction& transaction,
                                              const wire::DraftRequestT& request,
                                              const Permissions& permissions) {
  if (const Status space = context_.space.CheckSpaceForDraft(); !space)
    return std::unexpected(space.error());
  std::string attempt =
      FormatAttemptPrefix(context_.epoch().number, transaction.state().head.attempt_count + 1);
  const std::string& suffix = context_.epoch().attempt_suffix;
  attempt += GenerateId(context_.runtime.random()).substr(attempt.size() + suffix.size()) + suffix;
  return StartAttempt(transaction, request, std::move(attempt), permissions);
}

Task<Result<wire::DraftT>> DraftService::PrepareUploads(wire::DraftT draft,
                                                        const PeerIdentity& peer) {
  const Result<bool> has_directory =
      co_await CreateAttemptDirectory(context_, draft.dataset, draft.attempt);
  if (!has_directory) co_return std::unexpected(has_directory.error());
  draft.has_attempt_directory = *has_directory;
  if (!context_.config.source.endpoints.empty())
    draft.blob_owner_id = ComputeBlobOwnerId(peer.name);
  // Otherwise every writer process would put the probe's one key.
  const auto checksum = co_await WithTimeout(context_.runtime.clock(), kChecksumProbeTimeout,
                                             context_.source.ProbeUploadChecksum());
  if (checksum && *checksum) draft.upload_checksum = std::to_underlying(**checksum);
  co_return draft;
}

Task<Result<wire::DraftT>> DraftService::JoinDraft(wire::AttemptRequestT request,
                                                   const PeerIdentity& peer) {
  const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(request.dataset);
  if (!state) co_return std::unexpected(state.error());
  const auto* record = (*state)->FindRecord<DraftRecord>(request.attempt);
  const Result<std::optional<AttemptRecord>> found =
      co_await ReadErasedAttempt(context_, *state, FindVersionOfAttempt(**state, request.attempt));
  if (!found) co_return std::unexpected(found.error());
  if (const std::optional<AttemptRecord>& erased = *found) {
    record = &erased->draft;
    const Permissions permissions(context_.config.grants, peer.name,
                                  peer.roles.Contains(Role::kAdmin));
    if (const Status allowed = permissions.CheckDraft(**state, *record); !allowed)
      co_return std::unexpected(allowed.error());
  }
  const bool is_repeated = record != nullptr && record->state == DraftState::kCommitted &&
                           CanRepeatCommit(**state, *record);
  const Result<const DraftRecord*> draft =
      is_repeated ? record : FindOpenDraft(**state, request.attempt);
  if (!draft) co_return std::unexpected(draft.error());
  co_return co_await PrepareUploads(EncodeDraft(**state, **draft, context_.SerializeLocation()),
                                    peer);
}

Task<Result<wire::DraftProgressT>> DraftService::ExchangeProgress(wire::DraftProgressT request) {
  if (const Status valid = ValidateId("attempt", request.attempt); !valid)
    co_return std::unexpected(valid.error());
  const TimePoint now = context_.runtime.clock().Now();
  wire::DraftProgressT reply;
  if (const auto time = progress_->FindProgress(request.attempt))
    reply.age_us = (now - *time) / 1us;
  if (request.age_us) {
    for (const std::string& attempt : {request.attempt, std::string(kAnyAttempt)})
      progress_->RecordProgress(attempt, now - DecodeProgressAge(*request.age_us));
  }
  co_return reply;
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
  // Returns the value of an earlier finish, if there is one.
  const auto record_fragment = [&](DatasetTransaction& transaction) -> Result<std::string> {
    std::string recorded = transaction.GetValue(key);
    const auto draft = FindOpenDraft(transaction.state(), request.attempt);
    // A retry may arrive after another process has committed this writer's fragment.
    if (!draft && (recorded.empty() ||
                   FindVersionOfAttempt(transaction.state(), request.attempt) == nullptr)) {
      return std::unexpected(draft.error());
    }
    if (recorded.empty()) {
      transaction.PutValue(key, std::string(AsString(Serialize(request).span())));
      transaction.PutValue(GetLastWriterKey(request.attempt), request.writer);
    }
    return recorded;
  };
  const Result<std::string> value =
      co_await context_.datasets.InsertKeys(request.dataset, {key}, record_fragment);
  if (GetErrorCode(value) == ErrorCode::kConflict) {
    if (const Result<bool> is_repeated = co_await IsErasedFinish(request); is_repeated != false)
      co_return DiscardValue(is_repeated);
  }
  // The writer may exit before it has reported its last upload.
  if (value == "") {
    const TimePoint now = context_.runtime.clock().Now();
    progress_->RecordProgress(request.attempt, now);
    if (request.blob_count > 0) progress_->RecordProgress(std::string(kAnyAttempt), now);
  }
  if (!value || value->empty()) co_return DiscardValue(value);
  const wire::WriterRequestT recorded = DecodeWriter(request.attempt, *value);
  if (IsRepeatedFinish(recorded, request)) {
    if (co_await HasOriginalsOf(context_.MakeBoundedPageLoader(), request, recorded)) co_return {};
  }
  co_return MakeError(ErrorCode::kConflict,
                      "writer '{}' already finished with different content, expectations or "
                      "originals in place: use another attempt token",
                      request.writer);
}

Task<Result<bool>> DraftService::IsErasedFinish(const wire::WriterRequestT& request) {
  const DatasetStatePtr state = context_.cache.GetState(request.dataset);
  const auto erased =
      co_await ReadErasedAttempt(context_, state, FindVersionOfAttempt(*state, request.attempt));
  co_return erased.transform([&](const std::optional<AttemptRecord>& record) {
    return record && HasEqualWriter(*record, request);
  });
}

Task<Status> DraftService::AbortDraft(wire::AttemptRequestT request) {
  const auto abort_draft = [&](DatasetTransaction& transaction) -> Status {
    if (const VersionRecord* version = FindVersionOfAttempt(transaction.state(), request.attempt)) {
      return MakeError(ErrorCode::kConflict, "draft '{}' was already committed as version {}",
                       version->draft, version->number);
    }
    const auto* draft = transaction.state().FindRecord<DraftRecord>(request.attempt);
    if (draft == nullptr) {
      return MakeError(ErrorCode::kNotFound,
                       "dataset '{}' has no draft attempt {:?}: 'tidepool draft list' shows the "
                       "handles of the open ones",
                       request.dataset, request.attempt);
    }
    if (draft->state == DraftState::kOpen) AbortAttempt(transaction, *draft, "aborted");
    return {};
  };
  const Status status = co_await context_.datasets.UpdateRecords(request.dataset, 1, abort_draft);
  if (!status) co_return status;
  co_return co_await RecordAbort(request.dataset, request.attempt);
}

Task<Status> DraftService::RecordAbort(const std::string& dataset, const std::string& attempt) {
  const DatasetStatePtr state = context_.cache.GetState(dataset);
  const auto* draft = state->FindRecord<DraftRecord>(attempt);
  if (draft == nullptr || draft->state != DraftState::kAborted) co_return {};
  const Status recorded = co_await context_.records.WriteDraft(dataset, *draft);
  if (recorded) co_return {};
  co_return MakeError(ErrorCode::kUnavailable,
                      "cannot record the abort of draft {:?} in the source: {}", draft->name,
                      recorded.error().message);
}

}  // namespace tidepool
