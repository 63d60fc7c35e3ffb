#include "base/units.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <cmath>
#include <format>
#include <limits>
#include <optional>
#include <span>

#include "base/result.h"

namespace tidepool {
namespace {

constexpr double kMaxQuantity = 9e18;  // Below the maximum of int64_t.

struct Unit {
  std::string_view name;
  double factor;
};

struct Quantity {
  double number;
  std::string_view suffix;
};

std::string_view TrimWhitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n";
  constexpr std::string_view kNoBreakSpace = "\u00a0";  // Precedes the unit in pasted text.
  if (text.starts_with(kNoBreakSpace)) text.remove_prefix(kNoBreakSpace.size());
  const size_t begin = text.find_first_not_of(kWhitespace);
  if (begin == std::string_view::npos) return {};
  return text.substr(begin, text.find_last_not_of(kWhitespace) - begin + 1);
}

// Splits `text` into a leading non-negative number and the remaining characters.
std::optional<Quantity> SplitQuantity(std::string_view text) {
  text = TrimWhitespace(text);
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || !std::isfinite(number) || std::signbit(number)) return std::nullopt;
  return Quantity{number, TrimWhitespace(text.substr(end - text.data()))};
}

bool ConsumeSuffix(std::string_view& text, std::string_view suffix) {
  if (!boost::iends_with(text, suffix)) return false;
  text = TrimWhitespace(text.substr(0, text.size() - suffix.size()));
  return true;
}

// Returns the factor of a decimal ("", "k", "M", ...) or binary ("Ki", "Mi", ...) prefix.
std::optional<double> GetPrefixFactor(std::string_view prefix) {
  if (prefix.empty()) return 1;
  const double base = ConsumeSuffix(prefix, "i") ? 1024 : 1000;
  const size_t index = std::string_view("kmgtp").find(boost::to_lower_copy(std::string(prefix)));
  if (prefix.size() != 1 || index == std::string_view::npos) return std::nullopt;
  return std::pow(base, index + 1);
}

std::optional<double> GetSizeFactor(std::string_view unit) {
  const bool is_unambiguous = unit.empty() || ConsumeSuffix(unit, "bytes") ||
                              ConsumeSuffix(unit, "b") || boost::iends_with(unit, "i");
  return is_unambiguous ? GetPrefixFactor(unit) : std::nullopt;
}

std::optional<double> GetRateFactor(std::string_view unit) {
  const bool ends_in_bps = unit.ends_with("bps");
  for (const std::string_view suffix : {"/sec", "/s", "ps"}) ConsumeSuffix(unit, suffix);
  // "Gb/s" counts bits, while "GB/s" and the all-lowercase "gb/s" count bytes.
  const bool has_bit_symbol = unit.size() == 2 && unit[0] <= 'Z' && unit[1] == 'b';
  if (ConsumeSuffix(unit, "bit") || ((ends_in_bps || has_bit_symbol) && ConsumeSuffix(unit, "b"))) {
    return GetPrefixFactor(unit).transform([](double factor) { return factor / 8; });
  }
  return GetSizeFactor(unit);
}

std::optional<double> GetDurationFactor(std::string_view name) {
  static constexpr auto kUnits = std::to_array<Unit>({{"ns", 1},
                                                      {"us", 1e3},
                                                      {"µs", 1e3},
                                                      {"ms", 1e6},
                                                      {"s", 1e9},
                                                      {"sec", 1e9},
                                                      {"second", 1e9},
                                                      {"seconds", 1e9},
                                                      {"m", 60e9},
                                                      {"min", 60e9},
                                                      {"minute", 60e9},
                                                      {"minutes", 60e9},
                                                      {"h", 3600e9},
                                                      {"hour", 3600e9},
                                                      {"hours", 3600e9},
                                                      {"d", 86400e9},
                                                      {"day", 86400e9},
                                                      {"days", 86400e9}});
  for (const Unit& unit : kUnits) {
    if (boost::iequals(unit.name, name)) return unit.factor;
  }
  return std::nullopt;
}

