#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <utility>

namespace tidepool {

// Where delivered bytes were held. Values are part of the wire protocol.
enum class Tier : uint8_t { kMemory, kFlash, kPeer, kRegional, kSource };

inline constexpr std::array kTiers = {Tier::kMemory, Tier::kFlash, Tier::kPeer, Tier::kRegional,
                                      Tier::kSource};

constexpr std::string_view GetTierName(Tier tier) {
  constexpr std::array<std::string_view, kTiers.size()> kNames = {"memory", "flash", "peer",
                                                                  "regional", "source"};
  return kNames[std::to_underlying(tier)];
}

}  // namespace tidepool
