#include "source/congestion_window.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/task_group.h"
#include "base/units.h"

namespace tidepool {
namespace {

constexpr double kInitialWindow = 8;
constexpr double kMinWindow = 0.5;
constexpr double kMaxIncreasePerRead = 2;  // Triples the window in one round trip.
// After a standing delay, a window below kInitialWindow grows by this much in a round trip. With
// proportional growth, the largest one would take all capacity that the others release.
constexpr double kAdditiveIncrease = 0.25;
// The target is at least DelayTarget::kMinTarget at this window, and falls with this power of the
// window. Flows that share a queue have the same delay, so their windows converge.
constexpr double kReferenceWindow = 4;
constexpr double kTargetExponent = 0.2;
// One slow response does not stop a flow. A lower limit leaves these slots idle between requests.
constexpr double kMinSlotCount = 2;
// On a slow link, a backlog's reads take seconds each. With fewer, some of its hosts complete none.
constexpr double kMinSlowLinkSlotCount = 3;
constexpr Duration kMaxPacingDelay = 3s;

constexpr size_t kSmallestClassSize = 32 * kKiB;
constexpr size_t kReserveSize = kMiB;
constexpr size_t kMinReserveCount = 8;
// A backlog of this many reads leaves no reserve.
constexpr size_t kMaxBacklogCount = 8;
// A read that arrives later than this has waited behind others of its job.
constexpr Duration kMaxLateness = 1s;

// A response of a given age explains a silence of this multiple of that age.
constexpr int kSilenceFactor = 4;
// An older measurement says nothing about the store's present state.
constexpr Duration kMeasurementLifetime = 15s;
// A delay that outlasts this time at the minimum window is not one that a window can remove.
constexpr Duration kTargetRelaxationTime = 30s;
// A slow store with a variable latency also has single fast reads.
constexpr uint64_t kMinFastReadCount = 4;

// Each class holds sizes up to four times those of the previous one.
int GetSizeClass(size_t byte_count) {
  return std::bit_width(2 * (byte_count - 1) / kSmallestClassSize) / 2;
}

size_t GetReserveCount(int size_class) {
  return std::max(kMinReserveCount, (kReserveSize / kSmallestClassSize) >> (2 * size_class));
}

}  // namespace

CongestionWindow::Flow::Flow(Clock& clock, FlowKey key, double window)
    : key(key), window(window), slots(clock, 1) {}

// A backlog is either in this flow, or in the readers' own windows, from where reads arrive late.
double CongestionWindow::Flow::GetReserveFraction() const {
  if (!key.is_demanded) return 0;
  const size_t burst_count = std::max(kMaxBacklogCount, GetReserveCount(key.size_class));
  const size_t backlog_count =
      std::max(late_read_count, read_count - std::min(read_count, burst_count));
  return std::max(0.0, 1 - (static_cast<double>(backlog_count) / kMaxBacklogCount));
}

double CongestionWindow::Flow::GetLimit() const {
  return std::max(window,
                  GetReserveFraction() * static_cast<double>(GetReserveCount(key.size_class)));
}

Duration CongestionWindow::Flow::GetPacingDelay() const {
  const double idle_ratio = std::max(0.0, (kMinSlotCount / GetLimit()) - 1);
  return std::min(kMaxPacingDelay, FromSeconds(idle_ratio * ToSeconds(head_latency)));
}

void CongestionWindow::Flow::ApplyLimit() {
  const double limit = GetLimit();
  const bool is_link_slow =
      body_duration > std::max(DelayTarget::kMinRelaxedTarget, 4 * head_latency);
  slots.SetCapacity(
      static_cast<size_t>(std::max(limit, is_link_slow ? kMinSlowLinkSlotCount : kMinSlotCount)));
  if (limit >= kMinSlotCount) pacing_ended.NotifyAll();
}

void CongestionWindow::SetWindow(Flow& flow, double window) {
  const TimePoint now = clock_.Now();
  flow.window = latest_window_ = std::max(window, kMinWindow);
  latest_window_expiry_time_ = now + kMeasurementLifetime;
  flow.min_window_start_time =
      window > kMinWindow ? kNoDeadline : std::min(flow.min_window_start_time, now);
  flow.ApplyLimit();
}

CongestionWindow::Read::Read(CongestionWindow& owner, SchedulingParameters scheduling,
                             Demand* demanded, size_t byte_count, Duration lateness)
    : owner_(owner),
      scheduling_(scheduling),
      demanded_(demanded),
      byte_count_(byte_count),
      is_late_(lateness > kMaxLateness) {
  JoinFlow();
}

CongestionWindow::Read::~Read() { LeaveFlow(); }

bool CongestionWindow::Read::IsDemanded() const {
  return scheduling_.priority == Priority::kDemand || (demanded_ != nullptr && demanded_->is_set());
}

void CongestionWindow::Read::JoinFlow() {
  const TimePoint now = owner_.clock_.Now();
  if (demanded_ != nullptr && demanded_->is_set()) scheduling_.RaiseToDemand(demanded_->deadline());
  scheduling_.needed_at =
      scheduling_.GetDeadline(now);  // A later AcquireSlot() keeps the position.
  const FlowKey key{scheduling_.job_id, GetSizeClass(byte_count_), IsDemanded()};
  const double window =
      now < owner_.latest_window_expiry_time_ ? owner_.latest_window_ : kInitialWindow;
  flow_ = &owner_.flows_.try_emplace(key, owner_.clock_, key, window).first->second;
  ++flow_->read_count;
  if (is_late_) ++flow_->late_read_count;
  flow_->ApplyLimit();
}

void CongestionWindow::Read::LeaveFlow() {
  ReleaseSlot();
  --flow_->read_count;
  if (is_late_) --flow_->late_read_count;
  flow_->ApplyLimit();
  if (flow_->read_count == 0) owner_.flows_.erase(FlowKey(flow_->key));
}

void CongestionWindow::Read::ReleaseSlot() {
  if (std::exchange(send_position_, 0) > 0) --flow_->sent_read_count;
  slot_.reset();
}

Task<> CongestionWindow::Read::AcquireSlot() {
  ReleaseSlot();
  if (!IsDemanded() && demanded_ != nullptr) {
    if (co_await WhenAny(WaitForSlot(), WaitForDemand())) co_return;
  }
  if (IsPromoted()) {
    LeaveFlow();
    JoinFlow();
  }
  co_await WaitForSlot();
}

Task<bool> CongestionWindow::Read::WaitForSlot() {
  slot_ = co_await flow_->slots.Acquire(scheduling_);
  if (const Duration delay = flow_->GetPacingDelay(); delay > 0s) {
    co_await WaitUntil(owner_.clock_, owner_.clock_.Now() + delay, flow_->pacing_ended);
  }
  co_return true;
}

Task<bool> CongestionWindow::Read::WaitForDemand() {
  co_await demanded_->event().Wait();
  co_return false;
}

void CongestionWindow::Read::RecordSend() {
  send_time_ = owner_.clock_.Now();
  send_window_ = flow_->window;
  if (send_position_ == 0) send_position_ = ++flow_->sent_read_count;
}

void CongestionWindow::Read::RecordHead() { flow_->head_latency = head_latency_ = GetAge(); }

// Only a response shows that the store is slow, and not unreachable.
void CongestionWindow::Read::RecordReceive() {
  if (GetAge() <= owner_.target_.GetTarget(byte_count_)) return;
  const Duration silence = std::min(kSilenceFactor * GetAge(), kMeasurementLifetime);
  owner_.congestion_end_time_ =
      std::max(owner_.congestion_end_time_, owner_.clock_.Now() + silence);
}

void CongestionWindow::Read::RecordAge() {
  if (!HasStandingDelay()) return;
  owner_.slow_start_time_ = owner_.clock_.Now() + kMeasurementLifetime;
  owner_.SetWindow(*flow_, std::min(flow_->window, send_window_ * GetTargetToAgeRatio()));
}

void CongestionWindow::Read::RecordCompletion(size_t byte_count) {
  const TimePoint now = owner_.clock_.Now();
  DelayTarget& target = owner_.target_;
  target.RecordRead(byte_count, GetAge());
  flow_->body_duration = GetAge() - head_latency_;
  UpdateLatencyEstimate();
  if (GetAge() > GetTarget()) {
    RecordAge();
    if (now - kTargetRelaxationTime > flow_->min_window_start_time) target.RelaxTarget();
    return;
  }
  flow_->target_met_time = now;
  if (target.IsQueueEmpty(byte_count, GetAge())) {
    owner_.congestion_end_time_ = TimePoint::min();
  }
  // A window that holds back no read has not been tested, so it does not grow.
  if (flow_->window >= std::max(kInitialWindow, static_cast<double>(flow_->read_count))) return;
  double window = flow_->window + kMaxIncreasePerRead;
  if (now < owner_.slow_start_time_) {
    if (flow_->window < kInitialWindow && GetTarget() < DelayTarget::kMinRelaxedTarget) {
      window = flow_->window + (kAdditiveIncrease / flow_->window);
    }
    // The read may have waited only for those that were sent before it.
    const double tested_window = std::min(send_window_, static_cast<double>(send_position_ + 1));
    window = std::clamp(tested_window * GetTargetToAgeRatio(), flow_->window, window);
  }
  owner_.SetWindow(*flow_, window);
}

void CongestionWindow::Read::UpdateLatencyEstimate() {
  owner_.fast_read_count_ = GetAge() < DelayTarget::kMinTarget ? owner_.fast_read_count_ + 1 : 0;
  if (owner_.fast_read_count_ >= kMinFastReadCount) {
    owner_.latency_estimators_.clear();
    return;
  }
  const LatencyEstimator::Sample sample{.duration = GetAge(),
                                        .concurrency = send_position_,
                                        .is_throttled = send_window_ < kMinSlotCount,
                                        .has_large_window = send_window_ >= kInitialWindow,
                                        .is_within_target = GetAge() <= GetTarget()};
  if (owner_.latency_estimators_[flow_->key.size_class].RecordRead(sample, owner_.clock_.Now())) {
    owner_.slow_start_time_ = TimePoint::min();
    owner_.SetWindow(*flow_, kInitialWindow);
  }
}

Duration CongestionWindow::Read::GetTarget() const {
  const auto estimator = owner_.latency_estimators_.find(flow_->key.size_class);
  const double scale = std::pow(kReferenceWindow / send_window_, kTargetExponent);
  const Duration target = std::max(owner_.target_.GetTarget(byte_count_),
                                   FromSeconds(scale * ToSeconds(DelayTarget::kMinTarget)));
  if (estimator == owner_.latency_estimators_.end()) return target;
  return std::max(target, estimator->second.target());
}

double CongestionWindow::Read::GetTargetToAgeRatio() const {
  return ToSeconds(GetTarget()) / ToSeconds(std::max<Duration>(GetAge(), 1us));
}

// Every store has a tail of slow responses, but only a standing queue delays all of them.
bool CongestionWindow::Read::HasStandingDelay() const {
  return flow_->target_met_time <= send_time_ && GetAge() > GetTarget();
}

}  // namespace tidepool
