#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "base/sync.h"
#include "base/task.h"
#include "io/clock.h"
#include "source/scheduling_parameters.h"

namespace tidepool {

// A counting semaphore that grants by scheduling parameters. The waiting job that holds the least
// cost goes first, so a job whose requests are slow does not set the pace of the others. Jobs that
// hold the same cost receive equal shares (self-clocked fair queuing). Within a job the earliest
// deadline goes first, but requests that have waited for seconds while due get every second grant.
// An early request also yields to the due requests of other jobs.
//
// Not thread-safe. It must outlive its permits and waiting tasks.
class FairQueue {
 private:
  struct Releaser {
    void operator()(FairQueue* queue) const;
    uint64_t job_id;
    size_t cost;
    TimePoint deadline;
    bool is_early;
  };

 public:
  // Returns its cost to the queue on destruction.
  using Permit = std::unique_ptr<FairQueue, Releaser>;

  enum class Sharing : uint8_t {
    kStrict,
    // A due request does not wait for its job's permits with clearly later deadlines, whose work
    // every later queue serves after its own. Another queue must bound the total.
    kOvertake,
    // Nor does it wait for the permits of other jobs or of early requests, which may be held for
    // long, while its job's due requests hold less than an equal share. Both rules extend the total
    // to 1.5 times the capacity, and each job's first request to 2.
    kReserveShares,
  };

  FairQueue(Clock& clock, size_t capacity, Sharing sharing = Sharing::kStrict)
      : clock_(clock), capacity_(capacity), sharing_(sharing) {}
  FairQueue(FairQueue&&) = delete;

  // A `cost` above the capacity is granted when no permit exists, and the rest of a batch up to
  // twice the capacity. Setting the optional `demanded`
  // raises the waiting request to a demand read. The optional `wait_for_withdrawal` runs while the
  // request waits. If it ends first, the result is null.
  Task<Permit> Acquire(SchedulingParameters scheduling, size_t cost = 1, Demand* demanded = nullptr,
                       std::function<Task<>()> wait_for_withdrawal = {});
  // Returns null if the request would have to wait.
  Permit TryAcquire(const SchedulingParameters& scheduling, size_t cost);
  void SetCapacity(size_t capacity);

  [[nodiscard]] size_t used_cost() const { return used_cost_; }
  [[nodiscard]] size_t waiting_count() const { return waiting_count_; }

 private:
  class Request;
  using RequestsByDeadline = std::multimap<TimePoint, Request*>;

  // Exists only while it has a waiting request or a permit.
  struct Job {
    RequestsByDeadline requests;
    RequestsByDeadline requests_by_wait_start;  // By the later of arrival and deadline.
    bool was_grant_in_deadline_order = true;    // Of the latest one.
    uint64_t finish_tag = 0;                    // Of its next grant.
    size_t permit_count = 0;
    size_t held_cost = 0;
    size_t early_cost = 0;  // The part of `held_cost` that does not count toward a reserved share.
    std::map<TimePoint, size_t> held_cost_by_deadline;  // Rounded down. Empty with kStrict.
  };

  // What decides whether a request is granted.
  struct Claim {
    uint64_t job_id;
    size_t cost;
    uint64_t batch_id;
    TimePoint deadline;
    bool is_early;
  };

  [[nodiscard]] bool CanGrant(const Claim& claim) const;
  // Returns whether `claim` would fit without the permits of `job` that have later deadlines.
  [[nodiscard]] bool CanOvertake(const Job& job, const Claim& claim) const;
  Permit Grant(Claim claim);
  [[nodiscard]] Request& SelectRequest(const Job& job) const;
  void GrantRequests();
  void EraseIfIdle(std::map<uint64_t, Job>::iterator job);

  Clock& clock_;
  size_t capacity_;
  Sharing sharing_;
  size_t used_cost_ = 0;
  size_t waiting_count_ = 0;
  uint64_t latest_batch_id_ = 0;  // Of the latest grant.
  uint64_t virtual_time_ = 0;     // The highest finish tag of a grant.
  std::map<uint64_t, Job> jobs_;
};

}  // namespace tidepool
