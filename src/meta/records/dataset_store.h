#pragma once

#include <functional>
#include <span>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "control/batcher.h"
#include "io/clock.h"
#include "meta/records/dataset_cache.h"

namespace tidepool {

// Decides when a dataset in the catalog may be used. An empty `dataset` stands for all of them.
class DatasetVerifier {
 public:
  virtual ~DatasetVerifier() = default;

  [[nodiscard]] virtual Generation GetVerifiedGeneration(const std::string& dataset) const = 0;
  // Succeeds once GetVerifiedGeneration() has reached `generation`. It may change the dataset.
  virtual Task<Status> Verify(std::string dataset, Generation generation) = 0;
};

// Runs linearizable operations on datasets with optimistic concurrency: read a snapshot, apply a
// batch of operations to it, and write their changes if nothing that was read has changed.
// Metadata nodes need no other coordination.
//
// An operation takes a DatasetTransaction& and returns a Result. It runs again after a conflict,
// possibly on top of its own earlier effect, and it must change nothing if it returns an error.
class DatasetStore {
 public:
  template <typename Operation>
  using OperationResult = std::invoke_result_t<Operation, DatasetTransaction&>;

  // With a `verifier`, no operation returns before it has verified the dataset.
  DatasetStore(Clock& clock, Catalog& catalog, DatasetCache& cache,
               DatasetVerifier* verifier = nullptr);

  // For operations that change up to `write_count` records, and read as many separate `keys`. Their
  // batches run one at a time.
  template <typename Operation>
  Task<OperationResult<Operation>> UpdateRecords(std::string dataset, size_t write_count,
                                                 Operation operation,
                                                 std::vector<std::string> keys = {}) {
    return Submit(record_updates_, std::move(dataset), std::move(keys), write_count,
                  std::move(operation));
  }

  // Calls `update(transaction, record)` for each of the records `ids` that still exists. A call
  // may write two keys.
  template <typename Record, typename Update>
  Task<Status> UpdateEachRecord(std::string dataset, std::vector<std::string> ids, Update update) {
    co_return co_await ForEachConcurrently(ids.size(), kMaxKeysPerTransaction, [&](size_t index) {
      return UpdateRecords(dataset, 2, [&, index](DatasetTransaction& transaction) -> Status {
        const auto* record = transaction.state().FindRecord<Record>(ids[index]);
        if (record != nullptr) update(transaction, *record);
        return {};
      });
    });
  }

  // For operations that read and write the separate `keys`. They leave the dataset's revision
  // unchanged, so their batches run concurrently without conflicts.
  template <typename Operation>
  Task<OperationResult<Operation>> UpdateKeys(std::string dataset, std::vector<std::string> keys,
                                              Operation operation) {
    const size_t weight = keys.size();
    return Submit(key_updates_, std::move(dataset), std::move(keys), weight, std::move(operation));
  }

  // Like UpdateKeys, for `keys` that are probably absent. It first assumes that they are and that
  // the cached state is current. The write verifies both, so it usually needs no read.
  template <typename Operation>
  Task<OperationResult<Operation>> InsertKeys(std::string dataset, std::vector<std::string> keys,
                                              Operation operation) {
    const size_t weight = keys.size();
    return Submit(key_inserts_, std::move(dataset), std::move(keys), weight, std::move(operation));
  }

  Task<Result<DatasetStatePtr>> ReadState(std::string dataset);
  Task<Result<std::vector<DatasetStatePtr>>> ReadAllStates();

 private:
  struct Request {
    std::vector<std::string> keys;
    std::function<void(DatasetTransaction&)> apply;
  };
  using RequestBatcher = Batcher<Request, void>;
  using Entries = std::span<const RequestBatcher::Batch::value_type>;

  template <typename Operation>
  static Task<OperationResult<Operation>> Submit(RequestBatcher& batcher, std::string dataset,
                                                 std::vector<std::string> keys, size_t weight,
                                                 Operation operation) {
    OperationResult<Operation> result;
    Request request{std::move(keys),
                    [&](DatasetTransaction& transaction) { result = operation(transaction); }};
    const Status status = co_await batcher.Submit(std::move(dataset), std::move(request), weight);
    if (!status) co_return std::unexpected(status.error());
    co_return result;
  }

  Task<Status> RunBatch(const std::string& dataset, Entries batch);
  Task<Result<DatasetTransaction>> BeginTransaction(const std::string& dataset, Entries batch);
  Task<Status> RunInsertBatch(const std::string& dataset, Entries batch);
  // Returns how many leading operations fit in one catalog transaction.
  static size_t ApplyOperations(Entries batch, DatasetTransaction& transaction);
  // Returns false after a conflict.
  Task<Result<bool>> CommitTransaction(DatasetTransaction& transaction);
  Task<Result<CatalogReply>> ExecuteVerified(const std::string& dataset,
                                             CatalogTransaction transaction);

  Clock& clock_;
  Catalog& catalog_;
  DatasetCache& cache_;
  DatasetVerifier* verifier_;
  RequestBatcher record_updates_;
  RequestBatcher key_updates_;
  RequestBatcher key_inserts_;
};

}  // namespace tidepool
