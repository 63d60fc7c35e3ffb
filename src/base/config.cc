#include "base/config.h"

#include <toml++/toml.h>

#include <algorithm>
#include <boost/algorithm/string/join.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <cerrno>
#include <cstdlib>
#include <format>
#include <fstream>
#include <sstream>
#include <unordered_set>

#include "base/result.h"
#include "base/units.h"

namespace tidepool {
namespace {

constexpr size_t kMaxFileSize = kMiB;
constexpr ptrdiff_t kMaxDotCount = 4096;

// Returns a value in TOML syntax.
std::string FormatNode(const toml::node& node) {
  if (const auto* text = node.as_string()) return std::format("{:?}", text->get());
  if (node.is_table()) return "{...}";
  std::ostringstream stream;
  stream << toml::node_view(node);
  return stream.str();
}

// Returns the text of a number with a unit, which may be written as a string or a plain number.
std::string GetQuantityText(const toml::node& node) {
  return node.is_string() ? node.as_string()->get() : FormatNode(node);
}

std::string_view GetQuoteHint(const toml::node& node) {
  return node.is_string() ? ", without quotes" : "";
}

template <typename T>
Result<T> ConvertExactly(const toml::node& node, std::string_view description) {
  if (std::optional<T> value = node.value_exact<T>()) return *std::move(value);
  return MakeError(ErrorCode::kInvalidArgument, "expected {}", description);
}

}  // namespace

Status CheckTomlNesting(std::string_view text) {
  const ptrdiff_t dot_count = std::ranges::count(text, '.');
  if (dot_count <= kMaxDotCount) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the TOML text has {} '.' characters, expected at most {}", dot_count,
                   kMaxDotCount);
}

struct ConfigTable::Document {
  std::filesystem::path path;
  toml::table root;
  std::unordered_set<const toml::node*> known_nodes;
  std::vector<std::string> errors;

  [[nodiscard]] std::string GetLocation(const toml::node* node) const {
    if (node == nullptr || !node->source().begin) return path.string();
    return std::format("{}:{}", path.string(), node->source().begin.line);
  }

  void CollectUnknownKeys(const toml::table& table, const std::string& prefix,
                          std::vector<std::string>& messages) const {
    for (const auto& [key, node] : table) {
      const std::string name = prefix + std::string(key.str());
      if (!known_nodes.contains(&node)) {
        messages.push_back(std::format("{}: unknown key {:?}", GetLocation(&node), name));
      } else if (node.is_table()) {
        CollectUnknownKeys(*node.as_table(), name + ".", messages);
      } else if (node.is_array_of_tables()) {
        for (size_t index = 0; const toml::node& element : *node.as_array())
          CollectUnknownKeys(*element.as_table(), std::format("{}[{}].", name, index++), messages);
      }
    }
  }

  template <typename T>
  void SetValue(std::string_view key_path, T value) {
    toml::table* table = &root;
    for (size_t dot = key_path.find('.'); dot != std::string_view::npos; dot = key_path.find('.')) {
      table = table->emplace<toml::table>(key_path.substr(0, dot)).first->second.as_table();
      if (table == nullptr) return;  // GetTable() reports the value that is not a table.
      key_path.remove_prefix(dot + 1);
    }
    table->insert_or_assign(key_path, value);
  }
};

ConfigTable::ConfigTable(std::shared_ptr<Document> document, std::string prefix)
    : document_(std::move(document)), prefix_(std::move(prefix)) {}

Result<ConfigTable> ConfigTable::LoadFile(const std::filesystem::path& path) {
  std::string text(kMaxFileSize + 1, '\0');
  std::ifstream stream(path, std::ios::binary);
  stream.read(text.data(), std::ssize(text));
  if (!stream.is_open() || stream.bad()) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot read the configuration file {}: {}",
                     path.string(), std::generic_category().message(errno));
  }
  text.resize(stream.gcount());
  if (text.size() > kMaxFileSize) {
    return MakeError(ErrorCode::kInvalidArgument, "the configuration file {} exceeds {}",
                     path.string(), FormatSize(kMaxFileSize));
  }
  return ParseText(text, path);
}

Result<ConfigTable> ConfigTable::ParseText(std::string_view text,
                                           const std::filesystem::path& path) {
  if (const Status status = CheckTomlNesting(text); !status)
    return AddContext(status.error(), path.string());
  try {
    return ConfigTable(std::make_shared<Document>(path, toml::parse(text)), "");
  } catch (const toml::parse_error& error) {
    return MakeError(ErrorCode::kInvalidArgument, "{}:{}:{}: invalid TOML: {}", path.string(),
                     error.source().begin.line, error.source().begin.column, error.description());
  }
}

template <typename T, typename Converter>
std::optional<T> ConfigTable::FindValue(std::string_view key, Converter convert) {
  const toml::node* node = document_->root.at_path(prefix_ + std::string(key)).node();
  if (node == nullptr) return std::nullopt;
  document_->known_nodes.insert(node);
  Result<T> value = convert(*node);
  if (value) return *std::move(value);
  Reject(key, value.error().message);
  return std::nullopt;
}

bool ConfigTable::Contains(std::string_view key) const {
  return static_cast<bool>(document_->root.at_path(prefix_ + std::string(key)));
}

bool ConfigTable::GetBool(std::string_view key, bool default_value) {
  const auto convert = [](const toml::node& node) {
    return ConvertExactly<bool>(node, "true or false, without quotes");
  };
  return FindValue<bool>(key, convert).value_or(default_value);
}

