#include "base/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <utility>

namespace tidepool {
namespace {

std::atomic<spdlog::level::level_enum> default_level = spdlog::level::warn;

spdlog::level::level_enum GetLevel() {
  static const char* const name = std::getenv("TIDEPOOL_LOG");
  return name != nullptr ? spdlog::level::from_str(name) : default_level.load();
}

std::string QuoteValue(std::string_view value) {
  const bool is_plain = !value.empty() && std::ranges::all_of(value, [](char character) {
    return character > ' ' && character <= '~' && !std::string_view("\"=\\").contains(character);
  });
  return is_plain ? std::string(value) : std::format("{:?}", value);
}

void WriteLog(spdlog::level::level_enum level, std::string_view message, LogFields fields) {
  if (level < GetLevel()) return;
  // A logger per call shares no lock that fork() could leave held in a child, and no state that
  // exit() could destroy under a running thread. Each line is one atomic stdio write.
  spdlog::logger logger("tidepool", std::make_shared<spdlog::sinks::stderr_sink_st>());
  logger.set_pattern("time=%Y-%m-%dT%H:%M:%S.%eZ level=%l %v", spdlog::pattern_time_type::utc);
  logger.set_level(level);
  logger.log(level, spdlog::string_view_t(FormatLogRecord(message, fields)));
}

}  // namespace

void SetDefaultLogLevel(LogLevel level) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err, spdlog::level::off};
  default_level = kLevels.at(std::to_underlying(level));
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
