#include "read/flow/reservation_table.h"

#include <algorithm>
#include <ranges>

namespace tidepool {
namespace {

// How long unread blocks are reserved after they were due. The cache may keep them longer.
constexpr Duration kGracePeriod = 3s;

}  // namespace

std::shared_ptr<BufferReservation> ReservationTable::AddReservation(const ChunkKey& key,
                                                                    BlockMask blocks,
                                                                    TimePoint needed_at) {
  const TimePoint now = clock_.Now();
  auto reservation = std::make_shared<BufferReservation>(blocks);
  reservations_.emplace(key, reservation.get());
  // A job that stalls meanwhile is late in proportion, and must not lose what it has prefetched.
  const Duration lead_time = std::clamp(needed_at, now, now + kMaxLeadTime) - now;
  const TimePoint expiry_time = now + (2 * lead_time) + kGracePeriod;
  tasks_.Spawn([this, key, reservation, expiry_time]() -> Task<> {
    co_await WaitUntil(clock_, expiry_time, reservation->released);
    reservation->released.Set();
    const auto [begin, end] = reservations_.equal_range(key);
    reservations_.erase(std::find(begin, end, std::pair(key, reservation.get())));
  });
  return reservation;
}

void ReservationTable::RecordRead(const ChunkKey& key, BlockMask blocks) {
  const auto [begin, end] = reservations_.equal_range(key);
  for (BufferReservation* reservation : std::ranges::subrange(begin, end) | std::views::values) {
    reservation->unread_blocks &= ~blocks;
    if (reservation->unread_blocks == 0) reservation->released.Set();
  }
}

}  // namespace tidepool
