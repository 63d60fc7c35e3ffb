// Parsers and formatters for the parts of HTTP request targets and field values.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace tidepool {

// Converts ASCII letters only.
std::string ToLowercase(std::string_view text);

// Splits `text` at each `separator`, and removes the spaces around each element.
std::vector<std::string_view> SplitList(std::string_view text, char separator);

// Accepts decimal digits only, and no value that overflows.
std::optional<uint64_t> ParseDecimal(std::string_view text);

// Both percent-encode every byte except the unreserved characters of RFC 3986. A path keeps
// slashes.
std::string EncodeUrlPath(std::string_view text);
std::string EncodeUrlComponent(std::string_view text);

// A plus sign stays in a path, and is a space in a component.
Result<std::string> DecodeUrlPath(std::string_view text);
Result<std::string> DecodeUrlComponent(std::string_view text);

// A request target with its percent-encoding removed.
struct HttpTarget {
  std::string path;
  std::map<std::string, std::string, std::less<>> query;

  // Returns an empty string if the parameter is absent.
  [[nodiscard]] std::string GetParameter(std::string_view name) const;
};

// Rejects invalid escapes and repeated parameters.
Result<HttpTarget> ParseHttpTarget(std::string_view text);
// Sorts the parameters by encoded name, which is also the canonical form of SigV4.
std::string FormatHttpQuery(const HttpTarget& target);
std::string FormatHttpTarget(const HttpTarget& target);

struct HttpRange {
  uint64_t offset = 0;
  uint64_t length = 0;

  bool operator==(const HttpRange&) const = default;
};

// Resolves a Range field against an object of `size` bytes. Returns nullopt if the field must be
// ignored because it is malformed or has several ranges, and kOutOfRange if it selects no byte.
Result<std::optional<HttpRange>> ParseHttpRange(std::string_view field, uint64_t size);

// The format is "Sun, 06 Nov 1994 08:49:37 GMT".
std::string FormatHttpDate(WallTime time);
std::optional<std::chrono::sys_seconds> ParseHttpDate(std::string_view text);

// Parses a prefix of `text` as UTC, with a std::chrono::parse `format`.
std::optional<std::chrono::sys_seconds> ParseUtcTime(std::string_view text, const char* format);

}  // namespace tidepool
