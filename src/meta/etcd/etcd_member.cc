#include "meta/etcd/etcd_member.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "meta/catalog/catalog.h"

namespace tidepool {
namespace {

constexpr size_t kMaxBodySize = size_t{1} << 30;
constexpr Duration kMetricsTimeout = 3s;

Result<std::string> GetBody(Result<HttpResponse> response) {
  if (!response) return std::unexpected(response.error());
  if (response->status == 200) return std::move(response->body);
  if (response->body.contains("database space exceeded"))
    return MakeError(ErrorCode::kStorageFull, "{}", kNoSpaceMessage);
  // etcd's own code is the same for a future revision, which shows lost data.
  if (response->body.contains("has been compacted"))
    return MakeError(ErrorCode::kOutOfRange, "the revision has been compacted");
  return MakeError(response->status == 400 ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable,
                   "HTTP status {}: {:.300}", response->status, response->body);
}

// Returns the labels and the value of the Prometheus sample `name`, or an empty string.
std::string_view FindSample(std::string_view metrics, std::string_view name) {
  const size_t start = metrics.find(std::format("\n{}", name));
  if (start == std::string_view::npos) return {};
  metrics.remove_prefix(start + 1 + name.size());
  return metrics.substr(0, metrics.find('\n'));
}

}  // namespace

EtcdMember::EtcdMember(Runtime& runtime, Address address, Security security,
                       std::function<void()> on_new_process)
    : runtime_(runtime),
      client_(runtime, {.address = address, .security = security, .max_body_size = kMaxBodySize}),
      metrics_client_(runtime, {.address = std::move(address),
                                .security = std::move(security),
                                .idle_timeout = kMetricsTimeout}),
      on_new_process_(std::move(on_new_process)),
      identifications_({}, [this](const auto&, const auto& batch) -> Task<Status> {
        if (batch.back()->request <= identified_connection_count_) co_return {};
        co_return co_await IdentifyProcess();
      }) {}

Task<Result<std::string>> EtcdMember::Send(HttpRequest request) {
  Result<std::string> body = GetBody(co_await SendDetached(std::move(request)));
  const uint64_t connection_count = client_.opened_connection_count();
  if (!body || connection_count == identified_connection_count_) co_return body;
  const Status status = co_await identifications_.Submit({}, connection_count);
  co_return status.and_then([&] { return std::move(body); });
}

Task<Result<HttpResponse>> EtcdMember::SendDetached(HttpRequest request) {
  const auto outcome = std::make_shared<std::pair<Result<HttpResponse>, Event>>();
  requests_.Spawn([this, outcome, request = std::move(request)]() -> Task<> {
    outcome->first = co_await client_.Send(request);
    outcome->second.Set();
  });
  co_await outcome->second.Wait();
  co_return std::move(outcome->first);
}

Task<Status> EtcdMember::IdentifyProcess() {
  const uint64_t connection_count = client_.opened_connection_count();
  const Result<std::string> metrics =
      GetBody(co_await metrics_client_.Send({.method = "GET", .target = "/metrics"}));
  if (!metrics) co_return AddContext(metrics.error(), "/metrics");
  std::string start_time(FindSample(*metrics, "process_start_time_seconds"));
  // etcd reports it only on Linux. Elsewhere, every new connection counts as a restart.
  if (start_time.empty()) start_time = GenerateId(runtime_.random());
  const std::string id = std::format("{}{}", FindSample(*metrics, "etcd_server_id"), start_time);
  if (std::exchange(process_id_, id) != id) on_new_process_();
  const std::string quota(FindSample(*metrics, "etcd_server_quota_backend_bytes"));
  quota_bytes_ = static_cast<uint64_t>(std::max(0.0, std::strtod(quota.c_str(), nullptr)));
  const std::string_view version = FindSample(*metrics, "etcd_server_version{server_version=\"");
  version_ = version.substr(0, version.find('"'));
  identified_connection_count_ = connection_count;
  co_return {};
}

}  // namespace tidepool
