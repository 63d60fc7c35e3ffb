#pragma once

#include <cstdint>

namespace tidepool {

// Identifies an RPC. Each service defines its own constants, such as
// `inline constexpr Method kFetchMethod{kReadMethodBase + 0}`, and never renumbers them.
enum class Method : uint16_t {};

inline constexpr uint16_t kReadMethodBase = 100;
inline constexpr uint16_t kControlMethodBase = 200;
inline constexpr uint16_t kSourceMethodBase = 300;

}  // namespace tidepool
