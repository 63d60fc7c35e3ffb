#include "read/stall/peer_health.h"

#include <algorithm>

#include "base/log.h"
#include "read/protocol.h"

namespace tidepool {
namespace {

constexpr Duration kMinProbeDelay = 100ms;
constexpr Duration kMaxProbeDelay = 4s;
constexpr Duration kProbeTimeout = 3s;
constexpr Duration kProbeInterval = 500ms;
// Probing stops after this time, since the node may have left. A later read suspects it again.
constexpr Duration kMaxSuspicionTime = 60s;

}  // namespace

void PeerHealth::Suspect(const Address& address) {
  PeerState& state = peers_[address];
  if (std::exchange(state.is_suspected, true)) return;
  suspected_count_.Add(1);
  LogInfo("skipping a node that failed or lost progress", {{"address", address}});
  probes_.Spawn(ProbeUntilHealthy(address, state));
}

void PeerHealth::RecordSuccess(const Address& address) {
  if (!IsSuspected(address)) peers_.erase(address);
}

bool PeerHealth::IsSuspected(const Address& address) const {
  const auto peer = peers_.find(address);
  return peer != peers_.end() && peer->second.is_suspected;
}

Task<> PeerHealth::ProbeUntilHealthy(Address address, PeerState& state) {
  const TimePoint end_time = clock_.Now() + kMaxSuspicionTime;
  TimePoint probe_time = clock_.Now() + state.probe_delay;
  state.probe_delay = std::clamp(2 * state.probe_delay, kMinProbeDelay, kMaxProbeDelay);
  while (probe_time < end_time) {
    co_await clock_.SleepUntil(probe_time);
    probe_time = clock_.Now() + kProbeInterval;
    const Result<Message> reply = co_await rpc_.CallUnary(address, kProbeMethod, {}, kProbeTimeout);
    if (reply) break;
    // After a partition, a new connection recovers sooner than one in retransmission backoff.
    if (!address.starts_with(kUnixAddressPrefix) &&
        rpc_.GetProgress(address).last_receive_time + kProbeTimeout <= clock_.Now()) {
      rpc_.Disconnect(address);
    }
  }
  state.is_suspected = false;
  suspected_count_.Add(-1);
}

}  // namespace tidepool
