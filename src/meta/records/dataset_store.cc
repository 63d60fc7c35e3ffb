#include "meta/records/dataset_store.h"

#include <algorithm>

#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

// The operations of a batch may also write one key that they share, as the writers of a draft do.
constexpr BatchLimits kKeyBatchLimits{.max_weight = kMaxKeysPerTransaction - 1,
                                      .max_concurrency = 16};

}  // namespace

DatasetStore::DatasetStore(Clock& clock, Catalog& catalog, DatasetCache& cache,
                           DatasetVerifier* verifier)
    : clock_(clock),
      catalog_(catalog),
      cache_(cache),
      verifier_(verifier),
      record_updates_({kMaxKeysPerTransaction}, std::bind_front(&DatasetStore::RunBatch, this)),
      key_updates_(kKeyBatchLimits, std::bind_front(&DatasetStore::RunBatch, this)),
      key_inserts_(kKeyBatchLimits, std::bind_front(&DatasetStore::RunInsertBatch, this)) {}

Task<Result<DatasetStatePtr>> DatasetStore::ReadState(std::string dataset) {
  return UpdateKeys(std::move(dataset), {},
                    [](DatasetTransaction& transaction) -> Result<DatasetStatePtr> {
                      return transaction.snapshot();
                    });
}

Task<Result<std::vector<DatasetStatePtr>>> DatasetStore::ReadAllStates() {
  while (true) {
    const Result<CatalogReply> reply = co_await ExecuteVerified({}, {});
    if (!reply) co_return std::unexpected(reply.error());
    Result<std::vector<DatasetStatePtr>> states = co_await cache_.ReadAllStates();
    const auto is_verified = [&](const DatasetStatePtr& state) {
      return state->generation <= reply->generation;
    };
    if (!states || std::ranges::all_of(*states, is_verified)) co_return states;
  }
}

Task<Status> DatasetStore::RunBatch(const std::string& dataset, Entries batch) {
  if (Status valid = ValidateDatasetName(dataset); !valid) co_return valid;
  while (!batch.empty()) {
    Result<DatasetTransaction> transaction = co_await BeginTransaction(dataset, batch);
    if (!transaction) co_return std::unexpected(transaction.error());
    const size_t applied_count = ApplyOperations(batch, *transaction);
    Result<bool> is_committed = true;
    if (transaction->HasWrites()) is_committed = co_await CommitTransaction(*transaction);
    if (!is_committed) co_return std::unexpected(is_committed.error());
    if (*is_committed) batch = batch.subspan(applied_count);
  }
  co_return {};
}

Task<Status> DatasetStore::RunInsertBatch(const std::string& dataset, Entries batch) {
  DatasetStatePtr cached = cache_.GetState(dataset);
  // The change may have been acknowledged since, and then lost its last step in a rollback.
  if (cached->HasPendingChanges()) co_return co_await RunBatch(dataset, batch);
  std::map<std::string, CatalogEntry> absent_entries;
  for (const auto& entry : batch) {
    for (const std::string& key : entry->request.keys) absent_entries.try_emplace(key);
  }
  DatasetTransaction transaction(std::move(cached), std::move(absent_entries),
                                 clock_.GetWallTime());
  if (ApplyOperations(batch, transaction) == batch.size() && transaction.HasWrites()) {
    const Result<bool> is_committed = co_await CommitTransaction(transaction);
    if (!is_committed) co_return std::unexpected(is_committed.error());
    if (*is_committed) co_return {};
  }
  co_return co_await RunBatch(dataset, batch);
}

size_t DatasetStore::ApplyOperations(Entries batch, DatasetTransaction& transaction) {
  size_t applied_count = 0;
  for (const auto& entry : batch) {
    if (transaction.GetWriteCount() + entry->weight > kMaxKeysPerTransaction) break;
    if (!entry->is_cancelled) entry->request.apply(transaction);
    ++applied_count;
  }
  return applied_count;
}

Task<Result<bool>> DatasetStore::CommitTransaction(DatasetTransaction& transaction) {
  const Result<CatalogReply> reply =
      co_await ExecuteVerified(transaction.snapshot()->name, transaction.MakeCatalogTransaction());
  if (!reply) co_return std::unexpected(reply.error());
  if (reply->succeeded) cache_.PutState(transaction.Finish(reply->revision));
  co_return reply->succeeded;
}

Task<Result<DatasetTransaction>> DatasetStore::BeginTransaction(const std::string& dataset,
                                                                Entries batch) {
  CatalogTransaction query{.reads = {{.begin = GetDatasetHeadKey(dataset)}}};
  for (const auto& entry : batch) {
    for (const std::string& key : entry->request.keys) query.reads.push_back({.begin = key});
  }
  while (true) {
    const Result<CatalogReply> reply = co_await ExecuteVerified(dataset, query);
    if (!reply) co_return std::unexpected(reply.error());
    const Revision revision = reply->GetEntry(0).revision;
    Result<DatasetStatePtr> state =
        co_await cache_.RefreshState(dataset, reply->GetEntry(0), reply->generation);
    if (!state) co_return std::unexpected(state.error());
    if ((*state)->generation != reply->generation) continue;
    // The keys and the records must be from one point in time.
    if ((*state)->revision != revision && query.reads.size() > 1) continue;
    std::map<std::string, CatalogEntry> entries;
    for (size_t index = 1; index < query.reads.size(); ++index) {
      entries[query.reads[index].begin] = reply->GetEntry(index);
    }
    co_return DatasetTransaction(std::move(*state), std::move(entries), clock_.GetWallTime());
  }
}

Task<Result<CatalogReply>> DatasetStore::ExecuteVerified(const std::string& dataset,
                                                         CatalogTransaction transaction) {
  if (verifier_ == nullptr) co_return co_await catalog_.Execute(std::move(transaction));
  while (true) {
    const Generation verified_generation = verifier_->GetVerifiedGeneration(dataset);
    Result<CatalogReply> reply = co_await catalog_.Execute(transaction);
    if (!reply || reply->generation <= verified_generation) co_return reply;
    if (const Status status = co_await verifier_->Verify(dataset, reply->generation); !status)
      co_return std::unexpected(status.error());
    // A read is repeated, because the verification may have completed an acknowledged change.
    if (!transaction.IsReadOnly()) co_return reply;
  }
}

}  // namespace tidepool
