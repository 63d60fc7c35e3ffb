#include "source/fair_queue.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/task_group.h"

namespace tidepool {

// A waiting Acquire(). It stays in the queue until it is granted or destroyed.
class FairQueue::Request {
 public:
  Request(FairQueue& queue, const Urgency& urgency, size_t cost)
      : queue_(queue),
        job_(queue.jobs_.try_emplace(urgency.job_id).first),
        cost_(cost),
        urgency_(urgency) {
    Job& job = job_->second;
    if (job.requests.empty()) job.finish_tag = queue_.virtual_time_ + cost;
    entry_ = job.requests.emplace(urgency.GetDeadline(queue.clock_.Now()), this);
    ++queue_.waiting_count_;
  }
  Request(Request&&) = delete;

  ~Request() {
    if (is_granted_) return;
    Dequeue();
    queue_.EraseIfIdle(job_);
    queue_.GrantRequests();
  }

  void RaiseToDemand(TimePoint deadline) {
    if (is_granted_ || entry_->first <= deadline) return;
    urgency_.RaiseToDemand(deadline);
    job_->second.requests.erase(entry_);
    entry_ = job_->second.requests.emplace(deadline, this);
    queue_.GrantRequests();
  }

  void Grant() {
    Dequeue();
    is_granted_ = true;
    permit_ = queue_.Grant(job_->first, cost_, urgency_.batch_id);
    waiter_.Wake();
  }

  Task<Permit> WaitForGrant() {
    if (!is_granted_) co_await waiter_;
    co_return std::move(permit_);
  }

  [[nodiscard]] const Urgency& urgency() const { return urgency_; }
  [[nodiscard]] size_t cost() const { return cost_; }

 private:
  void Dequeue() {
    --queue_.waiting_count_;
    job_->second.requests.erase(entry_);
  }

  FairQueue& queue_;
  std::map<uint64_t, Job>::iterator job_;
  RequestsByDeadline::iterator entry_;
  size_t cost_;
  Urgency urgency_;
  bool is_granted_ = false;
  Permit permit_;
  Waiter waiter_;
};

void FairQueue::Releaser::operator()(FairQueue* queue) const {
  const auto job = queue->jobs_.find(job_id);
  --job->second.permit_count;
  job->second.held_cost -= cost;
  queue->used_cost_ -= cost;
  queue->EraseIfIdle(job);
  queue->GrantRequests();
}

Task<FairQueue::Permit> FairQueue::Acquire(Urgency urgency, size_t cost, Demand* demanded) {
  if (waiting_count_ == 0 && CanGrant(urgency.job_id, cost, urgency.batch_id)) {
    co_return Grant(urgency.job_id, cost, urgency.batch_id);
  }
  if (demanded != nullptr && demanded->is_set()) urgency.RaiseToDemand(demanded->deadline());
  Request request(*this, urgency, cost);
  GrantRequests();
  TaskGroup promotion;
  if (demanded != nullptr) {
    promotion.Spawn(demanded->ForwardAdvances(std::bind_front(&Request::RaiseToDemand, &request)));
  }
  co_return co_await request.WaitForGrant();
}

void FairQueue::SetCapacity(size_t capacity) {
  capacity_ = capacity;
  GrantRequests();
}

bool FairQueue::CanGrant(uint64_t job_id, size_t cost, uint64_t batch_id) const {
  if (used_cost_ == 0 || used_cost_ + cost <= capacity_) return true;
  if (used_cost_ + cost > 2 * capacity_) return false;
  if (batch_id != 0 && batch_id == latest_batch_id_) return true;
  if (sharing_ == Sharing::kStrict) return false;
  const auto job = jobs_.find(job_id);
  return job == jobs_.end() || job->second.held_cost == 0 ||
         job->second.held_cost + cost <= capacity_ / jobs_.size();
}

FairQueue::Permit FairQueue::Grant(uint64_t job_id, size_t cost, uint64_t batch_id) {
  latest_batch_id_ = batch_id;
  Job& job = jobs_[job_id];
  ++job.permit_count;
  job.held_cost += cost;
  used_cost_ += cost;
  return {this, Releaser{job_id, cost}};
}

void FairQueue::GrantRequests() {
  if (waiting_count_ == 0) return;
  const auto get_rank = [now = clock_.Now()](const auto& entry) {
    const Job& job = entry.second;
    // The deadline of a request that has waited for kMaxLeadTime makes it due.
    const auto head = job.requests.begin();
    const bool is_early = !job.requests.empty() && head->second->urgency().IsEarly(now) &&
                          head->first > now + kDueLeadTime;
    return std::tuple(job.requests.empty(), is_early, job.held_cost, job.finish_tag);
  };
  while (waiting_count_ > 0) {
    auto& [job_id, job] = *std::ranges::min_element(jobs_, {}, get_rank);
    Request& request = *job.requests.begin()->second;
    if (!CanGrant(job_id, request.cost(), request.urgency().batch_id)) return;
    virtual_time_ = std::max(virtual_time_, job.finish_tag);
    request.Grant();
    if (!job.requests.empty())
      job.finish_tag = virtual_time_ + job.requests.begin()->second->cost();
  }
}

void FairQueue::EraseIfIdle(std::map<uint64_t, Job>::iterator job) {
  if (job->second.requests.empty() && job->second.permit_count == 0) jobs_.erase(job);
}

}  // namespace tidepool
