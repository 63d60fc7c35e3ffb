#include "read/serve/status_reporter.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"

namespace tidepool {
namespace {

// Older progress is of no use to a requester.
constexpr Duration kMaxProgressAge = 1s;

}  // namespace

StatusReporter::Registration::Registration(StatusReporter& reporter, ServerCall& call,
                                           const Subscription& subscription)
    : reporter_(reporter), call_(call), subscription_(subscription) {
  reporter.registrations_.push_back(*this);
  if (reporter.timer_.empty()) reporter.timer_.Spawn(reporter.SendPeriodically());
}

// Each hop's timer ages the reported progress. Once it is two intervals old, newer progress is
// forwarded at once, which bounds its age in a tree of any depth.
void StatusReporter::Registration::ReportWaiting() {
  is_sending_ = false;
  if (!reported_progress_time_ ||
      (HasStaleReport() && *reported_progress_time_ + kStatusInterval / 2 < GetProgressTime())) {
    SendStatus();
  }
}

void StatusReporter::Registration::RecordSend(bool is_queue_progress) {
  is_sending_ = true;
  reported_progress_time_.reset();
  send_time_ = reporter_.clock_.Now();
  if (unsent_bytes_) slot_.reset();
  if (!is_queue_progress) return;
  reporter_.latest_progress_time_ = send_time_;
  const auto job = reporter_.progress_time_by_job_.find(job_id());
  if (job != reporter_.progress_time_by_job_.end()) job->second = send_time_;
}

bool StatusReporter::Registration::HasStaleReport() const {
  return reported_progress_time_ &&
         *reported_progress_time_ + 2 * kStatusInterval < reporter_.clock_.Now();
}

TimePoint StatusReporter::Registration::GetProgressTime() const {
  return subscription_.has_fetches() ? subscription_.GetProgressTime()
                                     : reporter_.GetQueueProgressTime(job_id());
}

void StatusReporter::Registration::SendStatus() {
  wire::FetchReplyT reply;
  reply.kind = is_sending_ ? wire::ReplyKind::Sending : wire::ReplyKind::Waiting;
  if (!is_sending_) {
    const TimePoint progress_time = GetProgressTime();
    reported_progress_time_ = progress_time;
    reply.is_degraded = subscription_.IsDegraded();
    if (const TimePoint now = reporter_.clock_.Now(); progress_time + kMaxProgressAge > now) {
      reply.progress_age_ms = static_cast<uint32_t>((now - progress_time) / 1ms);
    }
  }
  call_.NotifyStatus(Serialize(reply));
}

bool StatusReporter::Registration::LimitUnsentBytes() {
  const bool is_blocked = call_.GetBlockedDuration() > reporter_.blocked_timeout_;
  const bool is_late = is_sending_ && reporter_.clock_.Now() - send_time_ > kMaxSendTime;
  if (is_status_only_ || (!is_blocked && !(is_late && slot_))) return true;
  if (!unsent_bytes_) {
    const uint64_t cost = std::max(CountMaskBytes(subscription_.blocks()), kMinRequestCost);
    if (!reporter_.flow_.CanHoldUnsent(cost)) return !is_blocked;
    unsent_bytes_.emplace(reporter_.flow_.unsent_bytes, cost);
  }
  if (is_sending_) slot_.reset();
  return true;
}

TimePoint StatusReporter::GetQueueProgressTime(uint64_t job_id) const {
  const auto job = progress_time_by_job_.find(job_id);
  return job != progress_time_by_job_.end() ? job->second : latest_progress_time_;
}

void StatusReporter::SampleLatestProgress() {
  std::map<uint64_t, TimePoint> progress_time_by_job;
  for (const Registration& registration : registrations_) {
    if (registration.is_sending_ || !registration.subscription_.has_fetches()) continue;
    const uint64_t job_id = registration.job_id();
    const auto job = progress_time_by_job.try_emplace(job_id, GetQueueProgressTime(job_id)).first;
    job->second = std::max(job->second, registration.GetProgressTime());
    latest_progress_time_ = std::max(latest_progress_time_, job->second);
  }
  progress_time_by_job_ = std::move(progress_time_by_job);
}

Task<> StatusReporter::RefreshStaleReports(TimePoint end_time) {
  while (clock_.Now() + kPollInterval < end_time &&
         std::ranges::any_of(registrations_, &Registration::HasStaleReport)) {
    co_await clock_.Sleep(kPollInterval);
    SampleLatestProgress();
    for (Registration& registration : registrations_) {
      if (registration.HasStaleReport()) registration.ReportWaiting();
    }
  }
}

Task<> StatusReporter::SendPeriodically() {
  while (!registrations_.empty()) {
    const TimePoint status_time = clock_.Now() + kStatusInterval;
    co_await RefreshStaleReports(status_time);
    co_await clock_.SleepUntil(status_time);
    SampleLatestProgress();
    for (auto next = registrations_.begin(); next != registrations_.end();) {
      Registration& registration = *next++;  // Abort() destroys it.
      if (registration.LimitUnsentBytes()) {
        registration.SendStatus();
      } else {
        registration.call_.Abort(Serialize(MakeReply(wire::ReplyKind::Declined)));
      }
    }
  }
}

}  // namespace tidepool
