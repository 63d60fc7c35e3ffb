// Parses and formats sizes, rates and durations as people type and read them. Parsing ignores
// letter case and the space between number and unit, and accepts fractions ("1.5 GiB").
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "tidepool/error.h"

namespace tidepool {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;

// Returns bytes. "64MB" is decimal, "64 MiB" and "64Mi" are binary, and "64M" is rejected as
// ambiguous. A number without a unit counts bytes.
Result<uint64_t> ParseSize(std::string_view text);
// Like ParseSize, but refuses a fraction of a byte instead of rounding it.
Result<uint64_t> ParseExactSize(std::string_view text);

// Returns bytes per second from "500 MiB/s", "400 Gbit/s", "10 Gb/s", "10Gbps" or a size.
Result<double> ParseRate(std::string_view text);

// Accepts "250ms", "2 s", "1.5 hours" and sums such as "1h30m". Only zero needs no unit.
Result<std::chrono::nanoseconds> ParseDuration(std::string_view text);

// Each returns three significant digits, such as "1.50 GiB", "120 MiB/s" and "2.01 s".
std::string FormatSize(uint64_t byte_count);
std::string FormatRate(double bytes_per_second);
std::string FormatDuration(std::chrono::nanoseconds duration);

}  // namespace tidepool
