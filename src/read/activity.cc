#include "read/activity.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/serialization.h"
#include "read/activity_generated.h"

namespace tidepool {
namespace {

constexpr Duration kIntervalLength = 5s;
constexpr Duration kHistoryLength = 60s;
constexpr size_t kMaxStallCount = 8;
constexpr Duration kMinReportedQueueAge = 1s;

void RecordLateFetch(DelayBuffer& delays, TimePoint now, Tier tier, std::string_view server,
                     Duration latency) {
  delays.AddDelay({{.kind = wire::DelayKind::Fetch,
                    .server = std::string(server),
                    .tier = std::to_underlying(tier)},
                   now - latency,
                   now});
}

}  // namespace

void ActivityRecorder::RecordRead(TimePoint now, Tier tier, std::string_view server,
                                  uint64_t byte_count, Duration latency) {
  if (latency >= kMinRecordedDelay) RecordLateFetch(delays_, now, tier, server, latency);
  const std::scoped_lock lock(mutex_);
  Interval& interval = AdvanceIntervals(now);
  interval.tier_bytes[std::to_underlying(tier)] += byte_count;
  interval.tier_wait[std::to_underlying(tier)] += latency;
  interval.latency.Record(latency);
  change_count_.Add();
  if (latency > interval.slowest_read.duration) {
    interval.slowest_read = {tier, std::string(server), latency, now};
  }
}

void ActivityRecorder::RecordLocalHits(TimePoint now, uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  AdvanceIntervals(now).tier_bytes[std::to_underlying(Tier::kMemory)] += byte_count;
}

void ActivityRecorder::RecordPrefetch(TimePoint now, Tier tier, uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  AdvanceIntervals(now).prefetched_bytes[std::to_underlying(tier)] += byte_count;
  change_count_.Add();
}

void ActivityRecorder::RecordStall(TimePoint now, std::string_view peer, Duration duration,
                                   bool is_silent) {
  if (is_silent) {
    delays_.AddDelay(
        {{.kind = wire::DelayKind::Silence, .server = std::string(peer)}, now - duration, now});
  }
  const std::scoped_lock lock(mutex_);
  MergeStall(AdvanceIntervals(now).stalls, {Tier::kPeer, std::string(peer), duration, now});
  change_count_.Add();
}

std::shared_ptr<void> ActivityRecorder::TrackSourceRead(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const auto entry = source_read_starts_.insert(source_read_starts_.end(), now);
  return {this, [entry](ActivityRecorder* recorder) {
            const std::scoped_lock erase_lock(recorder->mutex_);
            recorder->source_read_starts_.erase(entry);
            recorder->change_count_.Add();
          }};
}

bool ActivityRecorder::HasSourceReads() {
  const std::scoped_lock lock(mutex_);
  return !source_read_starts_.empty();
}

std::string ActivityRecorder::Serialize(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  Interval& current = AdvanceIntervals(now);
  if (source_bytes_ != nullptr) {
    const uint64_t total_bytes = source_bytes_->value();
    current.source_bytes += total_bytes - std::exchange(recorded_source_bytes_, total_bytes);
  }
  const TimePoint rate_start = current.start_time - kIntervalLength;
  const double rate_seconds = ToSeconds(now - rate_start);

  wire::ActivityT activity;
  activity.source_queue_length = source_read_starts_.size();
  if (!source_read_starts_.empty()) {
    const Duration age = now - source_read_starts_.front();
    activity.source_queue_age_ns = age.count();
    // A read that is cancelled or only prefetched leaves no other trace of its wait.
    MergeStall(current.stalls, {Tier::kSource, "", age, now});
    if (age >= kMinReportedQueueAge)
      delays_.AddDelay({{.kind = wire::DelayKind::SourceQueue}, now - age, now});
  }
  activity.tier_bytes_per_second.resize(kTiers.size());
  activity.tier_waiting_reads.resize(kTiers.size());
  activity.prefetched_bytes_per_second.resize(kTiers.size());
  Interval total;
  for (const Interval& interval : intervals_) {
    total.latency.Merge(interval.latency);
    total.slowest_read =
        std::ranges::max(total.slowest_read, interval.slowest_read, {}, &Delay::duration);
    for (const Delay& stall : interval.stalls) MergeStall(total.stalls, stall);
    if (interval.start_time < rate_start) continue;
    activity.source_bytes_per_second += interval.source_bytes / rate_seconds;
    for (size_t tier = 0; tier < kTiers.size(); ++tier) {
      activity.prefetched_bytes_per_second[tier] += interval.prefetched_bytes[tier] / rate_seconds;
      activity.tier_bytes_per_second[tier] += interval.tier_bytes[tier] / rate_seconds;
      activity.tier_waiting_reads[tier] += ToSeconds(interval.tier_wait[tier]) / rate_seconds;
    }
  }

  const auto encode_delay = [now](const Delay& delay) {
    return std::make_unique<wire::DelayT>(wire::DelayT{.tier = std::to_underlying(delay.tier),
                                                       .server = delay.server,
                                                       .duration_ns = delay.duration.count(),
                                                       .age_ns = (now - delay.end_time).count()});
  };
  for (const Counter& bucket : total.latency.buckets()) {
    activity.latency_buckets.push_back(bucket.value());
  }
  if (total.slowest_read.duration > 0s) activity.slowest_read = encode_delay(total.slowest_read);
  for (const Delay& stall : total.stalls) activity.stalls.push_back(encode_delay(stall));
  return std::string(AsString(tidepool::Serialize(activity).span()));
}

void ActivityRecorder::MergeStall(std::vector<Delay>& stalls, Delay stall) {
  const auto existing = std::ranges::find(stalls, stall.server, &Delay::server);
  if (existing == stalls.end()) {
    stalls.push_back(std::move(stall));
  } else if (stall.duration > existing->duration) {
    *existing = std::move(stall);
  }
  std::ranges::stable_sort(stalls, std::greater(), &Delay::duration);
  if (stalls.size() > kMaxStallCount) stalls.pop_back();
}

ActivityRecorder::Interval& ActivityRecorder::AdvanceIntervals(TimePoint now) {
  const TimePoint start_time = now - now.time_since_epoch() % kIntervalLength;
  if (intervals_.empty() || intervals_.back().start_time < start_time) {
    intervals_.push_back({.start_time = start_time});
    while (intervals_.front().start_time < start_time - kHistoryLength) intervals_.pop_front();
  }
  return intervals_.back();
}

}  // namespace tidepool
