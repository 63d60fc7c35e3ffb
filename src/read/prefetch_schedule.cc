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
  if (positions_.size() == kMaxTrackedRangeCount) positions_.clear();
  has_announcements_ = true;
  return positions_.emplace(range_id, needed_at - delay_)->second;
}

void PrefetchSchedule::RecordReadStart(uint64_t range_id, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  // A range that is announced several times, as for several epochs, loses only its first turn.
  const auto entry = positions_.lower_bound(range_id);
  if (entry == positions_.end() || entry->first != range_id) return;
  RecordProgress(entry->second, now);
  positions_.erase(entry);
  has_announcements_ = !positions_.empty();
}

void PrefetchSchedule::RecordProgress(TimePoint position, TimePoint now) {
  const Duration deviation = now - (position + delay_);
  if (!sample_time_) {
    // The first read waits for the job's start, not for a missing prefetch.
    sample_time_ = now;
    delay_ += std::max(deviation, Duration::zero());
    return;
  }
  if (now - *sample_time_ < kMinSampleInterval) return;
  const Duration interval = now - *std::exchange(sample_time_, now);
  delay_ += std::max(deviation, -interval / kAdvanceDivisor);

  if (deviation > interval / kDelayDivisor) {
    deviation_count_ = std::clamp(deviation_count_ + 1, 1, kMinDeviationCount);
  } else if (deviation < -interval / kAdvanceDivisor) {
    deviation_count_ = std::clamp(deviation_count_ - 1, -kMinDeviationCount, -1);
  } else {
    deviation_count_ = 0;
    lead_time_ = FromSeconds(ToSeconds(lead_time_) *
                             std::exp2(-ToSeconds(interval) / ToSeconds(kLeadHalfLife)));
  }
  if (std::abs(deviation_count_) == kMinDeviationCount) {
    lead_time_ = std::min(lead_time_ + (2 * std::chrono::abs(deviation)), kMaxLeadTime);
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
  return position + delay_ + (lead_time_ > 1ms ? -lead_time_ : kOverdueTime);
}

Task<Result<Tier>> PrefetchOnSchedule(ReadEngine& engine, Clock& clock,
                                      const PrefetchSchedule& schedule, TimePoint position,
                                      ChunkPtr chunk, BlockRange blocks, uint64_t job_id) {
  const auto prefetch = [&](bool is_early) {
    const Urgency urgency{Priority::kPrefetch, job_id, schedule.GetReadTime(position)};
    return engine.Prefetch(chunk, blocks, urgency, is_early);
  };
  const auto get_remaining_time = [&] { return schedule.GetDueTime(position) - clock.Now(); };
  const auto prefetch_when_due = [&]() -> Task<Result<Tier>> {
    for (Duration time = get_remaining_time(); time > 0s; time = get_remaining_time()) {
      co_await clock.Sleep(std::min(time, std::max(time / 4, kMinCheckInterval)));
    }
    co_return co_await prefetch(/*is_early=*/false);
  };
  if (get_remaining_time() <= 0s) co_return co_await prefetch_when_due();
  co_return co_await WhenAny(prefetch(/*is_early=*/true), prefetch_when_due());
}

}  // namespace tidepool
