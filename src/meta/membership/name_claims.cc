#include "meta/membership/name_claims.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <tuple>
#include <utility>

namespace tidepool {
namespace {

// One heartbeat of a process that has exited may arrive late. It sends no second one.
constexpr int kMinOverlapCount = 2;

}  // namespace

bool NameClaims::RecordHeartbeat(Process process, Duration time, Duration expiry_time) {
  std::erase_if(claims_, [&](const Claim& claim) { return claim.heartbeat_time < expiry_time; });
  auto claim = std::ranges::find_if(claims_, [&](const Claim& other) {
    return other.process.start_time_ms == process.start_time_ms &&
           other.process.address == process.address;
  });
  if (claim == claims_.end()) claim = claims_.emplace(claim);
  const bool is_newest = claim + 1 == claims_.end();
  *claim = {std::move(process), time,
            is_newest ? 0 : std::min(claim->overlap_count + 1, kMinOverlapCount)};
  return &*claim == &GetOwner();
}

std::string NameClaims::DescribeConflict() const {
  if (claims_.size() < 2) return {};
  const Claim& owner = GetOwner();
  auto rivals = claims_ | std::views::filter([&](const Claim& claim) {
                  return &claim != &owner && IsRunning(claim) && !claim.process.is_leaving;
                });
  if (rivals.empty()) return {};
  return std::format("{} nodes have this name: {} is listed, and {} is not; give each its own name",
                     std::ranges::distance(rivals) + 1, owner.process.address,
                     rivals.front().process.address);
}

bool NameClaims::IsRunning(const Claim& claim) const {
  return &claim == &claims_.back() || claim.overlap_count >= kMinOverlapCount;
}

const NameClaims::Claim& NameClaims::GetOwner() const {
  return *std::ranges::min_element(claims_, {}, [&](const Claim& claim) {
    return std::tuple(!IsRunning(claim), claim.process.is_leaving, claim.process.start_time_ms,
                      std::string_view(claim.process.address));
  });
}

}  // namespace tidepool
