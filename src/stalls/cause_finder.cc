#include "stalls/cause_finder.h"

#include <algorithm>
#include <utility>

#include "read/tier.h"

namespace tidepool {
namespace {

using wire::DelayKind;

constexpr int kMaxHopCount = 4;
// A silence also causes the fetch from the next hop, so it explains a wait of this many times its
// own length.
constexpr int kSilenceWeight = 4;

StallCause GetCauseOfTier(Tier tier) {
  switch (tier) {
    case Tier::kMemory:
      return StallCause::kTransfer;
    case Tier::kFlash:
      return StallCause::kFlash;
    case Tier::kPeer:
      return StallCause::kSlowPeer;
    case Tier::kRegional:
      return StallCause::kRegional;
    case Tier::kSource:
      return StallCause::kSource;
  }
  std::unreachable();
}

Duration GetOverlap(const TimedDelay* delay, const TimedDelay& wait) {
  return delay == nullptr ? 0s : delay->GetOverlap(wait);
}

}  // namespace

void CauseFinder::AddDelay(TimedDelay delay) {
  const std::string host = std::exchange(delay.event.host, "");
  const wire::DelayEventT& event = delay.event;
  if (event.kind == DelayKind::Silence && event.server != host) StoreDelay(event.server, delay);
  StoreDelay(event.kind == DelayKind::SourceQueue ? "" : host, delay);
}

void CauseFinder::StoreDelay(const std::string& host, TimedDelay delay) {
  if (delays_by_host_.size() >= kMaxHostCount && !delays_by_host_.contains(host)) return;
  std::vector<TimedDelay>& delays = delays_by_host_[host];
  MergeDelay(delays, std::move(delay));
  if (delays.size() > kMaxDelaysPerHost)
    delays.erase(std::ranges::min_element(delays, {}, &TimedDelay::GetDuration));
}

void CauseFinder::RemoveDelaysBefore(TimePoint time) {
  for (auto entry = delays_by_host_.begin(); entry != delays_by_host_.end();) {
    std::erase_if(entry->second, [&](const TimedDelay& delay) { return delay.end < time; });
    entry = entry->second.empty() ? delays_by_host_.erase(entry) : std::next(entry);
  }
}

const TimedDelay* CauseFinder::FindDelay(const std::string& host, const TimedDelay& wait,
                                         auto is_selected) const {
  const auto entry = delays_by_host_.find(host);
  if (entry == delays_by_host_.end()) return nullptr;
  const TimedDelay* found = nullptr;
  for (const TimedDelay& delay : entry->second) {
    if (is_selected(delay.event) && delay.GetOverlap(wait) > GetOverlap(found, wait))
      found = &delay;
  }
  return found;
}

Explanation CauseFinder::ExplainAtHost(const std::string& host, const TimedDelay& wait,
                                       int remaining_hop_count) const {
  const TimedDelay* fetch =
      FindDelay(host, wait, [](const auto& event) { return event.kind == DelayKind::Fetch; });
  // A host that did not run sees its own fetches as late, and its peers as silent.
  for (const bool is_own : {true, false}) {
    const TimedDelay* silence = FindDelay(host, wait, [&](const auto& event) {
      return event.kind == DelayKind::Silence && (event.server == host) == is_own;
    });
    const Duration duration = kSilenceWeight * GetOverlap(silence, wait);
    if (silence != nullptr && duration >= GetOverlap(fetch, wait))
      return {StallCause::kSilentPeer, silence->event.server, duration};
  }
  if (fetch == nullptr) return {};
  const std::string& server = fetch->event.server;
  if (remaining_hop_count > 0 && !server.empty() && server != host) {
    const Explanation upstream = ExplainAtHost(server, wait, remaining_hop_count - 1);
    // The server's own readers are late for other reasons, unless it was itself waiting.
    if (upstream.cause == StallCause::kSilentPeer && upstream.duration >= fetch->GetOverlap(wait))
      return upstream;
  }
  return {GetCauseOfTier(Tier{fetch->event.tier}), server, fetch->GetOverlap(wait)};
}

Explanation CauseFinder::ExplainByHopWaits(const TimedDelay& wait) const {
  Explanation explanation{.server = wait.event.host};
  for (int hop_count = 0; hop_count < kMaxHopCount && !explanation.server.empty(); ++hop_count) {
    const TimedDelay* fetch = FindDelay(explanation.server, wait, [](const auto& event) {
      return event.kind == DelayKind::HopWait;
    });
    if (fetch == nullptr || 2 * fetch->GetOverlap(wait) < wait.GetDuration()) break;
    explanation = {GetCauseOfTier(Tier{fetch->event.tier}), fetch->event.server,
                   fetch->GetOverlap(wait)};
  }
  return explanation;
}

Explanation CauseFinder::ExplainWait(const TimedDelay& wait) const {
  if (wait.event.kind == DelayKind::Save) return {StallCause::kSave};
  if (wait.event.kind == DelayKind::Restore) return {StallCause::kRestore};
  Explanation explanation = ExplainAtHost(wait.event.host, wait, kMaxHopCount);
  const bool is_silence = explanation.cause == StallCause::kSilentPeer;
  if (is_silence && explanation.server == wait.event.host &&
      explanation.duration >= wait.GetDuration())
    return {StallCause::kHostNode, wait.event.host};
  if (wait.event.kind == DelayKind::Open) return {StallCause::kMetadata};
  // A fetch that has not ended is in no report.
  const TimedDelay* queue =
      FindDelay("", wait, [](const auto& event) { return event.kind == DelayKind::SourceQueue; });
  if (kSilenceWeight * explanation.duration < GetOverlap(queue, wait)) return {StallCause::kSource};
  if (Explanation last_hop = ExplainByHopWaits(wait);
      kSilenceWeight * explanation.duration < last_hop.duration)
    return last_hop;
  if (is_silence && explanation.server == wait.event.host)
    explanation.cause = StallCause::kHostNode;
  return explanation;
}

}  // namespace tidepool
