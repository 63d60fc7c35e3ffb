#include "read/stall/peer_health.h"

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace tidepool {
namespace {

constexpr Duration kProbeTimeout = 3s;
// Probing stops after this time, since the node may have left. A later read suspects it again.
constexpr Duration kMaxSuspicionTime = 60s;

}  // namespace

void PeerHealth::Suspect(const Address& address, Duration stall, uint64_t hedged_bytes) {
  PeerState& state = peers_[address];
  state.hedged_bytes += hedged_bytes;
  if (std::exchange(state.is_suspected, true)) return;
  suspected_count_.Add(1);
  LogInfo("skipping a node that failed or lost progress", {{"address", address}});
  probes_.Spawn(ProbeUntilHealthy(address, state, clock_.Now() - stall));
}

void PeerHealth::RecordSuccess(const Address& address) {
  if (!IsSuspected(address) && GetRecentStall(address) == 0s) peers_.erase(address);
}

bool PeerHealth::IsSuspected(const Address& address) const {
  const auto peer = peers_.find(address);
  return peer != peers_.end() && peer->second.is_suspected;
}

Duration PeerHealth::GetRecentStall(const Address& address) const {
  const auto peer = peers_.find(address);
  if (peer == peers_.end() || clock_.Now() >= peer->second.stall_expiry_time) return {};
  return peer->second.stall;
}

Task<> PeerHealth::ProbeUntilHealthy(Address address, PeerState& state,
                                     TimePoint stall_start_time) {
  const TimePoint start_time = clock_.Now();
  const TimePoint failure_time = stall_start_time + kFailoverDelay;
  bool has_answered = false;
  if (const Duration timeout = failure_time - start_time; timeout > 0s) {
    has_answered = (co_await rpc_.CallUnary(address, kProbeMethod, {}, timeout)).has_value();
  }
  if (has_answered) {
    state.stall = std::max(GetRecentStall(address), clock_.Now() - stall_start_time);
    state.stall_expiry_time = clock_.Now() + kFaultMemoryTime;
  } else {
    budget_bytes_ += static_cast<double>(state.hedged_bytes);
    co_await clock_.SleepUntil(start_time + state.backoff);
    state.backoff = std::clamp(2 * state.backoff, kStatusInterval, kFaultMemoryTime / 2);
  }
  while (!has_answered && clock_.Now() < start_time + kMaxSuspicionTime) {
    const TimePoint probe_time = clock_.Now();
    if (co_await rpc_.CallUnary(address, kProbeMethod, {}, kProbeTimeout)) break;
    // After a partition, a new connection recovers sooner than one in retransmission backoff.
    if (!address.starts_with(kUnixAddressPrefix) &&
        rpc_.GetProgress(address).last_receive_time + kProbeTimeout <= clock_.Now()) {
      rpc_.Disconnect(address);
    }
    co_await clock_.SleepUntil(probe_time + (2 * kFailoverDelay));
  }
  state.is_suspected = false;
  state.hedged_bytes = 0;
  suspected_count_.Add(-1);
}

}  // namespace tidepool
