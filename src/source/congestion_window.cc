#include "source/congestion_window.h"

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <ranges>
#include <utility>

#include "base/units.h"

namespace tidepool {
namespace {

constexpr size_t kMinSize = 64 * kKiB;
constexpr uint64_t kExemptReadCount = 4;
// Four retransmission timeouts in a row, which double each time.
constexpr Duration kMaxCongestedSilence = 5s;
constexpr Duration kCongestionMemory = 15s;
constexpr double kSampleWeight = 1.0 / 16;
// It takes three stalls among recent reads, so isolated ones, which every store has, cost nothing.
constexpr double kCongestedStallFraction = 0.15;

}  // namespace

Task<Status> CongestionWindow::RunRead(Urgency urgency, size_t byte_count, Event* demanded,
                                       Task<Status> read) {
  Job& job = jobs_.try_emplace(urgency.job_id, clock_, size_).first->second;
  ++job.pending_count;
  const boost::scope::defer_guard on_exit([&] {
    if (--job.pending_count == 0) jobs_.erase(urgency.job_id);
  });
  FairQueue::Permit permit;
  if (++job.arrival_count > kExemptReadCount) {
    permit = co_await job.queue.Acquire(urgency, byte_count, demanded);
  }
  co_return co_await read;
}

void CongestionWindow::RecordStall(TimePoint read_start_time) {
  stall_fraction_ += kSampleWeight * (1 - stall_fraction_);
  if (stall_fraction_ < kCongestedStallFraction) return;
  congestion_time_ = clock_.Now();
  // Reads that started before the last decrease belong to the congestion that caused it.
  if (read_start_time <= last_decrease_time_) return;
  last_decrease_time_ = clock_.Now();
  size_t max_used_size = 0;
  for (const Job& job : jobs_ | std::views::values) {
    max_used_size = std::max(max_used_size, job.queue.used_cost());
  }
  SetSize(std::min(size_, max_used_size) / 2);
}

void CongestionWindow::RecordCompletion(size_t byte_count) {
  stall_fraction_ *= 1 - kSampleWeight;
  if (stall_fraction_ < kCongestedStallFraction) SetSize(size_ + (byte_count / 4));
}

TimePoint CongestionWindow::ExtendActivityTime(TimePoint activity_time) const {
  return std::max(activity_time, std::min(activity_time + kMaxCongestedSilence,
                                          congestion_time_ + kCongestionMemory));
}

void CongestionWindow::SetSize(size_t size) {
  size = std::clamp(size, kMinSize, kMaxSize);
  if (std::exchange(size_, size) == size) return;
  for (Job& job : jobs_ | std::views::values) job.queue.SetCapacity(size_);
}

}  // namespace tidepool
