#include "cli/cluster_checks.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <optional>
#include <ranges>
#include <utility>

#include "base/units.h"
#include "control/meta_channel.h"
#include "http/http_client.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

constexpr Duration kCheckTimeout = 10s;
constexpr Duration kMetadataTimeout = 5s;
constexpr Duration kSourceRetryTimeout = 2s;
constexpr Duration kMaxHarmlessClockOffset = 1min;
constexpr Duration kMaxS3ClockOffset = 15min;

struct MetadataReply {
  wire::ClusterDescriptionT cluster;
  Duration clock_offset{};  // The least that the reply proves. Positive if this host is ahead.
  std::string epoch_id;
};

Task<Result<MetadataReply>> DescribeCluster(Runtime& runtime, RpcClient& rpc, Address address,
                                            std::string node_name) {
  MetaChannel channel(runtime, rpc, {std::move(address)}, kMetadataTimeout);
  const WallTime start_time = runtime.clock().GetWallTime();
  auto cluster = co_await channel.Call(kDescribeCluster, {.node_name = std::move(node_name)});
  if (!cluster) co_return std::unexpected(cluster.error());
  const WallTime remote_time(cluster->time_ms * 1ms);
  const WallTime end_time = std::max(start_time, runtime.clock().GetWallTime());
  co_return MetadataReply{*std::move(cluster),
                          std::clamp(remote_time, start_time, end_time) - remote_time,
                          channel.epoch_id()};
}

Finding CheckClockOffset(Duration offset, const Address& address) {
  const Duration magnitude = std::chrono::abs(offset);
  if (magnitude <= kMaxHarmlessClockOffset) {
    return MakeFinding(Severity::kOk, "within {} of the metadata nodes",
                       FormatDuration(std::max<Duration>(magnitude, 1s)));
  }
  return MakeFinding(magnitude > kMaxS3ClockOffset ? Severity::kFailure : Severity::kWarning,
                     "this host is {} {} the metadata node {}; S3 signatures and the expiry of "
                     "credentials depend on the clock",
                     FormatDuration(magnitude), offset > 0s ? "ahead of" : "behind", address);
}

Finding CompareClusters(const MetadataReply& first_reply, const MetadataReply& reply,
                        const Address& address) {
  const wire::ClusterDescriptionT& expected = first_reply.cluster;
  const wire::ClusterDescriptionT& actual = reply.cluster;
  if (actual.cluster_id != expected.cluster_id) {
    return MakeFinding(Severity::kFailure, "{} serves cluster {}, and another node cluster {}",
                       address, actual.cluster_id, expected.cluster_id);
  }
  if (reply.epoch_id != first_reply.epoch_id) {
    return MakeFinding(Severity::kFailure, "{} and another node serve two copies of cluster {}",
                       address, actual.cluster_id);
  }
  if (actual.grants_hash != expected.grants_hash)
    return MakeFinding(Severity::kWarning, "{} has other [[grants]] than another node", address);
  return {};
}

// Returns the sum of the samples whose name is `name`.
double SumSamples(std::string_view metrics, std::string_view name) {
  double sum = 0;
  for (const auto range : metrics | std::views::split('\n')) {
    const std::string line(std::from_range, range);
    if (line.substr(0, line.find_first_of("{ ")) == name)
      sum += std::strtod(line.c_str() + line.rfind(' ') + 1, nullptr);
  }
  return sum;
}

// Returns a path of the source directory `root` that a user other than its writer can change. Only
// a sample of a large source is examined.
std::optional<std::string> FindUnprotectedPath(const std::filesystem::path& root) {
  constexpr size_t kMaxEntryCount = 2000;
  constexpr mode_t kWriteBits = S_IWGRP | S_IWOTH;
  struct stat root_info{};
  if (stat(root.c_str(), &root_info) != 0) return std::nullopt;
  if ((root_info.st_mode & kWriteBits) != 0) return root;
  const auto is_unprotected = [&](const std::filesystem::path& path) {
    struct stat info{};
    if (lstat(path.c_str(), &info) != 0 || S_ISLNK(info.st_mode)) return false;
    return ((info.st_mode & kWriteBits) != 0 && (info.st_mode & S_ISVTX) == 0) ||
           (S_ISDIR(info.st_mode) && (root_info.st_mode & S_ISVTX) != 0 &&
            info.st_uid != root_info.st_uid);
  };
  for (const std::filesystem::path& directory : {root / "datasets", root / "control"}) {
    if (is_unprotected(directory)) return directory;
    std::error_code error;
    std::filesystem::recursive_directory_iterator entry(directory, error);
    for (size_t count = 0; count < kMaxEntryCount && !error && entry != std::default_sentinel;
         ++count) {
      if (is_unprotected(entry->path())) return entry->path();
      entry.increment(error);
    }
  }
  return std::nullopt;
}

}  // namespace

