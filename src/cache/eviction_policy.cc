#include "cache/eviction_policy.h"

#include <utility>

#include "cache/lru_policy.h"
#include "cache/rate_ranked_policy.h"
#include "cache/s3_fifo_policy.h"

namespace tidepool {

std::unique_ptr<EvictionPolicy> CreateEvictionPolicy(EvictionPolicyKind kind,
                                                     PolicyOptions options) {
  switch (kind) {
    case EvictionPolicyKind::kRateRanked:
      return std::make_unique<RateRankedPolicy>(std::move(options));
    case EvictionPolicyKind::kLru:
      return std::make_unique<LruPolicy>();
    case EvictionPolicyKind::kS3Fifo:
      return std::make_unique<S3FifoPolicy>(options.capacity);
  }
  std::unreachable();
}

}  // namespace tidepool
