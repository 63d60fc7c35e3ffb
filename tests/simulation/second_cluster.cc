#include "second_cluster.h"

#include <algorithm>
#include <functional>

#include "draw.h"
#include "meta/server/meta_service.h"
#include "workloads.h"

namespace tidepool::simulation {
namespace {

// Passes the key of each deletion to `on_delete` before it sends the request.
class ObservedSource final : public SourceStore {
 public:
  using Observer = std::function<void(const std::string&)>;

  ObservedSource(std::unique_ptr<SourceStore> store, Observer on_delete)
      : store_(std::move(store)), on_delete_(std::move(on_delete)) {}

  Task<Result<DeleteOutcome>> Delete(std::string key) override {
    on_delete_(key);
    return store_->Delete(std::move(key));
  }
  Task<DeleteResults> DeleteBlobs(std::vector<std::string> keys, uint64_t job_id) override {
    std::ranges::for_each(keys, on_delete_);
    return store_->DeleteBlobs(std::move(keys), job_id);
  }
  Task<Status> ReadScattered(BlobLocation blob, uint64_t offset,
                             std::vector<ReadDestination> destinations,
                             SourceReadOptions options) override {
    return store_->ReadScattered(blob, offset, destinations, options);
  }
  Task<Status> Put(std::string key, std::vector<Buffer> parts, SourcePutOptions options) override {
    return store_->Put(key, parts, options);
  }
  Task<Result<Buffer>> Get(std::string key) override { return store_->Get(key); }
  Task<Result<SourceObject>> Stat(BlobLocation blob) override { return store_->Stat(blob); }
  Task<Result<std::vector<SourceObject>>> List(SourceListing& listing) override {
    return store_->List(listing);
  }
  void SetIdentity(SourceIdentity identity) override { store_->SetIdentity(identity); }
  void MoveEndpoints(const std::vector<Address>& addresses) override {
    store_->MoveEndpoints(addresses);
  }
  [[nodiscard]] TimePoint GetLastResponseTime(const BlobLocation& blob) const override {
    return store_->GetLastResponseTime(blob);
  }
  [[nodiscard]] const SourceStatistics& statistics() const override { return store_->statistics(); }

 private:
  std::unique_ptr<SourceStore> store_;
  Observer on_delete_;
};

// Checks that the first cluster refuses to list a dataset, or lists its latest version.
Task<> CheckFirstClusterListings(Oracle& oracle, Runtime& runtime) {
  RpcClient rpc(runtime, {});
  MetaClient client(runtime, rpc, {.metadata = kMetadataAddresses, .retry_timeout = 1s});
  for (const std::string& dataset : kDatasets) {
    const TimePoint start = runtime.clock().Now();
    const auto versions = co_await client.ListVersions(dataset);
    if (versions || versions.error().code == ErrorCode::kNotFound) {
      oracle.CheckOpen(dataset, 0, versions && !versions->empty() ? versions->back().number : 0,
                       start);
    } else if (versions.error().message.contains("source_lease")) {
      oracle.RecordEvent("listing_refused_without_lease");
    }
  }
}

}  // namespace

Task<> RunSecondCluster(Cluster& cluster, Oracle& oracle, Duration duration) {
  Random& random = cluster.simulator.random();
  const std::string name = std::format("second-{:x}", random());
  Host& host = cluster.AddHost(name);
  SimProcess& process = host.machine().AddProcess();
  MemoryCatalogServer catalog;
  // Its processes differ from those of every other etcd.
  std::ranges::fill(catalog.restart_counts, random() >> 33);

  std::set<std::string> inherited_blobs = cluster.ListBlobs();
  bool is_adoption_requested = false;
  const auto check_deletion = [&](const std::string& key) {
    if (!inherited_blobs.contains(key)) return;
    oracle.RecordEvent("inherited_blob_deleted", key);
    if (!is_adoption_requested)
      oracle.ReportViolation(std::format("{} deletes {} before its adoption", name, key));
  };
  const MetaConfig config{.listen = name + ":7600",
                          .source = cluster.source,
                          .source_lease = cluster.source_lease,
                          .gc_interval = 1s};
  const auto service = co_await MetaService::Start(
      process, config,
      {.catalog = std::make_unique<MemoryCatalog>(process, catalog),
       .source = std::make_unique<ObservedSource>(OpenSourceStore(process, config.source).value(),
                                                  check_deletion)});
  ClientCore client(process, {.metadata = {config.listen}},
                    {.host = name, .process = host.AddProcess(), .processes = &host});
  MetaClient& meta = client.meta();
  if (!co_await meta.Recover()) co_return;
  oracle.RecordEvent("takeover");
  inherited_blobs = cluster.ListBlobs();

  TaskGroup workload;
  workload.Spawn([&]() -> Task<> {
    if (co_await PublishVersion(oracle, process, client))
      co_await CheckFirstClusterListings(oracle, process);
  });
  std::ignore = co_await meta.CollectGarbage(/*is_dry_run=*/false);
  const auto status = co_await meta.GetClusterStatus();
  if (status && DrawBoolean(random, 0.8)) {
    is_adoption_requested = true;
    if (co_await AdoptInheritedData(oracle, meta, status->epoch_id))
      oracle.RecordEvent("adopt_after_takeover");
    std::ignore = co_await meta.CollectGarbage(/*is_dry_run=*/false);
  }
  co_await cluster.simulator.clock().Sleep(duration);
  co_await workload.Join();
}

}  // namespace tidepool::simulation
