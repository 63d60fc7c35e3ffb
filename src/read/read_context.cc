#include "read/read_context.h"

#include <algorithm>
#include <utility>

#include "cache/chunk_cache.h"

namespace tidepool {
namespace {

constexpr size_t kMaxPendingHintCount = 256;
constexpr Duration kHintTimeout = 10s;

}  // namespace

ReadContext::ReadContext(Runtime& runtime, const ReadEngineConfig& config,
                         ReadEngineDependencies dependencies)
    : ReadEngineDependencies(std::move(dependencies)),
      clock(runtime.clock()),
      random(runtime.random()),
      config(config),
      buffer_limit(cache != nullptr ? cache->GetBufferLimit() : 2 * config.max_inflight_bytes),
      router(config.relay, node_name, cache != nullptr ? std::optional(role) : std::nullopt),
      hedge_policy(config.hedging, config.hedge_budget),
      herd_tracker(std::min(buffer_limit / 2, config.max_inflight_bytes)),
      peer_health(clock, rpc, stats.suspected_peers),
      source_window(clock, std::min(buffer_limit, 2 * config.max_inflight_bytes)),
      transfers(cache) {}

void ReadContext::SendHint(const Address& address, Method method, Buffer header) {
  if (pending_hints.size() >= kMaxPendingHintCount) return;
  pending_hints.Spawn([this, address, method, header = std::move(header)]() -> Task<> {
    std::ignore = co_await rpc.CallUnary(address, method, {header}, kHintTimeout);
  });
}

void ReadContext::RecordLostAttempt(LatencyClass latency_class, const Hop& hop, Duration stall,
                                    uint64_t hedged_bytes) {
  const TimePoint now = clock.Now();
  hedge_policy.RecordStall(latency_class, hop, std::max(stall, kMinHedgeDelay), now);
  if (stall < kMinHedgeDelay) return;
  peer_health.Suspect(hop.address);
  silence_checks.Spawn([=, this]() -> Task<> {
    co_await clock.Sleep(kMinFailoverDelay);
    if (peer_health.IsSuspected(hop.address) &&
        rpc.GetProgress(hop.address).last_receive_time <= now - stall) {
      hedge_policy.RecordFailure(latency_class, hop, hedged_bytes);
    }
  });
}

}  // namespace tidepool
