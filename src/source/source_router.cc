#include "source/source_router.h"

#include <utility>

#include "source/directory_store.h"
#include "source/probing_backend.h"
#include "source/s3_backend.h"
#include "source/server_backend.h"
#include "source/source_identity.h"
#include "source/store_url.h"

namespace tidepool {
namespace {

std::unique_ptr<SourceBackend> OpenDirectory(Runtime& runtime, std::string root,
                                             std::vector<std::string> allowed_roots) {
  return std::make_unique<DirectoryStore>(runtime, std::move(root), std::move(allowed_roots));
}

Result<std::unique_ptr<SourceBackend>> OpenBucket(Runtime& runtime, const S3Config& config,
                                                  const SourceListing& location) {
  return OpenBucketBackend(runtime, config, location.store.substr(kS3Scheme.size()))
      .transform([&](auto backend) {
        // The cluster's own bucket is opened first, and no other is written.
        return AddWriteProbes(std::move(backend), location.prefix);
      });
}

}  // namespace

SourceEndpoint::SourceEndpoint(Runtime& runtime, std::unique_ptr<SourceBackend> backend,
                               const std::string& name, size_t max_concurrency,
                               SourceStatistics& statistics, TransferThreads* threads,
                               BackendFactory create_backend)
    : backend(std::move(backend)),
      transfers(*this->backend, threads, name, std::move(create_backend)),
      reads(runtime, name, max_concurrency, statistics),
      early_reads(runtime, name, max_concurrency, statistics),
      writes(runtime, name, max_concurrency, statistics) {}

SourceEndpoint& StoreRoute::SelectEndpoint(const std::string& key) const {
  return *endpoints[GetEndpointIndex(key, endpoints.size())];
}

SourceRouter::SourceRouter(Runtime& runtime, SourceConfig config, Security security,
                           TransferThreads* threads)
    : runtime_(runtime),
      config_(std::move(config)),
      security_(std::move(security)),
      threads_(threads) {}

Result<StoreRoute> SourceRouter::OpenRoute(const std::string& name, const auto& make_factory,
                                           TransferThreads* threads, std::string key_prefix) {
  if (!endpoints_.contains(name)) {
    const BackendFactory create_backend = make_factory();
    auto backend = create_backend(runtime_);
    if (!backend) return std::unexpected(backend.error());
    endpoints_.try_emplace(name, runtime_, std::move(*backend), name, config_.max_concurrency,
                           statistics_, threads, create_backend);
  }
  return StoreRoute{{&endpoints_.at(name)}, std::move(key_prefix)};
}

Result<StoreRoute> SourceRouter::FindRoute(const std::string& store,
                                           const std::string& key_or_prefix) {
  if (store.empty()) return FindOwnRoute();
  const Status status = CheckImportRoots(config_.import_roots, store + "/" + key_or_prefix);
  if (!status) return std::unexpected(status.error());
  const auto url = NormalizeStoreUrl(store + "/");
  if (!url) return std::unexpected(url.error());
  if (url->starts_with(kS3Scheme)) return FindBucketRoute(*url);
  // All imported directories share one endpoint, so that requests cannot grow `endpoints_`.
  const auto make_factory = [&] {
    return std::bind_back(OpenDirectory, "/", GetDirectoryRoots(config_.import_roots));
  };
  return OpenRoute(std::string(kFileScheme), make_factory, nullptr,
                   url->substr(kFileScheme.size() + 1));
}

void SourceRouter::MoveEndpoints(const std::vector<Address>& addresses) {
  if (addresses.size() != config_.endpoints.size()) return;
  for (size_t index = 0; index < addresses.size(); ++index)
    endpoints_.at(config_.endpoints[index]).transfers.SetAddress(addresses[index]);
}

Result<StoreRoute> SourceRouter::FindOwnRoute() {
  if (!config_.url.empty()) return FindBucketRoute(config_.url);
  if (!config_.directory.empty()) {
    const auto make_factory = [&] {
      return std::bind_back(OpenDirectory, config_.directory, std::vector<std::string>());
    };
    return OpenRoute(config_.directory, make_factory, nullptr);
  }
  if (config_.endpoints.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the [source] table needs one of endpoints, url and directory");
  }
  StoreRoute route;
  for (const Address& address : config_.endpoints) {
    const auto make_factory = [&] {
      return std::bind_back(OpenSourceServerBackend, address, security_);
    };
    route.endpoints.append_range(OpenRoute(address, make_factory, threads_)->endpoints);
  }
  return route;
}

Result<StoreRoute> SourceRouter::FindBucketRoute(const std::string& url) {
  return ParseStoreUrl(url).and_then([&](const SourceListing& location) {
    const auto make_factory = [&] { return std::bind_back(OpenBucket, config_.s3, location); };
    return OpenRoute(location.store, make_factory, threads_, location.prefix);
  });
}

}  // namespace tidepool
