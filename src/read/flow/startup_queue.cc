#include "read/flow/startup_queue.h"

#include <algorithm>
#include <limits>

namespace tidepool {
namespace {

// Enough to keep a client and its node busy with hits.
constexpr size_t kMinCapacity = 128;
// At least this many reads start in each interval, however long the earlier ones take.
constexpr size_t kMinGrantCount = 128;
constexpr Duration kAdjustmentInterval = 50ms;

}  // namespace

StartupQueue::StartupQueue(Clock& clock) : clock_(clock), permits_(kMinCapacity) {}

Task<Permit> StartupQueue::AcquirePermit(TimePoint end_time) {
  if (clock_.Now() >= end_time) co_return Permit();
  end_time_ = std::max(end_time_, end_time);
  if (adjustment_.empty()) adjustment_.Spawn(AdjustCapacity());
  Permit permit = co_await permits_.Acquire();
  if (permits_.used_count() <= kMinCapacity) ++grant_count_;
  co_return permit;
}

Task<> StartupQueue::AdjustCapacity() {
  while (clock_.Now() < end_time_) {
    grant_count_ = 0;
    co_await clock_.Sleep(kAdjustmentInterval);
    const size_t missing_count = kMinGrantCount - std::min(grant_count_, kMinGrantCount);
    permits_.SetCapacity(permits_.used_count() + missing_count);
    permits_.SetCapacity(kMinCapacity);
  }
  permits_.SetCapacity(std::numeric_limits<size_t>::max() / 2);
  permits_.SetCapacity(kMinCapacity);
}

}  // namespace tidepool
