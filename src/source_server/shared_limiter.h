#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>

#include "base/metrics.h"
#include "base/random.h"
#include "base/result.h"
#include "base/token_bucket.h"
#include "source/scheduling_parameters.h"
#include "source_server/source_server_config.h"

namespace tidepool {

// The rates of SourceLimits.
enum class RateKind : uint8_t { kRead, kWrite, kShared, kRequest };
inline constexpr size_t kRateKindCount = 4;

struct SourceServerCounters {
  Counter read_bytes;
  Counter written_bytes;
  Counter request_count;       // Includes refused requests, but not those below /_admin.
  Counter read_request_count;  // Admitted reads of objects.
  Counter refused_count;
  Counter blocked_write_count;  // Writes that `max_pending_requests` has refused.
  Gauge pending_count;
  Gauge sending_count;  // Pending reads that wait for their client to receive.
};

// The limits and counters that the threads of one source server share. It does no I/O. Thread-safe.
class SharedLimiter {
 public:
  explicit SharedLimiter(const SourceLimits& limits) { SetLimits(limits); }

  void SetLimits(const SourceLimits& limits);

  // Fails with kOverloaded. A successful call must be paired with FinishRequest().
  Status AdmitRequest(const SchedulingParameters& scheduling, TimePoint now, Random& random);
  void FinishRequest(const SchedulingParameters& scheduling);

  // Returns whether an admitted request would be refused under half the limit, and is early or of a
  // job that has at least its share of the pending requests. Clients that then slow down avoid
  // refusals, which cost the server almost as much CPU time as small reads.
  [[nodiscard]] bool IsCongested(const SchedulingParameters& scheduling, TimePoint now) const;

  Duration SampleLatency(Random& random) const;
  [[nodiscard]] bool IsLimited(RateKind kind) const;
  [[nodiscard]] bool LimitsReadBytes() const {
    return IsLimited(RateKind::kRead) || IsLimited(RateKind::kShared);
  }
  // See TokenBucket::Reserve.
  TimePoint Reserve(RateKind kind, uint64_t amount, TimePoint now);

  void WriteMetrics(MetricsWriter& writer) const;
  SourceServerCounters& counters() { return counters_; }

 private:
  [[nodiscard]] bool HasCapacityFor(const SchedulingParameters& scheduling, TimePoint now,
                                    size_t max_pending_count) const;

  SourceServerCounters counters_;
  mutable std::mutex mutex_;  // Guards the members below.
  SourceLimits limits_;
  std::array<TokenBucket, kRateKindCount> buckets_;
  std::map<uint64_t, size_t> pending_count_by_job_;
};

}  // namespace tidepool
