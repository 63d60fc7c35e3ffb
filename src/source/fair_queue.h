#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>

#include "base/sync.h"
#include "base/task.h"
#include "io/clock.h"
#include "source/urgency.h"

namespace tidepool {

// A counting semaphore that grants by urgency. Waiting jobs receive equal shares of the cost
// (start-time fair queuing): a request's cost delays its job's next request, so a large request
// does not wait longer in each queue of its path. Within a job the earliest deadline goes first,
// where prefetches and publishes count as due a fixed time later: they yield to demand reads, but
// never starve.
//
// Not thread-safe. It must outlive its permits and waiting tasks.
class FairQueue {
 private:
  struct Releaser {
    void operator()(FairQueue* queue) const;
    size_t cost;
  };

 public:
  // Returns its cost to the queue on destruction.
  using Permit = std::unique_ptr<FairQueue, Releaser>;

  FairQueue(Clock& clock, size_t capacity) : clock_(clock), capacity_(capacity) {}
  FairQueue(FairQueue&&) = delete;

  // A `cost` above the capacity is granted when no permit exists. Setting the optional `demanded`
  // raises the waiting request to a demand read.
  Task<Permit> Acquire(Urgency urgency, size_t cost = 1, Event* demanded = nullptr);
  void SetCapacity(size_t capacity);

  [[nodiscard]] size_t used_cost() const { return used_cost_; }
  [[nodiscard]] size_t waiting_count() const { return waiting_count_; }

 private:
  class Request;
  using RequestsByDeadline = std::multimap<TimePoint, Request*>;
  using JobIdsByStartTag = std::multimap<uint64_t, uint64_t>;

  // Exists only while it has a waiting request.
  struct Job {
    RequestsByDeadline requests;
    JobIdsByStartTag::iterator schedule_entry;
  };

  [[nodiscard]] bool CanGrant(size_t cost) const;
  [[nodiscard]] uint64_t GetStartTag(uint64_t job_id) const;
  Permit Grant(size_t cost);
  void GrantRequests();

  Clock& clock_;
  size_t capacity_;
  size_t used_cost_ = 0;
  size_t waiting_count_ = 0;
  uint64_t virtual_time_ = 0;  // The start tag of a job that has not exceeded its share.
  std::map<uint64_t, uint64_t> finish_tags_;  // By job id, for the jobs that have exceeded it.
  std::map<uint64_t, Job> jobs_;
  JobIdsByStartTag schedule_;
};

}  // namespace tidepool
