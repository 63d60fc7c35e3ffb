#include "source_server/shared_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "source/control_scheduling.h"

namespace tidepool {
namespace {

// Lets a thread that is scheduled late catch up, so that the configured rate is reached.
constexpr Duration kBurst = 20ms;
// The 0.99 quantile of the standard normal distribution.
constexpr double kNormalP99 = 2.3263;
// The requests that each control job may have pending, however many others there are.
constexpr size_t kControlSlotCount = 64;

}  // namespace

void SharedLimiter::SetLimits(const SourceLimits& limits) {
  const std::scoped_lock lock(mutex_);
  limits_ = limits;
  buckets_ = {TokenBucket(limits.read_rate, kBurst), TokenBucket(limits.write_rate, kBurst),
              TokenBucket(limits.shared_rate, kBurst), TokenBucket(limits.request_rate, kBurst)};
}

Status SharedLimiter::AdmitRequest(const SchedulingParameters& scheduling, TimePoint now,
                                   Random& random) {
  const std::scoped_lock lock(mutex_);
  counters_.request_count.Add();
  const bool has_capacity = HasCapacityFor(scheduling, now, limits_.max_pending_requests);
  if (!has_capacity || std::bernoulli_distribution(limits_.error_fraction)(random)) {
    counters_.refused_count.Add();
    if (!has_capacity && scheduling.priority == Priority::kPublish)
      counters_.blocked_write_count.Add();
    return MakeError(ErrorCode::kOverloaded, "refused by limits.{} with {} requests pending",
                     has_capacity ? "error_fraction" : "max_pending_requests",
                     counters_.pending_count.value());
  }
  counters_.pending_count.Add(1);
  ++pending_count_by_job_[scheduling.job_id];
  return {};
}

void SharedLimiter::FinishRequest(const SchedulingParameters& scheduling) {
  const std::scoped_lock lock(mutex_);
  counters_.pending_count.Add(-1);
  if (--pending_count_by_job_[scheduling.job_id] == 0)
    pending_count_by_job_.erase(scheduling.job_id);
}

// Above half of the limit, a job may hold only as many requests as there are free slots. Jobs that
// flood the server therefore leave slots for the others, and early reads and writes stop where
// congestion begins.
bool SharedLimiter::HasCapacityFor(const SchedulingParameters& scheduling, TimePoint now,
                                   size_t max_pending_count) const {
  const auto pending_count = static_cast<size_t>(counters_.pending_count.value());
  const auto job = pending_count_by_job_.find(scheduling.job_id);
  const size_t job_pending_count = job == pending_count_by_job_.end() ? 0 : job->second;
  if (IsControlJob(scheduling.job_id) && job_pending_count < kControlSlotCount) return true;
  if (scheduling.priority == Priority::kPublish) {
    // A client can delay its responses for as long as it likes, so they keep no write out.
    const int64_t busy_count = counters_.pending_count.value() - counters_.sending_count.value();
    // The writers of one draft could win every free slot, so a job leaves an eighth of its count,
    // and at least one slot, free for other drafts and for the manifests of the metadata nodes.
    const auto reserved_count =
        static_cast<int64_t>(job_pending_count == 0 ? 0 : std::max(job_pending_count / 8, 1UZ));
    return std::cmp_less(4 * (busy_count + reserved_count), max_pending_count);
  }
  if (scheduling.IsEarly(now)) return 4 * pending_count < max_pending_count;
  if (pending_count < max_pending_count / 2) return true;
  return pending_count + job_pending_count < max_pending_count;
}

bool SharedLimiter::IsCongested(const SchedulingParameters& scheduling, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  if (HasCapacityFor(scheduling, now, limits_.max_pending_requests / 2)) return false;
  return scheduling.IsEarly(now) ||
         std::cmp_greater_equal(
             pending_count_by_job_.at(scheduling.job_id) * pending_count_by_job_.size(),
             counters_.pending_count.value());
}

Duration SharedLimiter::SampleLatency(Random& random) const {
  const std::scoped_lock lock(mutex_);
  const double median = ToSeconds(limits_.latency_median);
  const double p99 = ToSeconds(limits_.latency_p99);
  if (median <= 0 || p99 <= median) return limits_.latency_median;
  return FromSeconds(
      std::lognormal_distribution(std::log(median), std::log(p99 / median) / kNormalP99)(random));
}

bool SharedLimiter::IsLimited(RateKind kind) const {
  const std::scoped_lock lock(mutex_);
  return buckets_.at(std::to_underlying(kind)).rate() > 0;
}

TimePoint SharedLimiter::Reserve(RateKind kind, uint64_t amount, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  return buckets_.at(std::to_underlying(kind)).Reserve(static_cast<double>(amount), now);
}

void SharedLimiter::WriteMetrics(MetricsWriter& writer) const {
  writer.AddCounter("tidepool_source_server_read_bytes_total", "Object bytes sent.",
                    counters_.read_bytes.value());
  writer.AddCounter("tidepool_source_server_written_bytes_total", "Object bytes received.",
                    counters_.written_bytes.value());
  writer.AddCounter("tidepool_source_server_requests_total", "Requests received.",
                    counters_.request_count.value());
  writer.AddCounter("tidepool_source_server_refused_requests_total",
                    "Requests refused as overloaded.", counters_.refused_count.value());
  writer.AddGauge("tidepool_source_server_pending_requests", "Requests queued or in progress.",
                  counters_.pending_count.value());
}

}  // namespace tidepool
