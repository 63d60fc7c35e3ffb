#include "http/syntax.h"

#include <algorithm>
#include <charconv>
#include <format>
#include <locale>
#include <ranges>
#include <sstream>
#include <utility>

namespace tidepool {
namespace {

std::optional<uint64_t> ParseUnsigned(std::string_view text, int base) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

std::string EncodePercent(std::string_view text, std::string_view literal_punctuation) {
  std::string encoded;
  for (const char character : text) {
    if (std::isalnum(character, std::locale::classic()) ||
        literal_punctuation.contains(character)) {
      encoded += character;
    } else {
      encoded += std::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
  return encoded;
}

// A position too large for 64 bits is valid, and lies beyond the end of every object.
std::optional<uint64_t> ParseRangePosition(std::string_view text) {
  if (text.empty() || text.find_first_not_of("0123456789") != std::string_view::npos) {
    return std::nullopt;
  }
  return ParseDecimal(text).value_or(UINT64_MAX);
}

}  // namespace

std::string ToLowercase(std::string_view text) {
  std::string lowercase(text);
  for (char& character : lowercase) {
    if (character >= 'A' && character <= 'Z') character += 'a' - 'A';
  }
  return lowercase;
}

std::vector<std::string_view> SplitList(std::string_view text, char separator) {
  std::vector<std::string_view> elements;
  for (const auto range : std::views::split(text, separator)) {
    std::string_view element(range);
    while (element.starts_with(' ')) element.remove_prefix(1);
    while (element.ends_with(' ')) element.remove_suffix(1);
    elements.push_back(element);
  }
  return elements;
}

std::optional<uint64_t> ParseDecimal(std::string_view text) { return ParseUnsigned(text, 10); }

std::string EncodeUrlPath(std::string_view text) { return EncodePercent(text, "-._~/"); }

std::string EncodeUrlComponent(std::string_view text) { return EncodePercent(text, "-._~"); }

Result<std::string> DecodeUrlPath(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += text[index];
      continue;
    }
    const std::string_view digits = text.substr(index + 1, 2);
    const auto value = ParseUnsigned(digits, 16);
    if (digits.size() != 2 || !value) {
      return MakeError(ErrorCode::kInvalidArgument, "invalid percent escape at index {}", index);
    }
    decoded += static_cast<char>(*value);
    index += 2;
  }
  return decoded;
}

Result<std::string> DecodeUrlComponent(std::string_view text) {
  std::string with_spaces(text);
  std::ranges::replace(with_spaces, '+', ' ');
  return DecodeUrlPath(with_spaces);
}

std::string HttpTarget::GetParameter(std::string_view name) const {
  const auto parameter = query.find(name);
  return parameter == query.end() ? "" : parameter->second;
}

Result<HttpTarget> ParseHttpTarget(std::string_view text) {
  if (!text.starts_with('/')) {
    return MakeError(ErrorCode::kInvalidArgument, "the request target must start with a slash");
  }
  const size_t query_index = text.find('?');
  auto path = DecodeUrlPath(text.substr(0, query_index));
  if (!path) return AddContext(path.error(), "path");
  HttpTarget target{.path = std::move(*path)};
  if (query_index == std::string_view::npos) return target;

  for (const std::string_view parameter : SplitList(text.substr(query_index + 1), '&')) {
    if (parameter.empty()) continue;
    const std::string_view raw_name = parameter.substr(0, parameter.find('='));
    const auto name = DecodeUrlComponent(raw_name);
    const auto value =
        DecodeUrlComponent(parameter.substr(std::min(raw_name.size() + 1, parameter.size())));
    if (!name || !value || !target.query.emplace(*name, *value).second) {
      return MakeError(ErrorCode::kInvalidArgument, "query parameter {:?} is invalid or repeated",
                       raw_name);
    }
  }
  return target;
}

std::string FormatHttpQuery(const HttpTarget& target) {
  std::map<std::string, std::string> encoded;
  for (const auto& [name, value] : target.query) {
    encoded.emplace(EncodeUrlComponent(name), EncodeUrlComponent(value));
  }
  std::string query;
  for (const auto& [name, value] : encoded) {
    query += std::format("{}{}={}", query.empty() ? "" : "&", name, value);
  }
  return query;
}

std::string FormatHttpTarget(const HttpTarget& target) {
  return EncodeUrlPath(target.path) + (target.query.empty() ? "" : "?") + FormatHttpQuery(target);
}

Result<std::optional<HttpRange>> ParseHttpRange(std::string_view field, uint64_t size) {
  constexpr std::string_view kUnit = "bytes=";
  if (ToLowercase(field.substr(0, kUnit.size())) != kUnit) return std::nullopt;
  const auto bounds = SplitList(field.substr(kUnit.size()), '-');
  if (bounds.size() != 2) return std::nullopt;
  const auto first = ParseRangePosition(bounds[0]);
  const auto last = ParseRangePosition(bounds[1]);

  uint64_t begin = first.value_or(0);
  uint64_t end = size;
  if (first && last && *first <= *last) {
    end = *last < size ? *last + 1 : size;
  } else if (bounds[0].empty() && last) {
    begin = size - std::min(size, *last);
  } else if (!first || !bounds[1].empty()) {
    return std::nullopt;
  }
  if (begin >= end) {
    return MakeError(ErrorCode::kOutOfRange, "range {:?} selects none of the object's {} bytes",
                     field, size);
  }
  return HttpRange{begin, end - begin};
}

std::string FormatHttpDate(WallTime time) {
  return std::format("{:%a, %d %b %Y %T} GMT", std::chrono::floor<std::chrono::seconds>(time));
}

std::optional<std::chrono::sys_seconds> ParseHttpDate(std::string_view text) {
  return ParseUtcTime(text, "%a, %d %b %Y %T GMT");
}

std::optional<std::chrono::sys_seconds> ParseUtcTime(std::string_view text, const char* format) {
  if (text.empty()) return std::nullopt;
  std::istringstream stream{std::string(text)};
  stream.imbue(std::locale::classic());
  std::chrono::sys_seconds time;
  if (!(stream >> std::chrono::parse(format, time))) return std::nullopt;
  // The clamp keeps the conversion to WallTime's nanoseconds from overflowing.
  return std::clamp(time, {}, std::chrono::floor<std::chrono::seconds>(WallTime::max()));
}

}  // namespace tidepool
