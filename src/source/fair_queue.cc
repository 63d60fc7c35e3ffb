#include "source/fair_queue.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/task_group.h"

namespace tidepool {
namespace {

// Indexed by Priority.
constexpr std::array<Duration, 3> kDeadlineOffsets = {0s, 1s, 5s};
// Successive new jobs overtake a waiting job by at most this many times the cost of its last grant.
constexpr size_t kMaxOvertakingFactor = 8;

}  // namespace

// A waiting Acquire(). It stays in the queue until it is granted or destroyed.
class FairQueue::Request {
 public:
  Request(FairQueue& queue, uint64_t job_id, TimePoint deadline, size_t cost)
      : queue_(queue), job_(queue.jobs_.try_emplace(job_id).first), cost_(cost) {
    Job& job = job_->second;
    if (job.requests.empty()) {
      job.schedule_entry = queue_.schedule_.emplace(queue_.GetStartTag(job_id), job_id);
    }
    entry_ = job.requests.emplace(deadline, this);
    ++queue_.waiting_count_;
  }
  Request(Request&&) = delete;

  ~Request() {
    if (is_granted_) return;
    Dequeue();
    queue_.GrantRequests();
  }

  void AdvanceDeadline(TimePoint deadline) {
    if (is_granted_ || entry_->first <= deadline) return;
    job_->second.requests.erase(entry_);
    entry_ = job_->second.requests.emplace(deadline, this);
    queue_.GrantRequests();
  }

  void Grant() {
    Dequeue();
    is_granted_ = true;
    permit_ = queue_.Grant(cost_);
    waiter_.Wake();
  }

  Task<Permit> WaitForGrant() {
    if (!is_granted_) co_await waiter_;
    co_return std::move(permit_);
  }

  [[nodiscard]] size_t cost() const { return cost_; }

 private:
  void Dequeue() {
    --queue_.waiting_count_;
    job_->second.requests.erase(entry_);
    if (!job_->second.requests.empty()) return;
    queue_.schedule_.erase(job_->second.schedule_entry);
    queue_.jobs_.erase(job_);
  }

  FairQueue& queue_;
  std::map<uint64_t, Job>::iterator job_;
  RequestsByDeadline::iterator entry_;
  size_t cost_;
  bool is_granted_ = false;
  Permit permit_;
  Waiter waiter_;
};

void FairQueue::Releaser::operator()(FairQueue* queue) const {
  queue->used_cost_ -= cost;
  queue->GrantRequests();
}

Task<FairQueue::Permit> FairQueue::Acquire(Urgency urgency, size_t cost, Event* demanded) {
  if (jobs_.empty() && CanGrant(cost)) co_return Grant(cost);
  const TimePoint now = clock_.Now();
  const TimePoint deadline = std::clamp<TimePoint>(urgency.needed_at, now, now + kMaxLeadTime) +
                             kDeadlineOffsets.at(std::to_underlying(urgency.priority));
  Request request(*this, urgency.job_id, deadline, cost);
  GrantRequests();
  TaskGroup promotion;
  if (demanded != nullptr) {
    promotion.Spawn([&]() -> Task<> {
      co_await demanded->Wait();
      request.AdvanceDeadline(clock_.Now());
    });
  }
  co_return co_await request.WaitForGrant();
}

void FairQueue::SetCapacity(size_t capacity) {
  capacity_ = capacity;
  GrantRequests();
}

bool FairQueue::CanGrant(size_t cost) const {
  return used_cost_ == 0 || used_cost_ + cost <= capacity_;
}

uint64_t FairQueue::GetStartTag(uint64_t job_id) const {
  const auto finish_tag = finish_tags_.find(job_id);
  return finish_tag == finish_tags_.end() ? virtual_time_ : finish_tag->second;
}

FairQueue::Permit FairQueue::Grant(size_t cost) {
  used_cost_ += cost;
  return {this, Releaser{cost}};
}

void FairQueue::GrantRequests() {
  while (!schedule_.empty()) {
    const auto [start_tag, job_id] = *schedule_.begin();
    Job& job = jobs_.at(job_id);
    Request& request = *job.requests.begin()->second;
    if (!CanGrant(request.cost())) return;
    const uint64_t finish_tag = finish_tags_[job_id] = start_tag + request.cost();
    const size_t step = (request.cost() + kMaxOvertakingFactor - 1) / kMaxOvertakingFactor;
    virtual_time_ = std::max(virtual_time_, start_tag + step);
    std::erase_if(finish_tags_,
                  [this](const auto& entry) { return entry.second <= virtual_time_; });
    if (job.requests.size() > 1) {
      schedule_.erase(job.schedule_entry);
      job.schedule_entry = schedule_.emplace(finish_tag, job_id);
    }
    request.Grant();
  }
}

}  // namespace tidepool
