#include "tidepool/client.h"

#include <utility>

#include "base/config.h"
#include "client/api/client_impl.h"
#include "format/label.h"

namespace tidepool {
namespace {

// Calls a MetaClient method on the I/O thread and blocks for its result.
template <typename T, typename... Parameters>
Result<T> CallMeta(Client::Impl& client, Task<Result<T>> (MetaClient::*method)(Parameters...),
                   const auto&... arguments) {
  return client.GetThread().and_then([&](IoThread* thread) {
    return thread->Run([&] { return (thread->core().meta().*method)(Parameters(arguments)...); });
  });
}

// The key of the result is the attempt id.
Result<DatasetPath> ParseDraftHandle(std::string_view handle) {
  Result<DatasetPath> path =
      ParseDatasetPath(handle.substr(0, handle.find_last_not_of("/ \t\r\n") + 1));
  if (path && path->version == kLatestVersion && !path->key.empty()) return path;
  return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a draft handle", handle);
}

}  // namespace

Client::Client(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

Result<Client> Client::Connect(ClientOptions options) {
  return ParseConfig(FindClientConfig(options.config_path).and_then(ConfigTable::LoadFile),
                     ParseClientConfig)
      .transform([&](ClientConfig config) {
        config.bypasses_caches = options.bypasses_caches;
        return Client(std::make_shared<Impl>(std::move(config), std::move(options)));
      });
}

Result<Version> Client::Open(std::string_view dataset, const OpenOptions& options) const {
  return OpenVersion(impl_,
                     {.dataset = std::string(dataset),
                      .version = options.version,
                      .named_pin = options.pin,
                      .content_id = options.content_id,
                      .draft = options.draft,
                      .creates_pin = options.creates_pin},
                     options.pin);
}

Result<Version> Client::OpenHandle(std::string_view handle) const {
  return OpenVersionHandle(impl_, handle);
}

Result<Draft> Client::Publish(std::string_view dataset, const PublishOptions& options) const {
  // With a token the call may join a stored attempt, so the metadata service decides.
  if (!options.draft.empty() && options.attempt_token.empty()) {
    if (const Status valid = ValidateNewDraftName(dataset, options.draft); !valid)
      return std::unexpected(valid.error());
  }
  return OpenDraft(impl_,
                   [&](ClientCore& core) { return core.Publish(std::string(dataset), options); });
}

Result<Draft> Client::JoinDraft(std::string_view handle, std::string_view writer) const {
  const Result<DatasetPath> path = ParseDraftHandle(handle);
  if (!path) return std::unexpected(path.error());
  return OpenDraft(impl_, [&](ClientCore& core) {
    return core.JoinDraft(path->dataset, path->key, std::string(writer));
  });
}

Result<std::vector<OpenDraftInfo>> Client::ListDrafts(std::string_view dataset) const {
  return CallMeta(*impl_, &MetaClient::ListDrafts, dataset);
}

Result<uint64_t> Client::FindUnpublishedAttempt(std::string_view dataset) const {
  return CallMeta(*impl_, &MetaClient::FindUnpublishedAttempt, dataset);
}

Status Client::AbortDraft(std::string_view handle) const {
  return ParseDraftHandle(handle).and_then([&](const DatasetPath& path) {
    return CallMeta(*impl_, &MetaClient::AbortDraft, path.dataset, path.key);
  });
}

Result<std::vector<DatasetInfo>> Client::ListDatasets() const {
  return CallMeta(*impl_, &MetaClient::ListDatasets);
}

Result<std::vector<SnapshotInfo>> Client::ListSnapshots() const {
  return CallMeta(*impl_, &MetaClient::ListSnapshots);
}

Result<std::vector<VersionInfo>> Client::ListVersions(std::string_view dataset) const {
  return CallMeta(*impl_, &MetaClient::ListVersions, dataset);
}

Result<VersionHistory> Client::GetVersionHistory(std::string_view dataset) const {
  return CallMeta(*impl_, &MetaClient::GetVersionHistory, dataset);
}

Result<uint64_t> Client::GetHighestNumber(std::string_view dataset) const {
  return CallMeta(*impl_, &MetaClient::GetHighestNumber, dataset);
}

Result<DatasetPath> Client::ResolveUniquePath(std::string_view text) const {
  return ParseDatasetPath(text, [&](std::string_view dataset, std::string_view version) {
    return IsDraftName(version) ? CallMeta(*impl_, &MetaClient::FindUniqueVersion, dataset, version)
                                : ParseVersionNumber(version);
  });
}

Result<PinInfo> Client::CreatePin(std::string_view dataset, uint64_t version,
                                  std::string_view name) const {
  return CreatePin({.dataset = std::string(dataset), .version = version}, name);
}

Result<PinInfo> Client::CreatePin(const DatasetPath& path, std::string_view name) const {
  return CallMeta(*impl_, &MetaClient::CreatePin, path.dataset, path.version, name, path.draft);
}

Result<PinInfo> Client::PinDeletedVersion(std::string_view dataset, uint64_t version,
                                          std::string_view name) const {
  return CallMeta(*impl_, &MetaClient::PinDeletedVersion, dataset, version, name);
}

Result<std::vector<PinInfo>> Client::ListPins(std::string_view dataset) const {
  return CallMeta(*impl_, &MetaClient::ListPins, dataset);
}

Status Client::ReleasePin(std::string_view dataset, std::string_view name) const {
  return CallMeta(*impl_, &MetaClient::ReleasePin, dataset, name);
}

Result<PinInfo> Client::ReleasePin(std::string_view dataset, uint64_t version,
                                   std::string_view name) const {
  return CallMeta(*impl_, &MetaClient::ReleaseVersionPin, dataset, version, name);
}

Status Client::ReleaseHost(std::string_view host) const {
  return CallMeta(*impl_, &MetaClient::ReleaseHost, host, /*only_if_awaited=*/false,
                  /*is_forced=*/false);
}

Status Client::ForceReleaseHost(std::string_view host) const {
  return CallMeta(*impl_, &MetaClient::ReleaseHost, host, /*only_if_awaited=*/false,
                  /*is_forced=*/true);
}

Status Client::ReleaseAwaitedHost(std::string_view host) const {
  return CallMeta(*impl_, &MetaClient::ReleaseHost, host, /*only_if_awaited=*/true,
                  /*is_forced=*/false);
}

Status Client::DeleteVersion(std::string_view dataset, uint64_t version) const {
  return CallMeta(*impl_, &MetaClient::DeleteVersion, dataset, version);
}

Status Client::SetRetention(std::string_view dataset, uint64_t retain_count,
                            uint64_t job_version) const {
  return CallMeta(*impl_, &MetaClient::SetRetention, dataset, retain_count, job_version);
}

Result<CollectionReport> Client::CollectGarbage(bool is_dry_run) const {
  return CallMeta(*impl_, &MetaClient::CollectGarbage, is_dry_run);
}

Status Client::AdoptInheritedData(std::string_view epoch_id) const {
  return CallMeta(*impl_, &MetaClient::AdoptInheritedData, epoch_id);
}

Result<RecoveryReport> Client::Recover(bool accepts_loss) const {
  return CallMeta(*impl_, &MetaClient::Recover, accepts_loss);
}

Result<ClusterStatus> Client::GetClusterStatus() const {
  return CallMeta(*impl_, &MetaClient::GetClusterStatus);
}

Result<StallReport> Client::ListStalls(const StallQuery& query) const {
  return impl_->GetThread().and_then([&](IoThread* thread) {
    ClientCore& core = thread->core();
    return thread->Run([&] { return FetchStalls(core.rpc(), core.config().metadata, query); });
  });
}

ReadCounters Client::GetReadCounters() const {
  const IoThread* thread = impl_->FindThread();
  return thread == nullptr ? ReadCounters() : thread->core().GetReadCounters();
}

}  // namespace tidepool
