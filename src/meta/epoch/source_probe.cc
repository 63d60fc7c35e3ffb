#include "meta/epoch/source_probe.h"

#include <algorithm>
#include <functional>

#include "source/source_identity.h"

namespace tidepool {

Task<Status> FindHandshakeProblems(Network& network, const SourceConfig& config, Security security,
                                   std::vector<std::string>& problems) {
  const auto connect_endpoint = [&](size_t index) -> Task<Status> {
    const auto stream = co_await network.Connect(config.endpoints[index], security);
    if (GetErrorCode(stream) == ErrorCode::kPermissionDenied)
      problems.push_back("new connections to the source fail: " + stream.error().message);
    co_return {};
  };
  co_return co_await ForEachConcurrently(config.endpoints.size(), config.CountEndpoints(),
                                         connect_endpoint);
}

SourceProbe::SourceProbe(Clock& clock, const SourceConfig& config, SourceStore& source)
    : clock_(clock),
      config_(config),
      source_(source),
      batcher_({}, [this](const auto&, const auto&) {
        const size_t endpoint_count = config_.CountEndpoints();
        return ForEachConcurrently(endpoint_count, endpoint_count,
                                   std::bind_front(&SourceProbe::ProbeEndpoint, this));
      }) {}

// The key does not exist, and kNotFound is an answer.
Task<Status> SourceProbe::ProbeEndpoint(size_t index) {
  const Result<SourceObject> object =
      co_await source_.Stat({.key = GetEndpointKey(index, "probe")});
  co_return !object && object.error().IsRetryable() ? DiscardValue(object) : Status();
}

Task<Status> SourceProbe::WaitForAnswer() {
  constexpr Duration kProbeInterval = 1s;
  while (true) {
    co_await clock_.Sleep(std::min(kProbeInterval, config_.retry_timeout / 8));
    if (co_await ProbeEndpoints()) co_return {};
  }
}

Task<Error> SourceProbe::WaitForOutage() {
  for (Status status; status;)
    status = co_await WithTimeout(clock_, config_.retry_timeout, WaitForAnswer());
  co_return MakeError(ErrorCode::kDeadlineExceeded, "the source {} has not answered for {} s",
                      DescribeSource(config_), ToSeconds(config_.retry_timeout))
      .error();
}

}  // namespace tidepool
