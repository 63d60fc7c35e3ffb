#include "source/fair_queue.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/task_group.h"

namespace tidepool {
namespace {

constexpr Duration kStarvationDelay = 5s;
// Deadlines in one such interval or in adjacent ones differ only by the time of their issue.
constexpr Duration kDeadlineResolution = 50ms;

TimePoint RoundDeadline(TimePoint deadline) {
  return deadline - (deadline.time_since_epoch() % kDeadlineResolution);
}

}  // namespace

// A waiting Acquire(). It stays in the queue until it is granted or destroyed.
class FairQueue::Request {
 public:
  Request(FairQueue& queue, const SchedulingParameters& scheduling, size_t cost)
      : queue_(queue),
        job_(queue.jobs_.try_emplace(scheduling.job_id).first),
        cost_(cost),
        scheduling_(scheduling) {
    Job& job = job_->second;
    if (job.requests.empty()) job.finish_tag = queue_.virtual_time_ + cost;
    entry_ = job.requests.emplace(scheduling.GetDeadline(queue.clock_.Now()), this);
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
      scheduling_.RaiseToDemand(deadline);
      job_->second.requests.erase(entry_);
      entry_ = job_->second.requests.emplace(deadline, this);
      const TimePoint wait_start = wait_entry_->first;
      job_->second.requests_by_wait_start.erase(wait_entry_);
      AddWaitEntry(std::min(wait_start, std::max(queue_.clock_.Now(), deadline)));
    }
    queue_.GrantRequests();  // An early request may also have become due with time.
  }

  [[nodiscard]] Claim GetClaim(TimePoint now) const {
    return {job_->first, cost_, scheduling_.batch_id, entry_->first, IsEarly(now)};
  }

  void Grant(const Claim& claim) {
    Dequeue();
    is_granted_ = true;
    permit_ = queue_.Grant(claim);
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

  [[nodiscard]] const SchedulingParameters& scheduling() const { return scheduling_; }
  [[nodiscard]] size_t cost() const { return cost_; }
  // The deadline of a request that has waited for kMaxLeadTime makes it due.
  [[nodiscard]] bool IsEarly(TimePoint now) const {
    return scheduling_.IsEarly(now) && entry_->first > now + kDueLeadTime;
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
  SchedulingParameters scheduling_;
  bool is_granted_ = false;
  Permit permit_;
  Waiter waiter_;
};

void FairQueue::Releaser::operator()(FairQueue* queue) const {
  const auto job = queue->jobs_.find(job_id);
  --job->second.permit_count;
  job->second.held_cost -= cost;
  if (is_early) job->second.early_cost -= cost;
  auto& costs = job->second.held_cost_by_deadline;
  if (const auto entry = costs.find(deadline); entry != costs.end()) {
    entry->second -= cost;
    if (entry->second == 0) costs.erase(entry);
  }
  queue->used_cost_ -= cost;
  queue->EraseIfIdle(job);
  queue->GrantRequests();
}

Task<FairQueue::Permit> FairQueue::Acquire(SchedulingParameters scheduling, size_t cost,
                                           Demand* demanded,
                                           std::function<Task<>()> wait_for_withdrawal) {
  if (Permit permit = TryAcquire(scheduling, cost)) co_return permit;
  if (demanded != nullptr && demanded->is_set()) scheduling.RaiseToDemand(demanded->deadline());
  Request request(*this, scheduling, cost);
  GrantRequests();
  TaskGroup tasks;
  if (demanded != nullptr) {
    tasks.Spawn(demanded->ForwardAdvances(std::bind_front(&Request::RaiseToDemand, &request)));
  }
  if (wait_for_withdrawal) tasks.Spawn(request.WithdrawAfter(wait_for_withdrawal()));
  co_return co_await request.WaitForGrant();
}

FairQueue::Permit FairQueue::TryAcquire(const SchedulingParameters& scheduling, size_t cost) {
  const TimePoint now = clock_.Now();
  const Claim claim{scheduling.job_id, cost, scheduling.batch_id, scheduling.GetDeadline(now),
                    scheduling.IsEarly(now)};
  return waiting_count_ == 0 && CanGrant(claim) ? Grant(claim) : Permit();
}

void FairQueue::SetCapacity(size_t capacity) {
  capacity_ = capacity;
  GrantRequests();
}

bool FairQueue::CanGrant(const Claim& claim) const {
  const size_t total_cost = used_cost_ + claim.cost;
  if (used_cost_ == 0 || total_cost <= capacity_) return true;
  const auto job = jobs_.find(claim.job_id);
  const bool overtakes = job != jobs_.end() && CanOvertake(job->second, claim);
  if (overtakes && sharing_ == Sharing::kOvertake) return true;
  if (total_cost > 2 * capacity_) return false;
  const bool continues_batch = claim.batch_id != 0 && claim.batch_id == latest_batch_id_;
  if (sharing_ != Sharing::kReserveShares) return continues_batch;
  const size_t due_cost = job == jobs_.end() ? 0 : job->second.held_cost - job->second.early_cost;
  if (!claim.is_early && due_cost == 0) return true;
  if (total_cost > capacity_ + (capacity_ / 2)) return false;
  return continues_batch || overtakes ||
         (!claim.is_early && due_cost + claim.cost <= capacity_ / jobs_.size());
}

bool FairQueue::CanOvertake(const Job& job, const Claim& claim) const {
  if (claim.is_early) return false;
  size_t later_cost = 0;
  for (const auto& [deadline, cost] : job.held_cost_by_deadline | std::views::reverse) {
    if (deadline <= claim.deadline + kDeadlineResolution) break;
    later_cost += cost;
  }
  return used_cost_ - later_cost + claim.cost <= capacity_;
}

FairQueue::Permit FairQueue::Grant(Claim claim) {
  claim.is_early &= sharing_ == Sharing::kReserveShares;
  claim.deadline = RoundDeadline(claim.deadline);
  latest_batch_id_ = claim.batch_id;
  Job& job = jobs_[claim.job_id];
  ++job.permit_count;
  job.held_cost += claim.cost;
  if (claim.is_early) job.early_cost += claim.cost;
  if (sharing_ != Sharing::kStrict) job.held_cost_by_deadline[claim.deadline] += claim.cost;
  used_cost_ += claim.cost;
  return {this, Releaser{claim.job_id, claim.cost, claim.deadline, claim.is_early}};
}

// Other hosts can keep supplying older deadlines from their backlogs, so deadline order alone would
// starve a host whose window is full of newer reads.
FairQueue::Request& FairQueue::SelectRequest(const Job& job) const {
  Request& earliest = *job.requests.begin()->second;
  const bool continues_batch =
      latest_batch_id_ != 0 && earliest.scheduling().batch_id == latest_batch_id_;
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
    Job& job = std::ranges::min_element(jobs_, {}, get_rank)->second;
    Request& request = SelectRequest(job);
    const Claim claim = request.GetClaim(now);
    if (!CanGrant(claim)) return;
    virtual_time_ = std::max(virtual_time_, job.finish_tag);
    job.was_grant_in_deadline_order = &request == job.requests.begin()->second;
    request.Grant(claim);
    if (!job.requests.empty())
      job.finish_tag = virtual_time_ + job.requests.begin()->second->cost();
  }
}

void FairQueue::EraseIfIdle(std::map<uint64_t, Job>::iterator job) {
  if (job->second.requests.empty() && job->second.permit_count == 0) jobs_.erase(job);
}

}  // namespace tidepool
