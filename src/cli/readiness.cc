#include "cli/readiness.h"

#include <algorithm>
#include <functional>

#include "base/log.h"
#include "base/units.h"
#include "cli/credentials.h"
#include "http/http_client.h"
#include "io/event_loop.h"

namespace tidepool {
namespace {

constexpr Duration kPollInterval = 25ms;
constexpr Duration kProbeTimeout = 1s;

Result<Security> LoadProbeSecurity(const ClusterLayout& layout, ProcessRole role) {
  if (!layout.settings().is_secure) return Security();
  return LoadSecurity(GetCredentialFiles(layout.credentials_directory(),
                                         role == ProcessRole::kEtcd ? "etcd-client" : "admin"));
}

// Returns the body of a monitoring endpoint's successful response.
Result<std::string> FetchEndpoint(EventLoop& loop, const ClusterProcess& process,
                                  const Security& security, std::string path) {
  HttpClient client(loop, {.address = process.metrics_address, .security = security});
  const auto response =
      loop.Run(WithTimeout(loop.clock(), kProbeTimeout, client.Send({.target = std::move(path)})));
  if (!response) return std::unexpected(response.error());
  if (response->status == 200) return response->body;
  return MakeError(ErrorCode::kUnavailable, "{}",
                   response->body.substr(0, response->body.find('\n')));
}

// Returns the value of a sample, whose `name` includes its labels.
Result<double> FetchMetric(EventLoop& loop, const ClusterProcess& process, const Security& security,
                           std::string_view name) {
  const Result<std::string> metrics = FetchEndpoint(loop, process, security, "/metrics");
  if (!metrics) return std::unexpected(metrics.error());
  const std::string prefix = std::format("\n{} ", name);
  const size_t index = metrics->find(prefix);
  if (index == std::string::npos) return MakeError(ErrorCode::kUnavailable, "no metric {}", name);
  return std::strtod(metrics->c_str() + index + prefix.size(), nullptr);
}

// Returns whether a metadata node serves no epoch until an operator acts.
bool NeedsOperator(EventLoop& loop, const ClusterLayout& layout, const Security& security) {
  return std::ranges::any_of(
      layout.GetProcesses(ProcessRole::kMeta), [&](const ClusterProcess& meta) {
        return FetchMetric(loop, meta, security, "tidepool_meta_needs_recovery") == 1 ||
               (FetchMetric(loop, meta, security, "tidepool_meta_source_mismatch") == 1 &&
                !FetchMetric(loop, meta, security, "tidepool_meta_catalog_revision"));
      });
}

Status ProbeHealth(EventLoop& loop, const ClusterLayout& layout, const ClusterProcess& process,
                   const Security& security) {
  const auto body = FetchEndpoint(loop, process, security,
                                  process.role == ProcessRole::kEtcd ? "/health" : "/readyz");
  if (body) return {};
  // A node cannot join such a catalog, and the recovery needs a running cluster.
  if (process.IsNode() && NeedsOperator(loop, layout, security)) {
    LogWarning("the node joins once the catalog matches the source; see 'tidepool status'",
               {{"name", process.name}});
    return {};
  }
  return std::unexpected(body.error());
}

Status ProbeMemberList(EventLoop& loop, const ClusterLayout& layout, const ClusterProcess& process,
                       const Security& security, size_t node_count) {
  if (process.role < ProcessRole::kMeta) return {};
  const Result<double> member_count = FetchMetric(
      loop, process, security,
      process.IsNode() ? "tidepool_node_members" : R"(tidepool_meta_members{state="available"})");
  if (member_count.value_or(0) >= static_cast<double>(node_count) ||
      NeedsOperator(loop, layout, security))
    return {};
  if (!member_count) return std::unexpected(member_count.error());
  return MakeError(ErrorCode::kUnavailable, "its member list has {} of {} nodes", *member_count,
                   node_count);
}

Status MakeStartError(const ClusterProcess& process, std::string_view problem) {
  return MakeError(ErrorCode::kInternal, "{} {}\nThe end of {}:\n{}", process.name, problem,
                   process.daemon.log_file.string(), ReadLogTail(process.daemon));
}

using Probe =
    std::function<Status(EventLoop&, const ClusterLayout&, const ClusterProcess&, const Security&)>;

Status PollProcesses(const ClusterLayout& layout, std::span<const ClusterProcess> processes,
                     Duration timeout, const Probe& probe) {
  const std::unique_ptr<EventLoop> loop = EventLoop::Create();
  const TimePoint deadline = loop->clock().Now() + timeout;
  for (const ClusterProcess& process : processes) {
    const Result<Security> security = LoadProbeSecurity(layout, process.role);
    if (!security) return std::unexpected(security.error());
    while (true) {
      const Status readiness = probe(*loop, layout, process, *security);
      if (readiness) break;
      // Any exit ends the wait, because an etcd member cannot become ready without the others.
      for (const ClusterProcess& other : processes) {
        if (!FindDaemon(other.daemon)) return MakeStartError(other, "exited while starting");
      }
      if (loop->clock().Now() > deadline) {
        return MakeStartError(process,
                              std::format("is not ready after {}: {}", FormatDuration(timeout),
                                          readiness.error().message));
      }
      loop->Run(loop->clock().Sleep(kPollInterval));
    }
  }
  return {};
}

}  // namespace

Status WaitUntilReady(const ClusterLayout& layout, std::span<const ClusterProcess> processes,
                      Duration timeout) {
  return PollProcesses(layout, processes, timeout, ProbeHealth);
}

Status WaitForMemberLists(const ClusterLayout& layout, std::span<const ClusterProcess> processes,
                          Duration timeout) {
  const size_t node_count = std::ranges::count_if(processes, &ClusterProcess::IsNode);
  if (node_count == 0) return {};
  return PollProcesses(layout, processes, timeout, std::bind_back(ProbeMemberList, node_count));
}

}  // namespace tidepool