// Returns the number in `text` multiplied by the factor of its unit.
std::optional<double> ParseQuantity(std::string_view text,
                                    std::optional<double> (*get_factor)(std::string_view)) {
  const std::optional<Quantity> quantity = SplitQuantity(text);
  if (!quantity) return std::nullopt;
  const std::optional<double> factor = get_factor(quantity->suffix);
  if (!factor || quantity->number * *factor > kMaxQuantity) return std::nullopt;
  return quantity->number * *factor;
}

// Formats `value` in the largest of the ascending `units` that does not exceed it.
std::string FormatQuantity(double value, std::span<const Unit> units) {
  size_t index = 0;
  while (index + 1 < units.size() && std::abs(value) >= units[index + 1].factor) ++index;
  const double number = value / units[index].factor;
  const int precision = index == 0 ? 0 : int{number < 9.995} + int{number < 99.95};
  return std::format("{:.{}f} {}", number, precision, units[index].name);
}

constexpr auto kSizeUnits = std::to_array<Unit>(
    {{"B", 1}, {"KiB", kKiB}, {"MiB", kMiB}, {"GiB", kGiB}, {"TiB", kTiB}, {"PiB", 1024 * kTiB}});

}  // namespace

Result<uint64_t> ParseSize(std::string_view text) {
  if (const auto size = ParseQuantity(text, GetSizeFactor)) return std::llround(*size);
  return MakeError(ErrorCode::kInvalidArgument,
                   "{:?} is not a size: expected a non-negative number and a binary (KiB, MiB, "
                   "GiB, TiB) or decimal (kB, MB, GB, TB) unit, such as \"64 MiB\"",
                   text);
}

Result<uint64_t> ParseExactSize(std::string_view text) {
  const double size = ParseQuantity(text, GetSizeFactor).value_or(0);
  // The product for "1.001 kB" has a rounding error.
  if (std::abs(size - std::round(size)) <= size * std::numeric_limits<double>::epsilon())
    return ParseSize(text);
  return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a whole number of bytes", text);
}

Result<double> ParseRate(std::string_view text) {
  if (const auto rate = ParseQuantity(text, GetRateFactor)) return *rate;
  return MakeError(ErrorCode::kInvalidArgument,
                   "{:?} is not a rate: expected a non-negative number and a unit, such as "
                   "\"500 MiB/s\" or \"10 Gbit/s\"",
                   text);
}

Result<std::chrono::nanoseconds> ParseDuration(std::string_view text) {
  std::string_view remainder = TrimWhitespace(text);
  if (remainder == "0") return std::chrono::nanoseconds(0);
  double total = 0;
  do {
    const size_t unit_begin = remainder.find_first_not_of("0123456789.");
    const size_t term_end =
        std::min(remainder.find_first_of("0123456789", unit_begin), remainder.size());
    const auto term = ParseQuantity(remainder.substr(0, term_end), GetDurationFactor);
    if (!term || total + *term > kMaxQuantity) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{:?} is not a duration: expected a non-negative number and a unit (us, "
                       "ms, s, min, h, d), such as \"250 ms\"",
                       text);
    }
    total += *term;
    remainder.remove_prefix(term_end);
  } while (!remainder.empty());
  return std::chrono::nanoseconds(std::llround(total));
}

std::string FormatSize(uint64_t byte_count) {
  return FormatQuantity(static_cast<double>(byte_count), kSizeUnits);
}

std::string FormatRate(double bytes_per_second) {
  return FormatQuantity(bytes_per_second, kSizeUnits) + "/s";
}

std::string FormatDuration(std::chrono::nanoseconds duration) {
  static constexpr auto kUnits = std::to_array<Unit>({{"ns", 1},
                                                      {"us", 1e3},
                                                      {"ms", 1e6},
                                                      {"s", 1e9},
                                                      {"min", 60e9},
                                                      {"h", 3600e9},
                                                      {"d", 86400e9}});
  return FormatQuantity(static_cast<double>(duration.count()), kUnits);
}

}  // namespace tidepool
