#include "read/flow/read_window.h"

#include <algorithm>

#include "format/stripe.h"

namespace tidepool {
namespace {

// A window grows by the size of each faster fetch, and shrinks by that of each slower one.
constexpr Duration kGrowthLatency = 200ms;
constexpr Duration kShrinkLatency = 400ms;
constexpr uint64_t kMinJobSize = uint64_t{2} * kMaxStripeSize;
constexpr Duration kStallCheckInterval = 250ms;
// A query is repeated because a cache may have been unreachable.
constexpr Duration kMinQueryInterval = 2s;
constexpr Duration kMaxQueryInterval = 1min;
}  // namespace

ReadWindow::ReadWindow(Clock& clock, uint64_t max_job_size, uint64_t total_size)
    : clock_(clock),
      max_job_size_(std::min(max_job_size, total_size / 2)),
      min_job_size_(std::min({max_job_size / 4, max_job_size_, kMinJobSize})),
      total_(clock, total_size, FairQueue::Sharing::kReserveShares),
      hits_(clock, min_job_size_ / 2, FairQueue::Sharing::kReserveShares) {}

Task<ReadWindow::Slot> ReadWindow::AcquireSlot(SchedulingParameters scheduling, uint64_t byte_count,
                                               Demand& demanded, const HitCheck& hit_check) {
  byte_count = std::max(byte_count, kMinRequestCost);
  Slot slot{.job = GetJobWindow(scheduling.job_id), .byte_count = byte_count};
  const bool is_demand = scheduling.priority == Priority::kDemand;
  const auto wait_for_hit = [&] { return WaitForBlockedHit(*slot.job, scheduling, hit_check); };
  std::function<Task<>()> wait_for_withdrawal;
  if (is_demand) wait_for_withdrawal = std::cref(wait_for_hit);
  FairQueue& queue = is_demand ? slot.job->reads : slot.job->prefetches;
  while (true) {
    slot.job_permit =
        co_await queue.Acquire(scheduling, byte_count, &demanded, wait_for_withdrawal);
    if (slot.job_permit) {
      slot.total_permit =
          co_await total_.Acquire(scheduling, byte_count, &demanded, wait_for_withdrawal);
    }
    if (slot.total_permit) break;
    slot.job_permit.reset();
    FairQueue::Permit permit = co_await hits_.Acquire(scheduling, byte_count, &demanded);
    // A cache may have lost the blocks during the wait.
    if (co_await hit_check.query_caches()) {
      co_return Slot{.total_permit = std::move(permit), .byte_count = byte_count};
    }
  }
  if (is_demand) slot.job->grant_time = clock_.Now();
  slot.ticket = slot.job->pacer.RecordStart();
  co_return slot;
}

void ReadWindow::RecordCompletion(const Slot& slot) {
  JobWindow& job = *slot.job;
  job.pacer.RecordCompletion(slot.ticket, slot.byte_count);
  const Duration latency = clock_.Now() - slot.ticket.start_time;
  if (latency < kGrowthLatency) job.size = std::min(job.size + slot.byte_count, max_job_size_);
  if (latency > kShrinkLatency) job.size -= std::min(slot.byte_count, job.size - min_job_size_);
  job.reads.SetCapacity(job.size);
  job.prefetches.SetCapacity(job.size / 2);
}

Task<> ReadWindow::WaitForBlockedHit(JobWindow& job, SchedulingParameters scheduling,
                                     const HitCheck& hit_check) {
  co_await clock_.SleepUntil(job.grant_time + kWindowStallTimeout);
  for (Duration interval = kMinQueryInterval;;
       interval = std::min(2 * interval, kMaxQueryInterval)) {
    // Only the holders of a permit poll, however long the backlog is.
    FairQueue::Permit permit = co_await job.queries.Acquire(scheduling);
    while (clock_.Now() < job.grant_time + kWindowStallTimeout || !hit_check.is_source_silent()) {
      co_await clock_.Sleep(kStallCheckInterval);
    }
    if (co_await hit_check.query_caches()) co_return;
    permit.reset();
    co_await clock_.Sleep(interval);
  }
}

std::shared_ptr<ReadWindow::JobWindow> ReadWindow::GetJobWindow(uint64_t job_id) {
  if (const auto job = jobs_.find(job_id); job != jobs_.end()) return job->second;
  std::erase_if(jobs_, [](const auto& job) { return job.second.use_count() == 1; });
  return jobs_[job_id] = std::make_shared<JobWindow>(clock_, min_job_size_);
}

}  // namespace tidepool
