#include "source/fair_queue.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/task_group.h"

namespace tidepool {
namespace {

constexpr Duration kStarvationDelay = 5s;

}  // namespace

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
    AddWaitEntry(std::max(queue.clock_.Now(), entry_->first));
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
    if (is_granted_) return;
    if (deadline < entry_->first) {
      urgency_.RaiseToDemand(deadline);
      job_->second.requests.erase(entry_);
      entry_ = job_->second.requests.emplace(deadline, this);
      const TimePoint wait_start = wait_entry_->first;
      job_->second.requests_by_wait_start.erase(wait_entry_);
      AddWaitEntry(std::min(wait_start, std::max(queue_.clock_.Now(), deadline)));
    }
    queue_.GrantRequests();  // An early request may also have become due with time.
  }

  void Grant(bool is_early) {
    Dequeue();
    is_granted_ = true;
    permit_ = queue_.Grant(job_->first, cost_, urgency_.batch_id, is_early);
    waiter_.Wake();
  }

  Task<> WithdrawAfter(Task<> task) {
    co_await task;
    if (!is_granted_) waiter_.Wake();
  }

  Task<Permit> WaitForGrant() {
    if (!is_granted_) co_await waiter_;
    co_return std::move(permit_);
  }

  [[nodiscard]] const Urgency& urgency() const { return urgency_; }
  [[nodiscard]] size_t cost() const { return cost_; }
  // The deadline of a request that has waited for kMaxLeadTime makes it due.
  [[nodiscard]] bool IsEarly(TimePoint now) const {
    return urgency_.IsEarly(now) && entry_->first > now + kDueLeadTime;
  }

 private:
  void AddWaitEntry(TimePoint wait_start) {
    wait_entry_ = job_->second.requests_by_wait_start.emplace(wait_start, this);
  }

  void Dequeue() {
    --queue_.waiting_count_;
    job_->second.requests_by_wait_start.erase(wait_entry_);
    job_->second.requests.erase(entry_);
  }

  FairQueue& queue_;
  std::map<uint64_t, Job>::iterator job_;
  RequestsByDeadline::iterator entry_;
  RequestsByDeadline::iterator wait_entry_;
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
  if (is_early) job->second.early_cost -= cost;
  queue->used_cost_ -= cost;
  queue->EraseIfIdle(job);
  queue->GrantRequests();
}

Task<FairQueue::Permit> FairQueue::Acquire(Urgency urgency, size_t cost, Demand* demanded,
                                           std::function<Task<>()> wait_for_withdrawal) {
  const bool is_early = urgency.IsEarly(clock_.Now());
  if (waiting_count_ == 0 && CanGrant(urgency.job_id, cost, urgency.batch_id, is_early)) {
    co_return Grant(urgency.job_id, cost, urgency.batch_id, is_early);
  }
  if (demanded != nullptr && demanded->is_set()) urgency.RaiseToDemand(demanded->deadline());
  Request request(*this, urgency, cost);
  GrantRequests();
  TaskGroup tasks;
  if (demanded != nullptr) {
    tasks.Spawn(demanded->ForwardAdvances(std::bind_front(&Request::RaiseToDemand, &request)));
  }
  if (wait_for_withdrawal) tasks.Spawn(request.WithdrawAfter(wait_for_withdrawal()));
  co_return co_await request.WaitForGrant();
}

void FairQueue::SetCapacity(size_t capacity) {
  capacity_ = capacity;
  GrantRequests();
}

bool FairQueue::CanGrant(uint64_t job_id, size_t cost, uint64_t batch_id, bool is_early) const {
  if (used_cost_ == 0 || used_cost_ + cost <= capacity_) return true;
  if (used_cost_ + cost > 2 * capacity_) return false;
  const bool continues_batch = batch_id != 0 && batch_id == latest_batch_id_;
  if (sharing_ == Sharing::kStrict) return continues_batch;
  const auto job = jobs_.find(job_id);
  const size_t due_cost = job == jobs_.end() ? 0 : job->second.held_cost - job->second.early_cost;
  if (!is_early && due_cost == 0) return true;
  if (used_cost_ + cost > capacity_ + (capacity_ / 2)) return false;
  return continues_batch || (!is_early && due_cost + cost <= capacity_ / jobs_.size());
}

FairQueue::Permit FairQueue::Grant(uint64_t job_id, size_t cost, uint64_t batch_id, bool is_early) {
  is_early &= sharing_ == Sharing::kReserveShares;
  latest_batch_id_ = batch_id;
  Job& job = jobs_[job_id];
  ++job.permit_count;
  job.held_cost += cost;
  if (is_early) job.early_cost += cost;
  used_cost_ += cost;
  return {this, Releaser{job_id, cost, is_early}};
}

// Other hosts can keep supplying older deadlines from their backlogs, so deadline order alone would
// starve a host whose window is full of newer reads.
FairQueue::Request& FairQueue::SelectRequest(const Job& job) const {
  Request& earliest = *job.requests.begin()->second;
  const bool continues_batch =
      latest_batch_id_ != 0 && earliest.urgency().batch_id == latest_batch_id_;
  if (continues_batch || !job.was_grant_in_deadline_order) return earliest;
  const auto& [wait_start, oldest] = *job.requests_by_wait_start.begin();
  return clock_.Now() - wait_start > kStarvationDelay ? *oldest : earliest;
}

void FairQueue::GrantRequests() {
  if (waiting_count_ == 0) return;
  const TimePoint now = clock_.Now();
  const auto get_rank = [now](const auto& entry) {
    const Job& job = entry.second;
    const bool is_early = !job.requests.empty() && job.requests.begin()->second->IsEarly(now);
    return std::tuple(job.requests.empty(), is_early,
                      job.held_cost - (is_early ? 0 : job.early_cost), job.finish_tag);
  };
  while (waiting_count_ > 0) {
    auto& [job_id, job] = *std::ranges::min_element(jobs_, {}, get_rank);
    Request& request = SelectRequest(job);
    const bool is_early = request.IsEarly(now);
    if (!CanGrant(job_id, request.cost(), request.urgency().batch_id, is_early)) return;
    virtual_time_ = std::max(virtual_time_, job.finish_tag);
    job.was_grant_in_deadline_order = &request == job.requests.begin()->second;
    request.Grant(is_early);
    if (!job.requests.empty())
      job.finish_tag = virtual_time_ + job.requests.begin()->second->cost();
  }
}

void FairQueue::EraseIfIdle(std::map<uint64_t, Job>::iterator job) {
  if (job->second.requests.empty() && job->second.permit_count == 0) jobs_.erase(job);
}

}  // namespace tidepool
