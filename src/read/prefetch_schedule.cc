#include "read/prefetch_schedule.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/task_group.h"

namespace tidepool {
namespace {

// Of the reads that a step issues together, only the first is sampled.
constexpr Duration kMinSampleInterval = 100ms;
// A job is punctual if it loses less than a hundredth of its time, and gains less than a quarter.
// One sample advances the schedule by no more, since it may be of a read that was never announced.
constexpr int kDelayDivisor = 100;
constexpr int kAdvanceDivisor = 4;
// One late step is no evidence: any host's fault delays a whole job.
constexpr int kMinDeviationCount = 3;
// A job that has read ahead for long needs this many further late samples to get a lead time.
constexpr int kMaxReadAheadCount = 8;
// While the job is punctual, its lead time decays.
constexpr Duration kLeadHalfLife = 120s;
// Without a lead time, a range becomes due when it has been left unread for this long.
constexpr Duration kOverdueTime = 1s;
// The owner has loaded the blocks by then. It leaves time for a failover.
constexpr Duration kLastHopTime = 2s;
// The due time can change at any moment, and is checked at most this often.
constexpr Duration kMinCheckInterval = 20ms;

}  // namespace

TimePoint PrefetchSchedule::RecordAnnouncement(uint64_t range_id, TimePoint needed_at) {
  const std::scoped_lock lock(mutex_);
  if (++position_count_ > kMaxTrackedRangeCount) {
    positions_.clear();
    position_count_ = 1;
  }
  has_announcements_ = true;
  return positions_[range_id].emplace_back(needed_at - delay_);
}

void PrefetchSchedule::RecordReadStart(uint64_t range_id, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  // A range that is announced several times, as for several epochs, loses only its first turn.
  const auto entry = positions_.find(range_id);
  if (entry == positions_.end()) return;
  RecordProgress(entry->second.front(), now);
  entry->second.erase(entry->second.begin());
  if (entry->second.empty()) positions_.erase(entry);
  --position_count_;
  has_announcements_ = !positions_.empty();
}

void PrefetchSchedule::RecordFetchStart(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (fetch_count_++ == 0) fetch_start_time_ = now;
}

void PrefetchSchedule::RecordFetchEnd(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (--fetch_count_ == 0) fetch_time_ += now - fetch_start_time_;
}

Duration PrefetchSchedule::TakeFetchTime(TimePoint now) {
  if (fetch_count_ > 0) fetch_time_ += now - std::exchange(fetch_start_time_, now);
  return std::exchange(fetch_time_, {});
}

void PrefetchSchedule::RecordProgress(TimePoint position, TimePoint now) {
  if (sample_time_ && (now - *sample_time_ < kMinSampleInterval ||
                       std::chrono::abs(position - sample_position_) < kMinSampleInterval / 2)) {
    return;
  }
  sample_position_ = position;
  const Duration deviation = now - (position + delay_);
  const Duration fetch_time = TakeFetchTime(now);
  const std::optional<TimePoint> previous_time = std::exchange(sample_time_, now);
  if (!previous_time) {
    // The first read waits for the job's start, not for a missing prefetch.
    delay_ += std::max(deviation, Duration::zero());
    if (fetch_count_ > 0) read_ahead_count_ = 1;
    return;
  }
  const Duration interval = now - *previous_time;
  delay_ += std::max(deviation, -interval / kAdvanceDivisor);
  UpdateLeadTime(interval, deviation, fetch_time);
}

void PrefetchSchedule::UpdateLeadTime(Duration interval, Duration deviation, Duration fetch_time) {
  const bool is_late = deviation > interval / kDelayDivisor;
  const bool is_early = deviation < -interval / kAdvanceDivisor;
  // A thread that reads serially is always fetching too, but a prefetch adds concurrency to it.
  const bool is_serial = fetch_time > interval * 9 / 10;
  const bool is_fetch_hidden = !is_early && !is_serial && deviation < fetch_time / 2;
  if (fetch_time > 2 * interval / kDelayDivisor && (fetch_count_ > 0 || is_fetch_hidden)) {
    read_ahead_count_ = std::min(read_ahead_count_ + 1, kMaxReadAheadCount);
    deviation_count_ = 0;
    lead_time_ /= 2;
  } else if (!is_late && !is_early) {
    deviation_count_ = 0;
    lead_time_ = FromSeconds(ToSeconds(lead_time_) *
                             std::exp2(-ToSeconds(interval) / ToSeconds(kLeadHalfLife)));
  } else if (read_ahead_count_ > 0) {
    --read_ahead_count_;
  } else {
    deviation_count_ = is_late ? std::clamp(deviation_count_ + 1, 1, kMinDeviationCount)
                               : std::clamp(deviation_count_ - 1, -kMinDeviationCount, -1);
    if (std::abs(deviation_count_) == kMinDeviationCount) {
      lead_time_ = std::min(lead_time_ + (2 * std::chrono::abs(deviation)), kMaxLeadTime);
    }
  }
}

bool PrefetchSchedule::HasReadAnnouncedRange() const {
  const std::scoped_lock lock(mutex_);
  return sample_time_.has_value();
}

TimePoint PrefetchSchedule::GetReadTime(TimePoint position) const {
  const std::scoped_lock lock(mutex_);
  return position + delay_;
}

TimePoint PrefetchSchedule::GetStartTime(TimePoint position) const {
  const std::scoped_lock lock(mutex_);
  return position + delay_ - std::max(lead_time_, kLastHopTime);
}

TimePoint PrefetchSchedule::GetDueTime(TimePoint position) const {
  const std::scoped_lock lock(mutex_);
  if (lead_time_ > 1ms) return position + delay_ - lead_time_;
  return read_ahead_count_ > 0 ? kNoDeadline : position + delay_ + kOverdueTime;
}

Task<Result<Tier>> PrefetchOnSchedule(ReadEngine& engine, Clock& clock,
                                      const PrefetchSchedule& schedule, TimePoint position,
                                      ChunkPtr chunk, BlockRange blocks, uint64_t job_id) {
  const auto prefetch = [&](bool is_early) {
    const SchedulingParameters scheduling{Priority::kPrefetch, job_id,
                                          schedule.GetReadTime(position)};
    return engine.Prefetch(chunk, blocks, scheduling, is_early);
  };
  const auto get_remaining_time = [&] { return schedule.GetDueTime(position) - clock.Now(); };
  const auto prefetch_when_due = [&]() -> Task<Result<Tier>> {
    for (Duration time = get_remaining_time(); time > 0s; time = get_remaining_time()) {
      co_await clock.Sleep(std::min(time, std::clamp(time / 4, kMinCheckInterval, kOverdueTime)));
    }
    co_return co_await prefetch(/*is_early=*/false);
  };
  if (get_remaining_time() <= 0s) co_return co_await prefetch_when_due();
  co_return co_await WhenAny(prefetch(/*is_early=*/true), prefetch_when_due());
}

}  // namespace tidepool
