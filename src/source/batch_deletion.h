#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "source/source_router.h"

namespace tidepool {

// One call of SourceStore::DeleteBlobs. Each attempt of a batch follows a check that its endpoint
// has the newest watermark, because a retry may reach a server that has restarted on another disk.
class BatchDeletion {
 public:
  // `identity` may change during the deletion. The references must outlive it.
  BatchDeletion(SourceStore& store, const SourceConfig& config, const SourceIdentity& identity,
                const StoreRoute& route, RequestPolicy policy)
      : store_(store), config_(config), identity_(identity), route_(route), policy_(policy) {}

  // Call it once.
  Task<DeleteResults> Run(std::vector<std::string> keys);

 private:
  struct Batch {
    size_t endpoint_index = 0;
    std::vector<size_t> key_indexes;  // Of the keys that have no final result.
  };

  Task<> RunBatch(Batch batch);
  // Removes the keys that get a final result from `batch`, and fails if any remains.
  Task<Status> AttemptBatch(Batch& batch);
  Task<> DeleteKeysSeparately();
  void SetError(size_t key_index, const Error& error);

  SourceStore& store_;
  const SourceConfig& config_;
  const SourceIdentity& identity_;
  const StoreRoute& route_;
  RequestPolicy policy_;
  std::vector<std::string> keys_;
  DeleteResults results_;
};

}  // namespace tidepool
