// Writes results to standard output.
#pragma once

#include <cstdint>
#include <format>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "tidepool/catalog.h"
#include "tidepool/error.h"

namespace tidepool {

// Both fail with kCancelled if the reading end of a pipe was closed.
Status WriteOutput(std::string_view bytes);
Status FlushOutput();

// A write error is reported by the next WriteOutput() or FlushOutput().
template <typename... Args>
void PrintLine(std::format_string<Args...> format, Args&&... args) {
  (void)WriteOutput(std::format(format, std::forward<Args>(args)...) + '\n');
}

// Prints rows in aligned, escaped columns. The first row is the heading.
using Table = std::vector<std::vector<std::string>>;
void PrintTable(const Table& table);

// Returns `text`, as a quoted string literal if it has control characters or invalid UTF-8, so that
// it can neither forge a line nor send commands to the terminal.
std::string EscapeText(std::string_view text);
// Applies EscapeText to each line.
std::string EscapeLines(std::string_view text);

// Returns "DATASET@NUMBER".
std::string FormatVersion(const VersionInfo& version);
// Returns "1 object" or "2 objects".
std::string FormatCount(uint64_t count, std::string_view noun);
// Returns RFC 3339 in UTC.
std::string FormatTimestamp(Timestamp timestamp);

}  // namespace tidepool
