#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "base/sync.h"
#include "read/flow/fetch_pacer.h"
#include "source/fair_queue.h"

namespace tidepool {

// A waiting request takes 12 to 20 KiB of heap whatever its size. Queues charge it at least this
// much, so that their bounds in bytes also bound the number of requests.
inline constexpr uint64_t kMinRequestCost = 64 << 10;

// A window without a grant, or a source without a response, has stalled after this time.
inline constexpr Duration kWindowStallTimeout = 1s;

// Limits the bytes that local reads fetch concurrently. Each job has a window of its own, so one
// that waits for a saturated source does not delay the hits of another.
//
// A job's window follows the latency of its fetches. On a saturated link a larger window adds only
// queueing, in which TCP, not the deadline, decides what arrives first.
class ReadWindow {
 private:
  static constexpr size_t kMaxQueryCount = 64;

  struct JobWindow {
    JobWindow(Clock& clock, uint64_t size)
        : size(size),
          reads(clock, size, FairQueue::Sharing::kOvertake),
          prefetches(clock, size / 2),
          pacer(clock),
          queries(clock, kMaxQueryCount),
          grant_time(clock.Now()) {}

    uint64_t size;
    FairQueue reads;
    FairQueue prefetches;  // Half as large, and separate so that demand reads never wait for them.
    FetchPacer pacer;
    FairQueue queries;     // For the waiting reads that check whether a cache has their blocks.
    TimePoint grant_time;  // Of the latest slot for a demand read.
  };

 public:
  struct Slot {
    std::shared_ptr<JobWindow> job;  // Null in a slot of the separate window for hits.
    FairQueue::Permit job_permit;
    FairQueue::Permit total_permit;
    uint64_t byte_count = 0;
    FetchPacer::Ticket ticket;
  };

  struct HitCheck {
    std::function<bool()> is_source_silent;
    std::function<Task<bool>()> query_caches;  // Returns whether they have the read's blocks.
  };

  ReadWindow(Clock& clock, uint64_t max_job_size, uint64_t total_size);

  // Setting `demanded` raises a waiting request to Priority::kDemand.
  //
  // Reads that wait for a silent source hold their slots until it returns. A demand read behind
  // them therefore moves to a separate window if `hit_check` shows that it needs no source.
  Task<Slot> AcquireSlot(SchedulingParameters scheduling, uint64_t byte_count, Demand& demanded,
                         const HitCheck& hit_check);
  void RecordCompletion(const Slot& slot);

 private:
  std::shared_ptr<JobWindow> GetJobWindow(uint64_t job_id);
  // Returns once `job` and the source have stalled, and the caches have the read's blocks.
  Task<> WaitForBlockedHit(JobWindow& job, SchedulingParameters scheduling,
                           const HitCheck& hit_check);

  Clock& clock_;
  uint64_t max_job_size_;
  uint64_t min_job_size_;
  FairQueue total_;
  FairQueue hits_;
  std::map<uint64_t, std::shared_ptr<JobWindow>> jobs_;
};

}  // namespace tidepool
