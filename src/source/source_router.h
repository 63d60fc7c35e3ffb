#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "source/bulk_transfers.h"
#include "source/request_scheduler.h"
#include "source/source_backend.h"

namespace tidepool {

// A backend and its queues. Writes and early reads have queues of their own, so that they never
// hold the slots of due reads, and their refusals do not reduce the concurrency of those.
struct SourceEndpoint {
  SourceEndpoint(Runtime& runtime, std::unique_ptr<SourceBackend> backend, const std::string& name,
                 size_t max_concurrency, SourceStatistics& statistics, TransferThreads* threads,
                 BackendFactory create_backend);

  std::unique_ptr<SourceBackend> backend;
  BulkTransfers transfers;
  RequestScheduler reads;
  RequestScheduler early_reads;
  RequestScheduler writes;
};

// How the keys of one store map to backends.
struct StoreRoute {
  [[nodiscard]] SourceEndpoint& SelectEndpoint(const std::string& key) const;

  std::vector<SourceEndpoint*> endpoints;
  std::string key_prefix;  // Precedes each key in the backend.
};

// Resolves a BlobLocation::store to its endpoints, which it opens on first use and then owns.
class SourceRouter {
 public:
  SourceRouter(Runtime& runtime, SourceConfig config, Security security, TransferThreads* threads);

  // Nodes fetch on behalf of readers with their own privileges, so a `store` other than the
  // cluster's is kPermissionDenied unless `key_or_prefix` lies below an import root.
  Result<StoreRoute> FindRoute(const std::string& store, const std::string& key_or_prefix);

  // See SourceStore::MoveEndpoints.
  void MoveEndpoints(const std::vector<Address>& addresses);

  [[nodiscard]] const SourceConfig& config() const { return config_; }
  SourceStatistics& statistics() { return statistics_; }

 private:
  Result<StoreRoute> FindOwnRoute();
  Result<StoreRoute> FindBucketRoute(const std::string& url);
  // `make_factory` returns a BackendFactory. A directory has no `threads`, because worker threads
  // do its I/O.
  Result<StoreRoute> OpenRoute(const std::string& name, const auto& make_factory,
                               TransferThreads* threads, std::string key_prefix = {});

  Runtime& runtime_;
  SourceConfig config_;
  Security security_;
  TransferThreads* threads_;
  SourceStatistics statistics_;
  std::map<std::string, SourceEndpoint> endpoints_;
};

}  // namespace tidepool
