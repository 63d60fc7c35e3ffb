#include "read/read_window.h"

#include <algorithm>

namespace tidepool {
namespace {

// A window grows by the size of each faster fetch, and shrinks by that of each slower one.
constexpr Duration kGrowthLatency = 200ms;
constexpr Duration kShrinkLatency = 400ms;
// The upper limit keeps an outage of the source from slowing the job after it has ended.
constexpr Duration kMinPacedSourceWait = 200ms;
constexpr Duration kMaxPacedSourceWait = 1500ms;
// A paced job may fetch this many times as fast as its window and the source allow on average.
constexpr uint64_t kPacingGain = 2;
// A timer that fires up to this late does not lower the paced rate.
constexpr Duration kTimerSlack = 2ms;
// A job counts as a user of the link for this long after a request.
constexpr Duration kJobIdleTimeout = 5s;

// Returns `duration` times `part` / `whole`, and at most `duration`.
Duration ScaleDuration(Duration duration, uint64_t part, uint64_t whole) {
  const double fraction = static_cast<double>(part) / static_cast<double>(std::max(part, whole));
  return FromSeconds(fraction * ToSeconds(duration));
}

}  // namespace

ReadWindow::ReadWindow(Clock& clock, uint64_t max_job_size, uint64_t total_size)
    : clock_(clock),
      max_job_size_(std::min(max_job_size, total_size / 2)),
      min_job_size_(std::min(max_job_size / 4, max_job_size_)),
      total_(clock, total_size) {}

Task<ReadWindow::Slot> ReadWindow::AcquireSlot(Urgency urgency, uint64_t byte_count,
                                               Event& demanded) {
  Slot slot{.job = GetJobWindow(urgency.job_id), .byte_count = byte_count};
  FairQueue& queue = urgency.priority == Priority::kDemand ? slot.job->reads : slot.job->prefetches;
  slot.job_permit = co_await queue.Acquire(urgency, byte_count, &demanded);
  recent_jobs_.RecordRequest(urgency.job_id, clock_.Now());
  if (clock_.Now() < recent_jobs_.GetOtherJobTime(urgency.job_id) + kJobIdleTimeout) {
    co_await WaitForPacing(*slot.job, byte_count);
  }
  ++slot.job->fetch_count;
  slot.fetch_guard.reset(slot.job.get(), [](JobWindow* job) {
    --job->fetch_count;
    job->fetch_ended.NotifyAll();
  });
  slot.total_permit = co_await total_.Acquire(urgency, byte_count, &demanded);
  slot.start_time = clock_.Now();
  co_return slot;
}

void ReadWindow::RecordCompletion(const Slot& slot, Tier tier) {
  JobWindow& job = *slot.job;
  const Duration latency = clock_.Now() - slot.start_time;
  const Duration source_wait = tier == Tier::kSource ? std::min(latency, kMaxPacedSourceWait) : 0ns;
  job.mean_source_wait +=
      ScaleDuration(source_wait - job.mean_source_wait, slot.byte_count, job.size);
  if (latency < kGrowthLatency) job.size = std::min(job.size + slot.byte_count, max_job_size_);
  if (latency > kShrinkLatency) job.size -= std::min(slot.byte_count, job.size - min_job_size_);
  job.reads.SetCapacity(job.size);
  job.prefetches.SetCapacity(job.size / 2);
}

Task<> ReadWindow::WaitForPacing(JobWindow& job, uint64_t byte_count) {
  const auto is_paced = [&] { return job.mean_source_wait >= kMinPacedSourceWait; };
  if (!is_paced()) co_return;
  const Permit lock = co_await job.pacing_lock.Acquire();
  while (is_paced() && job.fetch_count > 0 && clock_.Now() < job.next_start_time) {
    co_await WaitUntil(clock_, job.next_start_time, job.fetch_ended);
  }
  const TimePoint now = clock_.Now();
  job.next_start_time = std::clamp<TimePoint>(job.next_start_time, now - kTimerSlack, now) +
                        ScaleDuration(job.mean_source_wait, byte_count, kPacingGain * job.size);
}

std::shared_ptr<ReadWindow::JobWindow> ReadWindow::GetJobWindow(uint64_t job_id) {
  if (const auto job = jobs_.find(job_id); job != jobs_.end()) return job->second;
  std::erase_if(jobs_, [](const auto& job) { return job.second.use_count() == 1; });
  return jobs_[job_id] = std::make_shared<JobWindow>(clock_, min_job_size_);
}

}  // namespace tidepool
