#include "meta/host_registry.h"

#include <ranges>

#include "meta/source_records.h"

namespace tidepool {
namespace {

constexpr Duration kWaitTimeout = 2s;
constexpr Duration kRetryDelay = 1s;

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

Task<Result<std::set<std::string>>> ReadAwaitedHosts(Catalog& catalog) {
  std::set<std::string> hosts;
  const Status status =
      co_await catalog.ScanPrefix(GetAwaitedHostKey(), [&](CatalogEntry& entry) -> Status {
        hosts.insert(std::move(entry.value));
        return {};
      });
  co_return status.transform([&] { return std::move(hosts); });
}

Task<Status> HostRegistry::Load() {
  Result<std::set<std::string>> hosts =
      co_await ReadKnownHosts(context_.source, context_.catalog.epoch());
  if (!hosts) co_return std::unexpected(hosts.error());
  recorded_hosts_ = std::move(*hosts);
  co_return {};
}

void HostRegistry::AddHost(const std::string& host) {
  if (recorded_hosts_.contains(host)) return;
  wait_deadlines_.try_emplace(host, context_.runtime.clock().Now() + kWaitTimeout);
  if (writer_.empty()) writer_.Spawn(WritePendingHosts());
}

Task<> HostRegistry::AddHostAndWait(std::string host) {
  AddHost(host);
  while (wait_deadlines_.contains(host)) {
    if (!co_await WaitUntil(context_.runtime.clock(), wait_deadlines_[host], hosts_recorded_))
      break;
  }
}

Task<> HostRegistry::WritePendingHosts() {
  while (!wait_deadlines_.empty()) {
    const HostListRecord batch{wait_deadlines_ | std::views::keys | std::ranges::to<std::vector>()};
    const std::string path =
        GetHostListPath(context_.catalog.epoch(), GenerateId(context_.runtime.random()));
    if (!co_await WriteSourceRecord(context_.source, path, batch)) {
      co_await context_.runtime.clock().Sleep(kRetryDelay);
      continue;
    }
    for (const std::string& host : batch.hosts) wait_deadlines_.erase(host);
    recorded_hosts_.insert_range(batch.hosts);
    hosts_recorded_.NotifyAll();
  }
}

}  // namespace tidepool