double ConfigTable::GetDouble(std::string_view key, double default_value, double min, double max) {
  const auto convert = [&](const toml::node& node) -> Result<double> {
    const std::optional<double> value = node.value<double>();
    if (value && *value >= min && *value <= max) return *value;
    return MakeError(ErrorCode::kInvalidArgument, "expected a number from {:g} to {:g}{}", min, max,
                     GetQuoteHint(node));
  };
  return FindValue<double>(key, convert).value_or(default_value);
}

std::optional<int64_t> ConfigTable::FindInteger(std::string_view key, int64_t min, int64_t max) {
  return FindValue<int64_t>(key, [&](const toml::node& node) -> Result<int64_t> {
    const std::optional<int64_t> value = node.value_exact<int64_t>();
    if (value && *value >= min && *value <= max) return *value;
    return MakeError(ErrorCode::kInvalidArgument, "expected an integer from {} to {}{}", min, max,
                     GetQuoteHint(node));
  });
}

std::string ConfigTable::GetString(std::string_view key, std::string default_value) {
  const auto convert = [](const toml::node& node) {
    return ConvertExactly<std::string>(node, "a string");
  };
  return FindValue<std::string>(key, convert).value_or(std::move(default_value));
}

uint64_t ConfigTable::GetSize(std::string_view key, uint64_t default_value) {
  const auto convert = [](const toml::node& node) { return ParseSize(GetQuantityText(node)); };
  return FindValue<uint64_t>(key, convert).value_or(default_value);
}

double ConfigTable::GetRate(std::string_view key, double default_value) {
  const auto convert = [](const toml::node& node) { return ParseRate(GetQuantityText(node)); };
  return FindValue<double>(key, convert).value_or(default_value);
}

std::chrono::nanoseconds ConfigTable::GetDuration(std::string_view key,
                                                  std::chrono::nanoseconds default_value) {
  const auto convert = [](const toml::node& node) { return ParseDuration(GetQuantityText(node)); };
  return FindValue<std::chrono::nanoseconds>(key, convert).value_or(default_value);
}

std::filesystem::path ConfigTable::GetPath(std::string_view key,
                                           std::filesystem::path default_value) {
  std::string text = GetString(key);
  if (text.empty()) return default_value;
  if (const char* home = std::getenv("HOME"); home != nullptr && text.starts_with("~/")) {
    text.replace(0, 1, home);
  }
  const auto path =
      std::filesystem::absolute(document_->path.parent_path() / text).lexically_normal();
  return path.has_filename() ? path : path.parent_path();
}

std::vector<std::string> ConfigTable::GetStrings(std::string_view key,
                                                 std::vector<std::string> default_value) {
  using Strings = std::vector<std::string>;
  const auto convert = [](const toml::node& node) -> Result<Strings> {
    if (node.is_string()) return Strings{node.as_string()->get()};
    const toml::array* array = node.as_array();
    if (array == nullptr || !(array->empty() || array->is_homogeneous<std::string>())) {
      return MakeError(ErrorCode::kInvalidArgument, "expected an array of strings");
    }
    Strings strings;
    for (const toml::node& element : *array) strings.push_back(element.as_string()->get());
    return strings;
  };
  return FindValue<Strings>(key, convert).value_or(std::move(default_value));
}

std::optional<size_t> ConfigTable::FindChoice(std::string_view key,
                                              std::span<const std::string_view> names) {
  return FindValue<size_t>(key, [&](const toml::node& node) -> Result<size_t> {
    const auto match = std::ranges::find_if(names, [&](std::string_view name) {
      return boost::iequals(name, node.value_or(std::string_view()));
    });
    if (match != names.end()) return match - names.begin();
    return MakeError(ErrorCode::kInvalidArgument, "expected one of {}", names);
  });
}

ConfigTable ConfigTable::GetTable(std::string_view key) {
  FindValue<bool>(key, [](const toml::node& node) -> Result<bool> {
    if (node.is_table()) return true;
    return MakeError(ErrorCode::kInvalidArgument, "expected a table");
  });
  return {document_, std::format("{}{}.", prefix_, key)};
}

std::vector<ConfigTable> ConfigTable::GetTables(std::string_view key) {
  const auto count_tables = [&](const toml::node& node) -> Result<size_t> {
    const toml::array* array = node.as_array();
    if (array != nullptr && (array->empty() || array->is_array_of_tables())) return array->size();
    return MakeError(ErrorCode::kInvalidArgument, "expected an array of tables: [[{}]]", key);
  };
  const size_t table_count = FindValue<size_t>(key, count_tables).value_or(0);
  std::vector<ConfigTable> tables;
  tables.reserve(table_count);
  for (size_t index = 0; index < table_count; ++index)
    tables.push_back({document_, std::format("{}{}[{}].", prefix_, key, index)});
  return tables;
}

void ConfigTable::Require(std::string_view key) {
  if (!Contains(key)) Reject(key, "this key is required");
}

void ConfigTable::Reject(std::string_view key, std::string_view reason) {
  const std::string name = prefix_ + std::string(key);
  const toml::node* node = document_->root.at_path(name).node();
  document_->errors.push_back(std::format("{}: {}{}: {}", document_->GetLocation(node), name,
                                          node != nullptr ? " = " + FormatNode(*node) : "",
                                          reason));
}

void ConfigTable::SetString(std::string_view path, std::string_view value) {
  document_->SetValue(path, value);
}

void ConfigTable::SetBool(std::string_view path, bool value) { document_->SetValue(path, value); }

Status ConfigTable::Finish() const {
  // Unknown keys come first, because a misspelled key is the usual cause of a missing one.
  std::vector<std::string> messages;
  document_->CollectUnknownKeys(document_->root, "", messages);
  messages.append_range(document_->errors);
  if (messages.empty()) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{}", boost::join(messages, "\n"));
}

}  // namespace tidepool
