#include "meta/dataset_store.h"

#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

constexpr size_t kKeyBatchConcurrency = 8;

DatasetStatePtr MakeEmptyState(const std::string& dataset, Generation generation = 0) {
  auto state = std::make_shared<DatasetState>();
  state->name = dataset;
  state->generation = generation;
  return state;
}

}  // namespace

DatasetStore::DatasetStore(Clock& clock, Catalog& catalog)
    : clock_(clock),
      catalog_(catalog),
      record_updates_({}, std::bind_front(&DatasetStore::RunBatch, this)),
      key_updates_({kMaxKeysPerTransaction, kKeyBatchConcurrency},
                   std::bind_front(&DatasetStore::RunBatch, this)),
      key_inserts_({kMaxKeysPerTransaction, kKeyBatchConcurrency},
                   std::bind_front(&DatasetStore::RunInsertBatch, this)) {}

Task<Result<DatasetStatePtr>> DatasetStore::ReadState(std::string dataset) {
  return UpdateKeys(std::move(dataset), {},
                    [](DatasetTransaction& transaction) -> Result<DatasetStatePtr> {
                      return transaction.snapshot();
                    });
}

Task<Result<std::vector<DatasetStatePtr>>> DatasetStore::ReadAllStates() {
  const std::string prefix = GetDatasetHeadKey();
  std::map<std::string, Revision> revisions;
  const Status status = co_await catalog_.ScanPrefix(prefix, [&](CatalogEntry& head) -> Status {
    revisions[head.key.substr(prefix.size())] = head.revision;
    return {};
  });
  if (!status) co_return std::unexpected(status.error());
  const Result<CatalogReply> current = co_await catalog_.Execute({});
  if (!current) co_return std::unexpected(current.error());
  std::vector<DatasetStatePtr> states;
  for (const auto& [dataset, revision] : revisions) {
    Result<DatasetStatePtr> state = co_await RefreshState(dataset, revision, current->generation);
    if (!state) co_return std::unexpected(state.error());
    states.push_back(std::move(*state));
  }
  co_return states;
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
  DatasetStatePtr cached = GetCachedState(dataset);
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
      co_await catalog_.Execute(transaction.MakeCatalogTransaction());
  if (!reply) co_return std::unexpected(reply.error());
  if (reply->succeeded) CacheState(transaction.Finish(reply->revision));
  co_return reply->succeeded;
}

Task<Result<DatasetTransaction>> DatasetStore::BeginTransaction(const std::string& dataset,
                                                                Entries batch) {
  CatalogTransaction query{.reads = {{.begin = GetDatasetHeadKey(dataset)}}};
  for (const auto& entry : batch) {
    for (const std::string& key : entry->request.keys) query.reads.push_back({.begin = key});
  }
  while (true) {
    const Result<CatalogReply> reply = co_await catalog_.Execute(query);
    if (!reply) co_return std::unexpected(reply.error());
    const Revision revision = reply->GetEntry(0).revision;
    Result<DatasetStatePtr> state = co_await RefreshState(dataset, revision, reply->generation);
    if (!state) co_return std::unexpected(state.error());
    // The keys and the records must be from one point in time.
    if ((*state)->revision != revision && query.reads.size() > 1) continue;
    std::map<std::string, CatalogEntry> entries;
    for (size_t index = 1; index < query.reads.size(); ++index) {
      entries[query.reads[index].begin] = reply->GetEntry(index);
    }
    co_return DatasetTransaction(std::move(*state), std::move(entries), clock_.GetWallTime());
  }
}

Task<Result<DatasetStatePtr>> DatasetStore::RefreshState(const std::string& dataset,
                                                         Revision revision, Generation generation) {
  DatasetStatePtr base = GetCachedState(dataset);
  if (base->generation < generation) base = MakeEmptyState(dataset, generation);
  if (base->revision >= revision) co_return base;
  while (true) {
    const Result<CatalogReply> reply = co_await catalog_.Execute(
        {.reads = {{.begin = GetDatasetHeadKey(dataset)},
                   MakePrefixRange(GetRecordKey(dataset), base->revision + 1)}});
    if (!reply) co_return std::unexpected(reply.error());
    const Result<DatasetHead> head = DecodeRecord<DatasetHead>(reply->GetEntry(0).value);
    if (!head) co_return std::unexpected(head.error());
    if (base->revision != 0 &&
        (head->erase_count != base->head.erase_count || reply->generation != base->generation)) {
      base = MakeEmptyState(dataset);
      continue;
    }
    auto state = std::make_shared<DatasetState>(*base);
    state->revision = reply->GetEntry(0).revision;
    state->generation = reply->generation;
    state->head = *head;
    state->encoded_head = reply->GetEntry(0).value;
    for (const CatalogEntry& entry : reply->reads[1]) {
      if (const Status status = state->LoadRecord(entry); !status)
        co_return AddContext(status.error(), entry.key);
    }
    CacheState(state);
    co_return state;
  }
}

DatasetStatePtr DatasetStore::GetCachedState(const std::string& dataset) const {
  const auto cached = cache_.find(dataset);
  return cached == cache_.end() ? MakeEmptyState(dataset) : cached->second;
}

void DatasetStore::CacheState(DatasetStatePtr state) {
  DatasetStatePtr& cached = cache_[state->name];
  if (!cached || std::tie(cached->generation, cached->revision) <
                     std::tie(state->generation, state->revision)) {
    cached = std::move(state);
  }
}

}  // namespace tidepool
