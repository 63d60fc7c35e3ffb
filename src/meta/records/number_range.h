// The restore of an older source loses versions, and may leave no trace of their numbers. Each
// recovery therefore starts a range of version numbers and retention sequences that is far above
// every known number, at a random offset.
#pragma once

#include <cstdint>

#include "base/random.h"
#include "meta/records/records.h"

namespace tidepool {

// A number is reused only after a loss of this many versions of one dataset.
inline constexpr uint64_t kMinNumberGap = 100'000'000;
// If a recovery is lost too, with K versions, the next range overlaps with probability K / this.
inline constexpr uint64_t kRandomNumberGap = 1'000'000'000;

// Returns EpochRecord::first_version. It exceeds kMaxSequenceNumber if no range is left, so such a
// cluster is still recovered and read.
uint64_t DrawFirstVersion(uint64_t highest_known_number, Random& random);

// Returns the version number or retention sequence that follows `last_number` in `epoch`, or fails
// with kOutOfRange.
Result<uint64_t> GetNextNumber(const EpochRecord& epoch, uint64_t last_number);

}  // namespace tidepool