Task<MetadataFindings> CheckMetadata(Runtime& runtime, RpcClient& rpc,
                                     std::vector<Address> addresses, std::string node_name) {
  std::vector<Task<Result<MetadataReply>>> calls;
  calls.reserve(addresses.size());
  for (const Address& address : addresses)
    calls.push_back(DescribeCluster(runtime, rpc, address, node_name));
  const std::vector<Result<MetadataReply>> replies = co_await WhenAll(std::move(calls));

  MetadataFindings findings{.clock = MakeFinding(Severity::kSkipped, "no metadata node answers")};
  const auto first_reply =
      std::ranges::find_if(replies, [](const auto& reply) { return reply.has_value(); });
  Duration max_offset = Duration::min();
  for (const auto& [address, reply] : std::views::zip(addresses, replies)) {
    if (reply && !findings.cluster) findings.cluster = reply->cluster;
    const Finding finding = reply ? CompareClusters(**first_reply, *reply, address)
                                  : Finding{Severity::kWarning, reply.error().message};
    if (finding.severity > findings.service.severity) findings.service = finding;
    if (reply && std::chrono::abs(reply->clock_offset) > max_offset) {
      max_offset = std::chrono::abs(reply->clock_offset);
      findings.clock = CheckClockOffset(reply->clock_offset, address);
    }
  }
  if (!findings.cluster) {
    findings.service.severity = Severity::kFailure;
  } else if (findings.service.severity == Severity::kOk) {
    findings.service.message = std::format("{0} of {0} nodes serve cluster {1}", addresses.size(),
                                           findings.cluster->cluster_id);
  }
  co_return findings;
}

Finding CheckEtcdVersion(const wire::ClusterDescriptionT& cluster,
                         const std::vector<Address>& addresses) {
  if (cluster.unsupported_etcd_version.empty())
    return MakeFinding(Severity::kOk, "no member reports an unsupported release");
  // The bundled release is meant for `tidepool up`, which listens only on loopback.
  const bool is_local = std::ranges::all_of(
      addresses, [](const Address& address) { return address.starts_with("127."); });
  return MakeFinding(is_local ? Severity::kSkipped : Severity::kWarning,
                     "{} is unsupported in production; run the latest patch release",
                     cluster.unsupported_etcd_version);
}

Task<Finding> CheckSource(Runtime& runtime, SourceConfig source, Security security) {
  source.retry_timeout = kSourceRetryTimeout;
  const auto store = OpenSourceStore(runtime, source, std::move(security));
  Status status = DiscardValue(store);
  if (status) {
    status = co_await WithTimeout(runtime.clock(), kCheckTimeout,
                                  CheckSourceIdentity(**store, source, source.identity));
  }
  if (!status)
    co_return MakeFinding(Severity::kFailure, "{}: {}", DescribeSource(source),
                          status.error().message);
  if (const std::optional<std::string> path = FindUnprotectedPath(source.directory)) {
    co_return MakeFinding(
        Severity::kWarning,
        "the mode or owner of {:?} lets one user replace another's files: while no "
        "draft is open, `chown -R` {:?} to the metadata nodes' user, and give all "
        "its directories mode 3750 and its files mode 640",
        *path, source.directory);
  }
  co_return MakeFinding(Severity::kOk, "{} is readable, and is the cluster's current source",
                        DescribeSource(source));
}

// Reads bypass a node that is missing or has a problem, so that only slows a job.
Finding CheckNode(const wire::ClusterDescriptionT& cluster, const std::string& node_name,
                  const Status& connection) {
  if (!connection) return {Severity::kWarning, connection.error().message};
  if (cluster.nodes.empty()) {
    return MakeFinding(Severity::kWarning,
                       "no member is named {:?}: the node has not joined, or node_name is wrong",
                       node_name);
  }
  const wire::NodeStatusT& node = cluster.nodes.front();
  if (!node.problem.empty())
    return MakeFinding(Severity::kFailure, "{}: {}", node_name, node.problem);
  const auto member = Deserialize<wire::MemberT>(AsBytes(node.member));
  if (!member || !member->is_available)
    return MakeFinding(Severity::kWarning, "{} is absent from the cluster", node_name);
  return MakeFinding(Severity::kOk, "{} is alive, and its socket accepts this client", node_name);
}

Task<Finding> CheckFlashErrors(Runtime& runtime, Address metrics_address, Security security) {
  if (metrics_address.empty())
    co_return MakeFinding(Severity::kSkipped, "the node has no metrics_listen");
  HttpClient client(runtime,
                    {.address = std::move(metrics_address), .security = std::move(security)});
  const Result<HttpResponse> response =
      co_await WithTimeout(runtime.clock(), kCheckTimeout, client.Send({.target = "/metrics"}));
  if (!response) co_return Finding{Severity::kSkipped, response.error().message};
  const double error_count = SumSamples(response->body, "tidepool_flash_errors_total");
  const double timeout_count = SumSamples(response->body, "tidepool_flash_timeouts_total");
  const double corrupt_count = SumSamples(response->body, "tidepool_flash_checksum_errors_total");
  co_return MakeFinding(
      error_count + timeout_count + corrupt_count == 0 ? Severity::kOk : Severity::kWarning,
      "{} I/O errors, {} timeouts and {} corrupt reads since the node started", error_count,
      timeout_count, corrupt_count);
}

}  // namespace tidepool
