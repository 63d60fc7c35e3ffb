#include "cli/readiness.h"

#include "base/units.h"
#include "cli/credentials.h"
#include "http/http_client.h"
#include "io/event_loop.h"

namespace tidepool {
namespace {

constexpr Duration kPollInterval = 25ms;

Result<Security> LoadProbeSecurity(const ClusterLayout& layout, ProcessRole role) {
  if (!layout.settings().is_secure) return Security();
  return LoadSecurity(GetCredentialFiles(layout.credentials_directory(),
                                         role == ProcessRole::kEtcd ? "etcd-client" : "admin"));
}

Status ProbeProcess(EventLoop& loop, const ClusterProcess& process, const Security& security) {
  HttpClient client(loop, {.address = process.metrics_address, .security = security});
  const auto response =
      loop.Run(client.Send({.target = process.role == ProcessRole::kEtcd ? "/health" : "/readyz"}));
  if (!response) return std::unexpected(response.error());
  if (response->status == 200) return {};
  return MakeError(ErrorCode::kUnavailable, "{}",
                   response->body.substr(0, response->body.find('\n')));
}

Status MakeStartError(const ClusterProcess& process, std::string_view problem) {
  return MakeError(ErrorCode::kInternal, "{} {}\nThe end of {}:\n{}", process.name, problem,
                   process.daemon.log_file.string(), ReadLogTail(process.daemon));
}

}  // namespace

Status WaitUntilReady(const ClusterLayout& layout, std::span<const ClusterProcess> processes,
                      Duration timeout) {
  const std::unique_ptr<EventLoop> loop = EventLoop::Create();
  const TimePoint deadline = loop->clock().Now() + timeout;
  for (const ClusterProcess& process : processes) {
    const Result<Security> security = LoadProbeSecurity(layout, process.role);
    if (!security) return std::unexpected(security.error());
    while (true) {
      const Status readiness = ProbeProcess(*loop, process, *security);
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

}  // namespace tidepool
