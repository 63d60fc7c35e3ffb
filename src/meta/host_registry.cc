#include "meta/host_registry.h"

#include <ranges>

#include "meta/source_records.h"

namespace tidepool {
namespace {

constexpr size_t kMaxBatchSize = 2048;

}  // namespace

std::string GetReportingHost(const wire::PinGroupT& group) {
  return group.is_direct ? "direct:" + group.host : group.host;
}

Task<Result<std::set<std::string>>> ReadKnownHosts(SourceStore& source, const EpochRecord& epoch) {
  const auto paths = co_await ListSourceKeys(source, GetHostListPath(epoch));
  if (!paths) co_return std::unexpected(paths.error());
  std::set<std::string> hosts;
  const auto read_batch = [&](size_t index) -> Task<Status> {
    const auto batch = co_await ReadSourceRecord<HostListRecord>(source, (*paths)[index]);
    co_return batch.transform([&](const HostListRecord& list) { hosts.insert_range(list.hosts); });
  };
  const Status status =
      co_await ForEachConcurrently(paths->size(), kSourceRecordConcurrency, read_batch);
  co_return status.transform([&] { return std::move(hosts); });
}

Task<Result<AwaitedHosts>> ReadAwaitedHosts(Catalog& catalog) {
  AwaitedHosts hosts;
  const Status status =
      co_await catalog.ScanPrefix(GetAwaitedHostKey(), [&](CatalogEntry& entry) -> Status {
        hosts.emplace(std::move(entry.value), entry.revision);
        return {};
      });
  co_return status.transform([&] { return std::move(hosts); });
}

HostRegistry::HostRegistry(ServiceContext& context)
    : context_(context),
      writes_({.max_weight = kMaxBatchSize},
              [this](const auto&, const auto& batch) { return WriteBatch(batch); }) {}

Task<Status> HostRegistry::ReadRecordedBatches() {
  const Result<CatalogReply> reply = co_await context_.catalog.Execute(
      {.reads = {MakePrefixRange(kRecordedHostsPrefix, read_revision_ + 1)}});
  if (!reply) co_return std::unexpected(reply.error());
  for (const CatalogEntry& entry : reply->reads.front()) {
    const Result<HostListRecord> batch = DecodeRecord<HostListRecord>(entry.value);
    if (!batch) co_return std::unexpected(batch.error());
    recorded_hosts_.insert_range(batch->hosts);
  }
  read_revision_ = reply->revision;
  co_return {};
}

Task<Status> HostRegistry::RecordHost(std::string host) {
  if (recorded_hosts_.contains(host)) co_return {};
  co_return co_await writes_.Submit({}, std::move(host));
}

void HostRegistry::RecordHostInBackground(const std::string& host) {
  if (recorded_hosts_.contains(host) || !background_hosts_.insert(host).second) return;
  tasks_.Spawn([this, host]() -> Task<> {
    std::ignore = co_await RecordHost(host);
    background_hosts_.erase(host);
  });
}

Task<Status> HostRegistry::WriteBatch(const HostBatcher::Batch& batch) {
  if (Status status = co_await ReadRecordedBatches(); !status) co_return status;
  std::set<std::string> hosts;
  for (const auto& entry : batch) {
    if (!recorded_hosts_.contains(entry->request)) hosts.insert(entry->request);
  }
  if (hosts.empty()) co_return {};
  const std::string id = GenerateId(context_.runtime.random());
  const HostListRecord record{{std::from_range, hosts}};
  const Status status =
      co_await WriteSourceRecord(context_.source, GetHostListPath(context_.epoch(), id), record);
  if (!status) co_return AddContext(status.error(), "cannot record a new host in the source");
  const Result<CatalogReply> reply = co_await context_.catalog.Execute(
      {.puts = {{kRecordedHostsPrefix + id, EncodeRecord(record)}}});
  if (!reply) co_return std::unexpected(reply.error());
  recorded_hosts_.insert_range(hosts);
  co_return {};
}

}  // namespace tidepool
