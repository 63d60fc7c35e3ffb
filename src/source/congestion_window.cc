#include "source/congestion_window.h"

#include <algorithm>
#include <bit>
#include <boost/scope/defer.hpp>
#include <cmath>
#include <ranges>

#include "base/units.h"

namespace tidepool {
namespace {

// A head or body is delayed if it takes this multiple of its base value, and at least the minimum.
constexpr double kDelayFactor = 4;
constexpr Duration kMinDelay = 250ms;
// The body of a new connection takes several round trips, each at most as long as the latency.
constexpr double kSlowStartRoundTripCount = 8;
// How fast the base rate falls while even the smallest limit does not end the delays.
constexpr Duration kRateHalvingTime = 15s;

constexpr uint64_t kSampleCount = 16;
constexpr size_t kStandingQueueCount = 8;  // Consecutive delayed heads.
// It takes three delays among recent bodies, so isolated ones, which every store has, cost nothing.
constexpr double kCongestedFraction = 0.15;

// For each completed read. The first triples the limit in one round of reads.
constexpr double kFastIncrease = 2;
constexpr double kSlowIncrease = 0.125;
constexpr Duration kSlowIncreaseDuration = 5s;  // After a decrease.
// An older limit or congestion says nothing about the store's present state.
constexpr Duration kMemoryDuration = 15s;

// With one small window on each node, some hosts of the job would complete almost no read.
constexpr size_t kMinBacklogCapacity = 2;

// Four retransmission timeouts in a row, which double each time.
constexpr Duration kMaxCongestedSilence = 5s;

// The sizes within a class differ by at most a factor of four, except in the smallest.
int GetSizeClass(size_t byte_count) { return std::bit_width((byte_count - 1) / (16 * kKiB)) / 2; }

bool IsDelay(Duration duration, double limit_s) {
  return duration > kMinDelay && ToSeconds(duration) > limit_s;
}

}  // namespace

Task<Status> CongestionWindow::RunRead(Urgency urgency, size_t byte_count, Demand* demanded,
                                       std::function<Task<Status>(Sample&)> read) {
  const TimePoint now = clock_.Now();
  if (now > std::max(last_use_time_, last_decrease_time_) + kMemoryDuration) {
    last_use_time_ = now;
    SetLimit(std::max<double>(kInitialLimit, std::min(limit_, 2 * GetMaxRunningCount())));
  }
  const std::pair key(urgency.job_id, GetSizeClass(byte_count));
  Flow& flow = flows_.try_emplace(key, clock_).first->second;
  if (++flow.read_count > kInitialLimit) flow.has_backlog = true;
  UpdateCapacity(flow);
  const boost::scope::defer_guard on_exit([&] {
    --flow.read_count;
    UpdateCapacity(flow);
    if (flow.read_count == 0) flows_.erase(key);
  });
  Sample sample{.byte_count = byte_count, .flow = &flow};
  co_await RequeueRead(sample, urgency, demanded);
  const Status status = co_await read(sample);
  if (status) RecordCompletion(sample, flow.queue.waiting_count() > 0);
  co_return status;
}

Task<> CongestionWindow::RequeueRead(Sample& sample, Urgency urgency, Demand* demanded) {
  sample = {.byte_count = sample.byte_count, .flow = sample.flow};
  sample.permit = co_await sample.flow->queue.Acquire(urgency, 1, demanded);
}

void CongestionWindow::RecordSlowLink() {
  last_decrease_time_ = clock_.Now();
  SetLimit(1);
}

// Every store has a tail of slow responses, but only a standing queue delays all of them.
void CongestionWindow::RecordResponse(Sample& sample) {
  sample.response_time = clock_.Now();
  const Duration latency = sample.response_time - sample.send_time;
  ++response_count_;
  mean_latency_s_ += (ToSeconds(latency) - mean_latency_s_) /
                     static_cast<double>(std::min(response_count_, kSampleCount));
  // The fastest responses arrive first, so the mean of fewer samples is too low.
  if (response_count_ == kSampleCount) base_latency_s_ = mean_latency_s_;
  base_latency_s_ = std::min(base_latency_s_, mean_latency_s_);

  if (sample.send_time < prompt_send_time_) return;
  if (response_count_ < kSampleCount || !IsDelay(latency, kDelayFactor * base_latency_s_)) {
    prompt_send_time_ = sample.send_time;
    delayed_head_count_ = 0;
    return;
  }
  if (sample.send_time == prompt_send_time_ || ++delayed_head_count_ < kStandingQueueCount) return;
  if (limit_ > kInitialLimit) {
    DecreaseLimit(sample, kInitialLimit);
  } else if (sample.send_time > last_decrease_time_ &&
             clock_.Now() > congestion_time_ + kMemoryDuration) {
    // So few reads did not cause the latency, so it is the store's own.
    base_latency_s_ = mean_latency_s_;
    last_decrease_time_ = {};
  }
}

void CongestionWindow::CheckProgress(Sample& sample, bool is_stalled) {
  if (sample.is_body_delayed || sample.response_time == kNoDeadline) return;
  const TimePoint now = clock_.Now();
  sample.is_body_delayed =
      is_stalled ||
      (base_rate_ > 0 &&
       IsDelay(now - sample.response_time,
               std::max(kDelayFactor * static_cast<double>(sample.byte_count) / base_rate_,
                        kSlowStartRoundTripCount * base_latency_s_)));
  if (!sample.is_body_delayed) return;
  delayed_fraction_ += GetSampleWeight() * (1 - delayed_fraction_);
  if (delayed_fraction_ < kCongestedFraction) return;
  delayed_fraction_ = kCongestedFraction;  // So that recovery does not depend on the duration.
  congestion_time_ = now;
  if (limit_ < 2 && sample.send_time > last_decrease_time_) {
    const Duration interval = std::min(now - last_decrease_time_, kMemoryDuration);
    base_rate_ /= std::exp2(ToSeconds(interval) / ToSeconds(kRateHalvingTime));
  }
  DecreaseLimit(sample, 1);
}

TimePoint CongestionWindow::ExtendActivityTime(TimePoint activity_time) const {
  return std::max(activity_time, std::min(activity_time + kMaxCongestedSilence,
                                          congestion_time_ + kMemoryDuration));
}

std::optional<Duration> CongestionWindow::GetBaseLatency() const {
  if (response_count_ < kSampleCount) return std::nullopt;
  return FromSeconds(base_latency_s_);
}

void CongestionWindow::RecordCompletion(Sample& sample, bool is_limit_reached) {
  CheckProgress(sample, /*is_stalled=*/false);
  const TimePoint now = clock_.Now();
  const double duration_s = ToSeconds(std::max<Duration>(now - sample.send_time, 1us));
  base_rate_ = std::max(base_rate_, static_cast<double>(sample.byte_count) / duration_s);
  if (sample.is_body_delayed) return;
  delayed_fraction_ *= 1 - GetSampleWeight();
  if (!is_limit_reached || delayed_head_count_ >= kStandingQueueCount) return;
  last_use_time_ = now;
  const bool is_recovering = now < last_decrease_time_ + kSlowIncreaseDuration;
  SetLimit(limit_ + (is_recovering ? kSlowIncrease : kFastIncrease));
}

void CongestionWindow::DecreaseLimit(const Sample& sample, double min_limit) {
  // Reads that started before the last decrease belong to the congestion that caused it.
  if (sample.send_time <= last_decrease_time_) return;
  last_decrease_time_ = clock_.Now();
  SetLimit(std::max(min_limit, std::min(limit_, GetMaxRunningCount()) / 2));
}

void CongestionWindow::SetLimit(double limit) {
  limit_ = limit;
  for (Flow& flow : flows_ | std::views::values) UpdateCapacity(flow);
}

void CongestionWindow::UpdateCapacity(Flow& flow) const {
  flow.queue.SetCapacity(std::max(static_cast<size_t>(limit_),
                                  flow.has_backlog ? kMinBacklogCapacity : kInitialLimit));
}

double CongestionWindow::GetMaxRunningCount() const {
  size_t count = 0;
  for (const Flow& flow : flows_ | std::views::values) {
    count = std::max(count, flow.queue.used_cost());
  }
  return static_cast<double>(count);
}

// The average spans at least one round of reads, whose slowest are the last to be reported.
double CongestionWindow::GetSampleWeight() const {
  return 1 / std::max<double>(kSampleCount, limit_);
}

}  // namespace tidepool
