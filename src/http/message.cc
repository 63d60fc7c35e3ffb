#include "http/message.h"

#include <algorithm>

namespace tidepool {

HttpHeaders::HttpHeaders(std::initializer_list<Field> fields) {
  for (const auto& [name, value] : fields) Add(name, value);
}

void HttpHeaders::Add(std::string name, std::string value) {
  std::ranges::replace_if(value, [](unsigned char character) { return character < ' '; }, ' ');
  fields_.emplace_back(std::move(name), std::move(value));
}

std::optional<std::string_view> HttpHeaders::Find(std::string_view name) const {
  const auto field = std::ranges::find(fields_, name, &Field::first);
  if (field == fields_.end()) return std::nullopt;
  return field->second;
}

std::string HttpHeaders::Serialize() const {
  std::string text;
  for (const auto& [name, value] : fields_) {
    text.append(name).append(": ").append(value).append("\r\n");
  }
  return text;
}

}  // namespace tidepool
