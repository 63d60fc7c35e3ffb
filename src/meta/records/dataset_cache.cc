#include "meta/records/dataset_cache.h"

#include <functional>
#include <utility>

namespace tidepool {
namespace {

// Most datasets are small, so one transaction reads many. Its reply stays within one page.
constexpr size_t kDatasetsPerRead = 32;
constexpr size_t kRecordsPerDataset = kCatalogPageSize / kDatasetsPerRead;
constexpr size_t kReadConcurrency = 2;
// The stored record of an aborted draft can have 16 KiB.
constexpr size_t kRecordPageSize = kCatalogPageSize / 2;

DatasetStatePtr MakeEmptyState(const std::string& dataset, Generation generation = 0) {
  auto state = std::make_shared<DatasetState>();
  state->name = dataset;
  state->generation = generation;
  return state;
}

// Returns `base` with the head and the records of reads `read_index` and `read_index + 1`.
Result<DatasetStatePtr> ApplyReply(const DatasetState& base, const CatalogReply& reply,
                                   size_t read_index) {
  const CatalogEntry entry = reply.GetEntry(read_index);
  const Result<DatasetHead> head = DecodeRecord<DatasetHead>(entry.value);
  if (!head) return AddContext(head.error(), entry.key);
  auto state = std::make_shared<DatasetState>(base);
  state->revision = entry.revision;
  state->generation = reply.generation;
  state->head = *head;
  state->encoded_head = entry.value;
  for (const CatalogEntry& record : reply.reads[read_index + 1]) {
    if (const Status status = state->LoadRecord(record); !status)
      return AddContext(status.error(), record.key);
  }
  return state;
}

// An incremental read shows neither deleted keys nor a rollback.
bool IsComplete(const DatasetState& base, const DatasetState& state) {
  return base.revision == 0 ||
         (state.head.erase_count == base.head.erase_count && state.generation == base.generation);
}

CatalogTransaction MakeChangeQuery(const DatasetState& base, size_t limit) {
  KeyRange records =
      MakePrefixRange(GetRecordKey(base.name), base.revision == 0 ? 0 : base.revision + 1);
  records.limit = limit;
  return {.reads = {{.begin = GetDatasetHeadKey(base.name)}, records}};
}

}  // namespace

DatasetCache::DatasetCache(Catalog& catalog)
    : catalog_(catalog),
      loads_({}, std::bind_front(&DatasetCache::RunLoads, this)),
      scans_({}, [this](const auto&, const auto&) { return RefreshAllStates(); }) {}

DatasetStatePtr DatasetCache::GetState(const std::string& dataset) const {
  const auto cached = states_.find(dataset);
  return cached == states_.end() ? MakeEmptyState(dataset) : cached->second;
}

void DatasetCache::PutState(DatasetStatePtr state) {
  DatasetStatePtr& cached = states_[state->name];
  if (!cached || std::tie(cached->generation, cached->revision) <
                     std::tie(state->generation, state->revision)) {
    cached = std::move(state);
  }
}

DatasetStatePtr DatasetCache::Revalidate(const std::string& dataset, const CatalogEntry& head,
                                         Generation generation) {
  DatasetStatePtr cached = GetState(dataset);
  if (cached->generation >= generation) return cached->revision >= head.revision ? cached : nullptr;
  if (head.revision == 0) return MakeEmptyState(dataset, generation);
  // A rollback reuses revisions, but not the hash in the head.
  if (cached->revision != head.revision || cached->encoded_head != head.value) return nullptr;
  auto state = std::make_shared<DatasetState>(*cached);
  state->generation = generation;
  PutState(state);
  return state;
}

Task<Result<DatasetStatePtr>> DatasetCache::RefreshState(std::string dataset, CatalogEntry head,
                                                         Generation generation) {
  if (DatasetStatePtr state = Revalidate(dataset, head, generation)) co_return state;
  LoadRequest request{std::move(head), generation};
  co_return co_await loads_.Submit(std::move(dataset), std::move(request));
}

Task<Status> DatasetCache::RunLoads(const std::string& dataset, const Loads::Batch& batch) {
  for (const auto& entry : batch) {
    entry->reply = Revalidate(dataset, entry->request.head, entry->request.generation);
    if (*entry->reply != nullptr) continue;
    entry->reply = co_await LoadChanges(dataset, entry->request.generation);
    if (!entry->reply) co_return std::unexpected(entry->reply.error());
  }
  co_return {};
}

Task<Result<DatasetStatePtr>> DatasetCache::LoadChanges(std::string dataset,
                                                        Generation generation) {
  DatasetStatePtr base = GetState(dataset);
  if (base->generation < generation) base = MakeEmptyState(dataset);
  for (;; base = MakeEmptyState(dataset)) {
    const Result<DatasetStatePtr> state = co_await ReadChanges(base);
    if (state && *state == nullptr) continue;
    if (state) PutState(*state);
    co_return state;
  }
}

Task<Result<DatasetStatePtr>> DatasetCache::ReadChanges(DatasetStatePtr base) {
  for (size_t limit = kRecordPageSize;; limit = 0) {
    const CatalogTransaction query = MakeChangeQuery(*base, limit);
    const Result<CatalogReply> reply = co_await catalog_.Execute(query);
    if (!reply) co_return std::unexpected(reply.error());
    const Result<DatasetStatePtr> state = ApplyReply(*base, *reply, 0);
    if (state && !IsComplete(*base, **state)) co_return nullptr;
    if (!state || limit == 0 || reply->reads.back().size() < limit) co_return state;
    // etcd may compact a revision before all its pages are read. The scan needs no fixed revision,
    // and the next iteration reads what has changed during it.
    const auto scanned = std::make_shared<DatasetState>(**state);
    const auto load_record = [&](const CatalogEntry& record) -> Status {
      const Status status = scanned->LoadRecord(record);
      return status ? status : AddContext(status.error(), record.key);
    };
    const Status status = co_await catalog_.ScanPrefix(GetRecordKey(base->name), load_record,
                                                       query.reads.back().min_revision, limit);
    if (!status) co_return std::unexpected(status.error());
    base = scanned;
  }
}

Task<Status> DatasetCache::LoadDatasets(std::span<const std::string> datasets) {
  CatalogTransaction query;
  for (const std::string& dataset : datasets) {
    query.reads.push_back({.begin = GetDatasetHeadKey(dataset)});
    query.reads.emplace_back(MakePrefixRange(GetRecordKey(dataset))).limit = kRecordsPerDataset;
  }
  const Result<CatalogReply> reply = co_await catalog_.Execute(std::move(query));
  if (!reply) co_return std::unexpected(reply.error());
  for (size_t index = 0; index < datasets.size(); ++index) {
    const std::string& dataset = datasets[index];
    Result<DatasetStatePtr> state;
    if (reply->reads[(2 * index) + 1].size() < kRecordsPerDataset) {
      state = ApplyReply(*MakeEmptyState(dataset), *reply, 2 * index);
    } else {
      state = co_await RefreshState(dataset, reply->GetEntry(2 * index), reply->generation);
    }
    if (!state) co_return std::unexpected(state.error());
    PutState(std::move(*state));
  }
  co_return {};
}

Task<Status> DatasetCache::RefreshAllStates() {
  const std::string prefix = GetDatasetHeadKey();
  for (Generation generation = 0;;) {
    const Result<CatalogReply> start = co_await catalog_.Execute({});
    if (!start) co_return std::unexpected(start.error());
    // The previous iteration has scanned within one generation.
    if (std::exchange(generation, start->generation) == start->generation) co_return {};
    const bool is_incremental = generation == scanned_generation_;
    if (is_incremental && start->revision == scanned_revision_) co_return {};

    std::vector<std::string> changed;
    const auto check_head = [&](const CatalogEntry& head) -> Status {
      std::string dataset = head.key.substr(prefix.size());
      if (!Revalidate(dataset, head, generation)) changed.push_back(std::move(dataset));
      return {};
    };
    Status status = co_await catalog_.ScanPrefix(prefix, check_head,
                                                 is_incremental ? scanned_revision_ + 1 : 0);
    if (!status) co_return status;
    const auto chunks = changed | std::views::chunk(kDatasetsPerRead);
    status = co_await ForEachConcurrently(chunks.size(), kReadConcurrency, [&](size_t index) {
      return LoadDatasets(chunks[static_cast<ptrdiff_t>(index)]);
    });
    if (!status) co_return status;
    scanned_generation_ = generation;
    scanned_revision_ = start->revision;
  }
}

Task<Result<std::vector<DatasetStatePtr>>> DatasetCache::ReadAllStates() {
  co_return (co_await scans_.Submit({}, {})).transform([this] {
    // The others were lost in a rollback.
    const auto exists = [this](const DatasetStatePtr& state) {
      return state->revision != 0 && state->generation >= scanned_generation_;
    };
    return states_ | std::views::values | std::views::filter(exists) |
           std::ranges::to<std::vector>();
  });
}

}  // namespace tidepool
