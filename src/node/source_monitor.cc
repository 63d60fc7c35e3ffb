#include "node/source_monitor.h"

#include <random>
#include <utility>

#include "base/log.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kIdentityTimeout = 3s;
constexpr Duration kMinCheckInterval = 5s;
constexpr Duration kCheckIntervalPerNode = 50ms;

}  // namespace

SourceMonitor::SourceMonitor(Runtime& runtime, SourceConfig config,
                             std::unique_ptr<SourceStore> source)
    : runtime_(runtime), config_(std::move(config)), source_(std::move(source)) {
  tasks_.Spawn(RunChecks());
}

Task<> SourceMonitor::RunChecks() {
  Clock& clock = runtime_.clock();
  const size_t endpoint_index = runtime_.random()() % config_.CountEndpoints();
  for (bool has_checked = false;;) {
    // Nodes that start together, or have all waited for the metadata service, draw a delay. The
    // interval grows while nodes join.
    const double fraction = has_checked ? 1 : std::uniform_real_distribution<>()(runtime_.random());
    const TimePoint start_time = clock.Now();
    co_await clock.Sleep(has_checked ? kMinCheckInterval : kPollInterval);
    while (clock.Now() - start_time < kCheckIntervalPerNode * node_count_ * fraction) {
      co_await clock.Sleep(kPollInterval);
    }
    needs_identity_ = true;
    has_checked = co_await WaitUntil(clock, clock.Now() + kIdentityTimeout, identity_received_);
    needs_identity_ = false;
    if (!has_checked) continue;
    const Status status =
        co_await CheckEndpointIdentity(*source_, config_, config_.identity, endpoint_index);
    if (!status && last_check_) {
      LogError("cannot use the source", {{"error", status.error().message}});
    }
    last_check_ = status;
  }
}

}  // namespace tidepool
