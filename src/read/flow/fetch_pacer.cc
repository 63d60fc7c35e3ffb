#include "read/flow/fetch_pacer.h"

#include <algorithm>
#include <cmath>

#include "format/stripe.h"

namespace tidepool {
namespace {

// A smaller allowance would leave the link idle between two chunks.
constexpr uint64_t kMinAllowance = uint64_t{4} * kChunkSize;
constexpr double kPacingGain = 2;
// The peak rate decays by a factor of e over this many allowances of delivered bytes.
constexpr double kPeakLifetime = 16;
// Applies until the rate is known, and while the source is saturated or unreachable.
constexpr Duration kMaxPermitDuration = 50ms;

}  // namespace

void FetchPacer::SetBufferUsage(uint64_t allowance, uint64_t used_bytes) {
  allowance_ = std::max(allowance, kMinAllowance);
  // Other jobs and peers can use the whole allowance, which must not split this job's stripes.
  starts_.SetCapacity(std::max(allowance_ - std::min(used_bytes, allowance_ / 2),
                               std::min<uint64_t>(allowance, kMaxStripeSize)));
}

Duration FetchPacer::GetPermitDuration() const {
  if (peak_rate_ == 0) return kMaxPermitDuration;
  return std::min(kMaxPermitDuration,
                  FromSeconds(static_cast<double>(allowance_) / (kPacingGain * peak_rate_)));
}

void FetchPacer::RecordCompletion(Ticket ticket, uint64_t byte_count) {
  delivered_bytes_ += byte_count;
  const Duration latency = clock_.Now() - ticket.start_time;
  if (latency <= 0s) return;
  const double decay = std::exp(-static_cast<double>(byte_count) / kPeakLifetime /
                                static_cast<double>(std::max(allowance_, kMinAllowance)));
  peak_rate_ =
      std::max(peak_rate_ * decay,
               static_cast<double>(delivered_bytes_ - ticket.delivered_bytes) / ToSeconds(latency));
}

}  // namespace tidepool
