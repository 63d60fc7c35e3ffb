#include "base/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/algorithm/string/case_conv.hpp>
#include <cstdlib>
#include <utility>

namespace tidepool {
namespace {

// Indexed by LogLevel.
constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                spdlog::level::err, spdlog::level::off};

std::atomic<LogLevel> default_level = LogLevel::kWarning;

LogLevel GetLevel() {
  static const char* const name = std::getenv("TIDEPOOL_LOG");
  static const std::optional<LogLevel> kLevel = ParseLogLevel(name == nullptr ? "" : name);
  return kLevel.value_or(default_level.load());
}

std::string QuoteValue(std::string_view text) {
  constexpr size_t kMaxValueSize = 8192;
  std::string value(text.substr(0, kMaxValueSize));
  if (text.size() > kMaxValueSize) value += std::format("... ({} bytes)", text.size());
  const bool is_plain = !value.empty() && std::ranges::all_of(value, [](char character) {
    return character > ' ' && character <= '~' && !std::string_view("\"=\\").contains(character);
  });
  return is_plain ? value : std::format("{:?}", value);
}

void WriteLog(spdlog::level::level_enum level, std::string_view message, LogFields fields) {
  if (level < kLevels.at(std::to_underlying(GetLevel()))) return;
  // A logger per call shares no lock that fork() could leave held in a child, and no state that
  // exit() could destroy under a running thread. Each line is one atomic stdio write.
  spdlog::logger logger("tidepool", std::make_shared<spdlog::sinks::stderr_sink_st>());
  logger.set_pattern("time=%Y-%m-%dT%H:%M:%S.%eZ level=%l %v", spdlog::pattern_time_type::utc);
  logger.set_level(level);
  logger.log(level, spdlog::string_view_t(FormatLogRecord(message, fields)));
}

}  // namespace

void SetDefaultLogLevel(LogLevel level) { default_level = level; }

std::optional<LogLevel> ParseLogLevel(std::string_view name) {
  const std::string lowercase = boost::to_lower_copy(std::string(name));
  const auto level = spdlog::level::from_str(lowercase);
  // spdlog maps every unknown name to "off".
  if (level == spdlog::level::off && lowercase != "off") return std::nullopt;
  return static_cast<LogLevel>(std::ranges::lower_bound(kLevels, level) - kLevels.begin());
}

std::string FormatLogRecord(std::string_view message, LogFields fields) {
  std::string record = "message=" + QuoteValue(message);
  for (const LogField& field : fields) {
    record += std::format(" {}={}", field.name(), QuoteValue(field.FormatValue()));
  }
  return record;
}

void LogDebug(std::string_view message, LogFields fields) {
  WriteLog(spdlog::level::debug, message, fields);
}

void LogInfo(std::string_view message, LogFields fields) {
  WriteLog(spdlog::level::info, message, fields);
}

void LogWarning(std::string_view message, LogFields fields) {
  WriteLog(spdlog::level::warn, message, fields);
}

void LogError(std::string_view message, LogFields fields) {
  WriteLog(spdlog::level::err, message, fields);
}

}  // namespace tidepool
