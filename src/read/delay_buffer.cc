#include "read/delay_buffer.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "read/tier.h"

namespace tidepool {
namespace {

constexpr Duration kMaxDuration = std::chrono::days(30);
// The minimum hedge delay, after which a fetch no longer observes the node's silence.
constexpr Duration kMinRecordedSilence = 10ms;

auto GetIdentity(const wire::DelayEventT& event) {
  return std::tie(event.kind, event.host, event.job, event.server, event.tier);
}

bool IsValid(const wire::DelayEventT& event) {
  const auto is_in_range = [](int64_t time_ns) {
    return time_ns >= 0 && Duration(time_ns) <= kMaxDuration;
  };
  return event.kind <= wire::DelayKind::MAX && event.tier < kTiers.size() &&
         is_in_range(event.duration_ns) && is_in_range(event.age_ns) &&
         std::max({event.host.size(), event.job.size(), event.dataset.size(), event.detail.size(),
                   event.server.size()}) <= kMaxDelayNameSize;
}

}  // namespace

void MergeDelay(std::vector<TimedDelay>& delays, TimedDelay delay) {
  std::erase_if(delays, [&](TimedDelay& other) {
    if (delay.GetOverlap(other) < 0s || GetIdentity(delay.event) != GetIdentity(other.event))
      return false;
    if (other.GetDuration() > delay.GetDuration()) std::swap(delay.event, other.event);
    delay.start = std::min(delay.start, other.start);
    delay.end = std::max(delay.end, other.end);
    return true;
  });
  delays.push_back(std::move(delay));
}

std::vector<TimedDelay> DecodeDelays(wire::DelayReportT report, TimePoint now) {
  std::vector<TimedDelay> delays;
  for (wire::DelayEventT& event : report.events) {
    if (!IsValid(event) || delays.size() == 2 * DelayBuffer::kMaxDelayCount) continue;
    const TimePoint end = now - Duration(event.age_ns);
    const TimePoint start = end - Duration(event.duration_ns);
    delays.push_back({std::move(event), start, end});
  }
  return delays;
}

void DelayBuffer::AddDelay(TimedDelay delay) {
  const bool is_silence = delay.event.kind == wire::DelayKind::Silence;
  if (delay.GetDuration() < (is_silence ? kMinRecordedSilence : kMinRecordedDelay)) return;
  const std::scoped_lock lock(mutex_);
  std::vector<TimedDelay>& delays = IsJobWait(delay.event.kind) ? waits_ : explanations_;
  MergeDelay(delays, std::move(delay));
  if (delays.size() > kMaxDelayCount)
    delays.erase(std::ranges::min_element(delays, {}, &TimedDelay::GetDuration));
}

wire::DelayReportT DelayBuffer::TakeReport(TimePoint now, const std::string& host) {
  const std::scoped_lock lock(mutex_);
  wire::DelayReportT report;
  for (std::vector<TimedDelay>* delays : {&waits_, &explanations_}) {
    for (TimedDelay& delay : std::exchange(*delays, {})) {
      wire::DelayEventT& event = report.events.emplace_back(std::move(delay.event));
      if (event.host.empty()) event.host = host;
      event.duration_ns = delay.GetDuration().count();
      event.age_ns = std::max<Duration>(now - delay.end, 0s).count();
    }
  }
  return report;
}

}  // namespace tidepool
