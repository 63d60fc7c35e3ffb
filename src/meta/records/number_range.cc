#include "meta/records/number_range.h"

#include <algorithm>

namespace tidepool {

uint64_t DrawFirstVersion(uint64_t highest_known_number, Random& random) {
  const uint64_t gap = kMinNumberGap + (random() % kRandomNumberGap);
  return std::min(std::min(highest_known_number, kMaxSequenceNumber) + gap, kMaxSequenceNumber + 1);
}

Result<uint64_t> GetNextNumber(const EpochRecord& epoch, uint64_t last_number) {
  const uint64_t number = std::max(last_number + 1, epoch.first_version);
  if (number <= kMaxSequenceNumber) return number;
  return MakeError(ErrorCode::kOutOfRange,
                   "recoveries have used up the version numbers, which end at {}: the existing "
                   "versions stay readable, so copy them to a new cluster",
                   kMaxSequenceNumber);
}

}  // namespace tidepool
