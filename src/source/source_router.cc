#include "source/source_router.h"

#include <utility>

#include "source/directory_store.h"
#include "source/probing_backend.h"
#include "source/s3_backend.h"
#include "source/server_backend.h"
#include "source/source_identity.h"
#include "source/store_url.h"

namespace tidepool {

SourceEndpoint::SourceEndpoint(Runtime& runtime, std::unique_ptr<SourceBackend> backend,
                               const std::string& name, size_t max_concurrency,
                               SourceStatistics& statistics)
    : backend(std::move(backend)),
      reads(runtime, name, max_concurrency, statistics),
      early_reads(runtime, name, max_concurrency, statistics),
      writes(runtime, name, max_concurrency, statistics) {}

SourceEndpoint& StoreRoute::SelectEndpoint(const std::string& key) const {
  return *endpoints[GetEndpointIndex(key, endpoints.size())];
}

SourceRouter::SourceRouter(Runtime& runtime, SourceConfig config, Security security)
    : runtime_(runtime), config_(std::move(config)), security_(std::move(security)) {}

Result<StoreRoute> SourceRouter::FindRoute(const std::string& store,
                                           const std::string& key_or_prefix) {
  if (store.empty()) return FindOwnRoute();
  const Status status = CheckImportRoots(config_.import_roots, store + "/" + key_or_prefix);
  if (!status) return std::unexpected(status.error());
  const auto url = NormalizeStoreUrl(store + "/");
  if (!url) return std::unexpected(url.error());
  if (url->starts_with(kS3Scheme)) return FindBucketRoute(*url);
  // All imported directories share one endpoint, so that requests cannot grow `endpoints_`.
  const auto create_backend = [&] {
    return std::make_unique<DirectoryStore>(runtime_, "/", GetDirectoryRoots(config_.import_roots));
  };
  return OpenRoute(std::string(kFileScheme), create_backend, url->substr(kFileScheme.size() + 1));
}

void SourceRouter::MoveEndpoints(const std::vector<Address>& addresses) {
  if (addresses.size() != config_.endpoints.size()) return;
  for (size_t index = 0; index < addresses.size(); ++index)
    endpoints_.at(config_.endpoints[index]).backend->SetAddress(addresses[index]);
}

Result<StoreRoute> SourceRouter::FindOwnRoute() {
  if (!config_.url.empty()) return FindBucketRoute(config_.url);
  if (!config_.directory.empty()) {
    return OpenRoute(config_.directory,
                     [&] { return std::make_unique<DirectoryStore>(runtime_, config_.directory); });
  }
  if (config_.endpoints.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the [source] table needs one of endpoints, url and directory");
  }
  StoreRoute route;
  for (const Address& address : config_.endpoints) {
    const auto create_backend = [&] {
      return OpenSourceServerBackend(runtime_, address, security_);
    };
    route.endpoints.append_range(OpenRoute(address, create_backend)->endpoints);
  }
  return route;
}

Result<StoreRoute> SourceRouter::FindBucketRoute(const std::string& url) {
  return ParseStoreUrl(url).and_then([&](const SourceListing& location) {
    const std::string bucket = location.store.substr(kS3Scheme.size());
    const auto create_backend = [&] {
      return OpenBucketBackend(runtime_, config_.s3, bucket).transform([&](auto backend) {
        // The cluster's own bucket is opened first, and no other is written.
        return AddWriteProbes(std::move(backend), location.prefix);
      });
    };
    return OpenRoute(location.store, create_backend, location.prefix);
  });
}

Result<StoreRoute> SourceRouter::OpenRoute(const std::string& name,
                                           const BackendFactory& create_backend,
                                           std::string key_prefix) {
  if (!endpoints_.contains(name)) {
    auto backend = create_backend();
    if (!backend) return std::unexpected(backend.error());
    endpoints_.try_emplace(name, runtime_, std::move(*backend), name, config_.max_concurrency,
                           statistics_);
  }
  return StoreRoute{{&endpoints_.at(name)}, std::move(key_prefix)};
}

}  // namespace tidepool
