#include "cli/output.h"

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <ranges>

#include "base/result.h"

namespace tidepool {
namespace {

// Returns the first error of standard output, whose errno stdio does not keep.
Status GetOutputStatus() {
  if (std::ferror(stdout) == 0) return {};
  static const int error_number = errno;
  if (error_number == EPIPE || error_number == EINTR) {
    return MakeError(ErrorCode::kCancelled, "interrupted");
  }
  return MakeSystemError(error_number, "cannot write to standard output");
}

}  // namespace

Status WriteOutput(std::string_view bytes) {
  if (!bytes.empty()) std::fwrite(bytes.data(), 1, bytes.size(), stdout);
  return GetOutputStatus();
}

Status FlushOutput() {
  std::fflush(stdout);
  return GetOutputStatus();
}

void PrintTable(const Table& table) {
  std::vector<size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (auto [width, cell] : std::views::zip(widths, row)) {
      width = std::max(width, EscapeText(cell).size());
    }
  }
  for (const auto& row : table) {
    std::string line;
    for (auto [width, cell] : std::views::zip(widths, row)) {
      line += std::format("{:{}}", cell.empty() ? "-" : EscapeText(cell), width + 2);
    }
    PrintLine("{}", line.erase(line.find_last_not_of(' ') + 1));
  }
}

std::string EscapeText(std::string_view text) {
  const auto is_printable_ascii = [](char character) {
    return character >= ' ' && character <= '~';
  };
  if (std::ranges::all_of(text, is_printable_ascii)) return std::string(text);
  std::string literal = std::format("{:?}", text);
  const size_t quoting_size = 2 + std::ranges::count(text, '"') + std::ranges::count(text, '\\');
  return literal.size() == text.size() + quoting_size ? std::string(text) : literal;
}

std::string EscapeLines(std::string_view text) {
  return text | std::views::split('\n') |
         std::views::transform([](auto line) { return EscapeText(std::string_view(line)); }) |
         std::views::join_with('\n') | std::ranges::to<std::string>();
}

std::string FormatVersion(const VersionInfo& version) {
  return std::format("{}@{}", version.dataset, version.number);
}

std::string FormatCount(uint64_t count, std::string_view noun) {
  return std::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string FormatTimestamp(Timestamp timestamp) {
  return std::format("{:%FT%TZ}", std::chrono::floor<std::chrono::seconds>(timestamp));
}

}  // namespace tidepool
