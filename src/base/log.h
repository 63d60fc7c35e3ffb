// Structured logging to standard error, one logfmt line per event. Thread-safe.
//
//   LogWarning("peer lost progress", {{"peer", name}, {"silence_ms", 120}});
//   time=2026-01-08T01:02:03.456Z level=warning message="peer lost progress" peer=host-3 ...
//
// Messages are constant strings and variable text goes in fields, which are quoted and escaped.
// The level is warning unless SetDefaultLogLevel() or the environment variable TIDEPOOL_LOG
// (debug, info, warning, error or off) changes it.
#pragma once

#include <cstdint>
#include <format>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

namespace tidepool {

enum class LogLevel : uint8_t { kDebug, kInfo, kWarning, kError, kOff };

// A name and a reference to a std::format-able value, which is formatted only if the line is
// written. Valid until the end of the logging call.
class LogField {
 public:
  template <typename T>
  LogField(std::string_view name, const T& value)
      : name_(name), value_(&value), format_([](const void* pointer) {
          return std::format("{}", *static_cast<const T*>(pointer));
        }) {}

  [[nodiscard]] std::string_view name() const { return name_; }
  [[nodiscard]] std::string FormatValue() const { return format_(value_); }

 private:
  std::string_view name_;
  const void* value_;
  std::string (*format_)(const void*);
};

using LogFields = std::initializer_list<LogField>;

// Sets the level that applies unless TIDEPOOL_LOG names one.
void SetDefaultLogLevel(LogLevel level);

// Ignores letter case. Returns nullopt for an unknown `name`.
std::optional<LogLevel> ParseLogLevel(std::string_view name);

// Returns the part of a log line that follows the time and level.
std::string FormatLogRecord(std::string_view message, LogFields fields);

void LogDebug(std::string_view message, LogFields fields = {});
void LogInfo(std::string_view message, LogFields fields = {});
void LogWarning(std::string_view message, LogFields fields = {});
void LogError(std::string_view message, LogFields fields = {});

}  // namespace tidepool
