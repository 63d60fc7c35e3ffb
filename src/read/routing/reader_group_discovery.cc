#include "read/routing/reader_group_discovery.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "base/serialization.h"
#include "read/protocol.h"

namespace tidepool {
namespace {

constexpr size_t kMinSharedChunkCount = 4;
// Hosts issue their first reads in different orders, so a batch keeps the union of their samples.
constexpr size_t kMaxSampleSize = 4 * kCensusSampleSize;
// An owner serves fewer hosts without a redirect.
constexpr size_t kMinCohortSize = 3;
constexpr Duration kGroupBatchTime = 20ms;
// The coordinator replies when no report has arrived for kQuietTime, or after kMaxBatchTime.
constexpr Duration kQuietTime = 300ms;
constexpr Duration kMaxBatchTime = 1s;
constexpr Duration kCoordinatorTimeout = 1500ms;

std::vector<uint8_t> EncodeHosts(const boost::dynamic_bitset<uint8_t>& hosts) {
  std::vector<uint8_t> bytes(hosts.num_blocks());
  boost::to_block_range(hosts, bytes.begin());
  return bytes;
}

boost::dynamic_bitset<uint8_t> DecodeHosts(const std::vector<uint8_t>& bytes, size_t host_count) {
  boost::dynamic_bitset<uint8_t> hosts(bytes.begin(), bytes.end());
  hosts.resize(host_count);
  return hosts;
}

}  // namespace

void ReaderGroupDiscovery::SampleChunk(const Chunk& chunk, uint64_t byte_count, bool is_shared) {
  if (!router_.node_role() || !UsesTrees(router_.relay_mode(), router_.host_count())) return;
  auto sample = tracker_.SampleChunk(chunk, byte_count, is_shared, clock_.Now());
  if (sample) tasks_.Spawn(FindCohort(chunk, std::move(*sample)));
}

Task<> ReaderGroupDiscovery::FindCohort(Chunk chunk, std::vector<uint32_t> sample) {
  const PlacementPtr placement = router_.placement();
  const std::optional<size_t> own_index = router_.host_index();
  if (!own_index) co_return;
  Report report{router_.GetHostStripeKey(chunk), std::move(sample), HostSet(router_.host_count())};
  report.hosts.set(*own_index);
  const std::optional<Hop> directory = router_.FindDirectoryHop(report.shard_key);
  Task<HostSet> census = directory
                             ? SendReport(directory->address, std::move(report), kCensusTimeout)
                             : MergeReport(std::move(report));
  const HostSet hosts = co_await census;
  LogDebug("counted a herd", {{"node", router_.node_name()}, {"host_count", hosts.count()}});
  if (!tracker_.IsClusterHerd(chunk, clock_.Now())) JoinGroup(chunk, hosts, placement);
}

Task<Result<Message>> ReaderGroupDiscovery::HandleDeclaration(ServerCall& call) {
  const auto group = Deserialize<wire::ReaderGroupT>(call.request().header.span());
  if (!group) co_return std::unexpected(group.error());
  if (!UsesTrees(router_.relay_mode(), router_.host_count())) co_return Message();
  HostSet hosts(router_.host_count());
  for (const std::string& name : group->host_names) {
    if (const auto index = router_.placement()->FindHostIndex(name)) hosts.set(*index);
  }
  JoinGroup({.dataset_id = group->dataset_id, .version = group->version}, hosts,
            router_.placement());
  co_return Message();
}

void ReaderGroupDiscovery::JoinGroup(const Chunk& chunk, const HostSet& hosts,
                                     const PlacementPtr& placement) {
  const std::optional<size_t> own_index = placement->FindHostIndex(router_.node_name());
  if (!own_index || !hosts.test(*own_index) || hosts.count() < kMinCohortSize) return;
  auto cohort = std::make_shared<Cohort>(placement);
  if (IsMostOfCluster(hosts.count(), hosts.size())) {
    cohort = nullptr;
  } else {
    for (size_t index = hosts.find_first(); index < hosts.size(); index = hosts.find_next(index)) {
      if (index == own_index) cohort->own_index = cohort->hosts.size();
      cohort->hosts.push_back(cohort->placement->hosts()[index]);
    }
  }
  tracker_.RecordHerd(chunk, std::move(cohort), clock_.Now());
}

Task<ReaderGroupDiscovery::HostSet> ReaderGroupDiscovery::SendReport(Address address, Report report,
                                                                     Duration timeout) {
  const wire::CensusRequestT request{.shard_key_high = report.shard_key.high,
                                     .shard_key_low = report.shard_key.low,
                                     .sample = std::move(report.sample),
                                     .host_count = static_cast<uint32_t>(report.hosts.size()),
                                     .hosts = EncodeHosts(report.hosts)};
  const Result<Message> message =
      co_await rpc_.CallUnary(address, kCensusMethod, {Serialize(request)}, timeout);
  const auto reply = message.and_then(
      [](const Message& value) { return Deserialize<wire::CensusReplyT>(value.header.span()); });
  if (reply) report.hosts |= DecodeHosts(reply->hosts, report.hosts.size());
  co_return std::move(report.hosts);
}

Task<Result<Message>> ReaderGroupDiscovery::HandleRequest(ServerCall& call) {
  auto request = Deserialize<wire::CensusRequestT>(call.request().header.span());
  if (!request) co_return std::unexpected(request.error());
  const size_t host_count = router_.host_count();
  if (request->host_count != host_count || request->sample.size() > kMaxSampleSize) {
    co_return MakeError(ErrorCode::kConflict,
                        "census request has {} hosts and {} chunks, expected {} and at most {}",
                        request->host_count, request->sample.size(), host_count, kMaxSampleSize);
  }
  Report report{.sample = std::move(request->sample),
                .hosts = DecodeHosts(request->hosts, host_count)};
  report.shard_key.high = request->shard_key_high;
  report.shard_key.low = request->shard_key_low;
  const HostSet hosts = co_await MergeReport(std::move(report));
  co_return Message{Serialize(wire::CensusReplyT{.hosts = EncodeHosts(hosts)})};
}

Task<ReaderGroupDiscovery::HostSet> ReaderGroupDiscovery::MergeReport(Report report) {
  BatchPtr batch = FindBatch(report);
  if (batch) {
    batch->report.hosts |= report.hosts;
    batch->grown.NotifyAll();
  } else {
    batch = std::make_shared<Batch>(
        Report{.shard_key = report.shard_key, .hosts = std::move(report.hosts)});
    tasks_.Spawn(RunBatch(batch));
  }
  ExtendSample(batch, report.sample);
  batch->last_report_time = clock_.Now();
  co_await batch->finished.Wait();
  co_return batch->report.hosts;
}

ReaderGroupDiscovery::BatchPtr ReaderGroupDiscovery::FindBatch(const Report& report) const {
  std::unordered_map<BatchPtr, size_t> shared_counts;
  for (const uint32_t chunk : report.sample) {
    const auto entry = open_batches_.find(chunk);
    if (entry != open_batches_.end() && entry->second->report.hosts.size() == report.hosts.size() &&
        ++shared_counts[entry->second] == kMinSharedChunkCount) {
      return entry->second;
    }
  }
  return nullptr;
}

void ReaderGroupDiscovery::ExtendSample(const BatchPtr& batch,
                                        const std::vector<uint32_t>& sample) {
  std::vector<uint32_t>& batch_sample = batch->report.sample;
  for (const uint32_t chunk : sample) {
    if (batch_sample.size() < kMaxSampleSize && open_batches_.try_emplace(chunk, batch).second) {
      batch_sample.push_back(chunk);
    }
  }
}

Task<> ReaderGroupDiscovery::RunBatch(BatchPtr batch) {
  Report& report = batch->report;
  const std::optional<Hop> coordinator = router_.FindCoordinatorHop(report.shard_key);
  if (coordinator) {
    co_await clock_.Sleep(kGroupBatchTime);
  } else {
    co_await WaitForReports(*batch);
  }
  for (const uint32_t chunk : report.sample) open_batches_.erase(chunk);
  if (coordinator) {
    report.hosts = co_await SendReport(coordinator->address, report, kCoordinatorTimeout);
  }
  batch->finished.Set();
}

Task<> ReaderGroupDiscovery::WaitForReports(Batch& batch) {
  const TimePoint max_end_time = clock_.Now() + kMaxBatchTime;
  const HostSet& hosts = batch.report.hosts;
  while (!IsMostOfCluster(hosts.count(), hosts.size())) {
    const TimePoint end_time = std::min(batch.last_report_time + kQuietTime, max_end_time);
    if (clock_.Now() >= end_time) co_return;
    co_await WaitUntil(clock_, end_time, batch.grown);
  }
  // More reports cannot change the result, so they receive it at once.
  batch.finished.Set();
  co_await clock_.Sleep(kMaxBatchTime);
}

}  // namespace tidepool
