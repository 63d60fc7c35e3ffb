#include "meta/rollback_detector.h"

#include "base/log.h"
#include "control/protocol.h"

namespace tidepool {
namespace {

constexpr size_t kMaxObservationCount = 16;
constexpr Duration kMinReportDelay = kDirectPinSynchronizationInterval + 1s;
constexpr Duration kReportPollInterval = 100ms;
// Allow for the different rates of two machines' clocks.
constexpr Duration kClockTolerance = 100ms;
constexpr int kClockRateDivisor = 500;

}  // namespace

Task<Status> RollbackDetector::ObserveRevision() {
  const Clock& clock = context_.runtime.clock();
  const TimePoint start = clock.Now();
  const Result<CatalogReply> reply = co_await context_.catalog.Execute({});
  if (!reply) co_return std::unexpected(reply.error());
  observations_.push_back({reply->revision, start});
  if (observations_.size() > kMaxObservationCount) observations_.pop_front();
  checked_since_ = clock.Now();

  const auto states = co_await context_.datasets.ReadAllStates();
  if (!states) co_return std::unexpected(states.error());
  for (const DatasetStatePtr& state : *states)
    last_versions_[state->name] = state->head.last_version;
  membership_.catalog_interrupted().Reset();
  co_return {};
}

Task<Status> RollbackDetector::CheckReceipts(const std::vector<wire::PinReceipt>& receipts,
                                             const PeerIdentity& peer) {
  const TimePoint now = context_.runtime.clock().Now();
  for (const wire::PinReceipt& receipt : receipts) {
    if (receipt.epoch() != context_.catalog.epoch().number) continue;
    for (const Observation& observation : observations_) {
      const Duration elapsed = now - observation.time;
      const Duration min_age = elapsed + (elapsed / kClockRateDivisor) + kClockTolerance;
      if (receipt.revision() <= observation.revision || receipt.age_ms() <= min_age / 1ms) continue;
      std::string evidence = std::format("it was at revision {} after a pin at revision {}",
                                         observation.revision, receipt.revision());
      if (peer.roles.Intersects({Role::kNode, Role::kAdmin}))
        co_return co_await context_.catalog.MarkOutdated(std::move(evidence));
      LogError("a client reports a lost pin; run `tidepool recover`",
               {{"client", peer.name}, {"evidence", evidence}});
      checked_since_ = now;
      // The client then reports to the next metadata node too.
      co_return MakeError(ErrorCode::kUnavailable, "the catalog lost a pin{}",
                          kRecoveryInstruction);
    }
  }
  co_return {};
}

Task<bool> RollbackDetector::WaitForReports() {
  Clock& clock = context_.runtime.clock();
  const TimePoint deadline = clock.Now() + kMinReportDelay + kHeartbeatInterval;
  while (membership_.catalog_interrupted().is_set() ||
         clock.Now() < checked_since_ + kMinReportDelay) {
    if (clock.Now() >= deadline) co_return false;
    co_await clock.Sleep(kReportPollInterval);
  }
  co_return membership_.HaveAllHostsReportedSince(checked_since_);
}

bool RollbackDetector::PredatesObservation(const std::string& dataset, uint64_t version) const {
  const auto last_version = last_versions_.find(dataset);
  return membership_.catalog_interrupted().is_set() ||
         (last_version != last_versions_.end() && version <= last_version->second);
}

}  // namespace tidepool
