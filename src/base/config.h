#pragma once

#include <chrono>
#include <concepts>
#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "tidepool/error.h"

namespace tidepool {

// A view of one table of a TOML document. Copies and sub-tables share the document. Not
// thread-safe.
//
// Getters never fail. Each returns `default_value` for an absent key; for an invalid value it also
// records an error that names the file, line, key and value. Finish() reports those errors and
// every key that no getter asked for, so a parser is a list of assignments:
//
//   CacheConfig ParseCacheConfig(ConfigTable& table) {
//     CacheConfig config;
//     table.Require("directory");
//     config.directory = table.GetPath("directory");
//     config.capacity = table.GetSize("capacity", config.capacity);
//     config.security = table.ParseTable("security", ParseSecurityConfig);
//     return config;
//   }
class ConfigTable {
 public:
  static Result<ConfigTable> LoadFile(const std::filesystem::path& path);

  // `path` labels errors, and its directory is the base of relative paths.
  static Result<ConfigTable> ParseText(std::string_view text,
                                       const std::filesystem::path& path = "configuration");

  [[nodiscard]] bool Contains(std::string_view key) const;

  bool GetBool(std::string_view key, bool default_value = false);
  double GetDouble(std::string_view key, double default_value = 0, double min = 0,
                   double max = std::numeric_limits<double>::max());
  std::string GetString(std::string_view key, std::string default_value = {});

  template <std::integral T = int64_t>
  T GetInteger(std::string_view key, T default_value = 0, std::type_identity_t<T> min = 0,
               std::type_identity_t<T> max = std::numeric_limits<T>::max()) {
    const auto value =
        FindInteger(key, static_cast<int64_t>(min),
                    std::in_range<int64_t>(max) ? static_cast<int64_t>(max) : INT64_MAX);
    return value ? static_cast<T>(*value) : default_value;
  }

  // These accept the strings of base/units.h. A size or rate may also be a number of bytes.
  uint64_t GetSize(std::string_view key, uint64_t default_value = 0);
  double GetRate(std::string_view key, double default_value = 0);
  std::chrono::nanoseconds GetDuration(std::string_view key,
                                       std::chrono::nanoseconds default_value = {});

  // Resolves a relative path against the file's directory, and "~/" against $HOME.
  std::filesystem::path GetPath(std::string_view key, std::filesystem::path default_value = {});

  // Accepts an array of strings or one string.
  std::vector<std::string> GetStrings(std::string_view key,
                                      std::vector<std::string> default_value = {});

  // Maps a string to one of `choices`: GetChoice("role", Role::kHost, {{"host", Role::kHost}}).
  template <typename T>
  T GetChoice(std::string_view key, T default_value,
              std::initializer_list<std::pair<std::string_view, T>> choices) {
    std::vector<std::string_view> names;
    for (const auto& choice : choices) names.push_back(choice.first);
    const std::optional<size_t> index = FindChoice(key, names);
    return index ? choices.begin()[*index].second : default_value;
  }

  // Returns an empty table if `key` is absent.
  ConfigTable GetTable(std::string_view key);

  // Returns the elements of an array of tables, which is written as [[KEY]].
  std::vector<ConfigTable> GetTables(std::string_view key);

  // Returns `parse(GetTable(key))`.
  template <typename Parser>
  auto ParseTable(std::string_view key, Parser parse) {
    ConfigTable table = GetTable(key);
    return parse(table);
  }

  // Records an error if `key` is absent.
  void Require(std::string_view key);

  // Records that the value of `key` is invalid, with a `reason` such as "must be at least 1 MiB".
  void Reject(std::string_view key, std::string_view reason);

  // Overrides the value at a dotted `path` from the document's root, as a command-line flag does.
  void SetString(std::string_view path, std::string_view value);
  void SetBool(std::string_view path, bool value);

  // Returns the unknown keys and recorded errors of the whole document.
  [[nodiscard]] Status Finish() const;

 private:
  struct Document;

  ConfigTable(std::shared_ptr<Document> document, std::string prefix);

  std::optional<int64_t> FindInteger(std::string_view key, int64_t min, int64_t max);
  std::optional<size_t> FindChoice(std::string_view key, std::span<const std::string_view> names);

  // Returns the value of `key` as converted by `convert`, and records a conversion error.
  template <typename T, typename Converter>
  std::optional<T> FindValue(std::string_view key, Converter convert);

  std::shared_ptr<Document> document_;
  std::string prefix_;  // The table's dotted path followed by a dot; empty for the root.
};

// Applies `parse` to a loaded document and validates it:
//   ParseConfig(ConfigTable::LoadFile(path), ParseNodeConfig)
template <typename Parser>
Result<std::invoke_result_t<Parser, ConfigTable&>> ParseConfig(Result<ConfigTable> table,
                                                               Parser parse) {
  if (!table) return std::unexpected(std::move(table.error()));
  auto config = parse(*table);
  return table->Finish().transform([&] { return std::move(config); });
}

// toml++ limits the nesting of arrays and inline tables, but recurses once for each part of a
// dotted key. Call this before it parses `text`: the number of dots bounds that depth.
Status CheckTomlNesting(std::string_view text);

}  // namespace tidepool
