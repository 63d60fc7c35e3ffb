#pragma once

#include <cstddef>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/buffer.h"

namespace tidepool {

// The limit on a start line and its header fields together.
inline constexpr size_t kMaxHttpHeadSize = 32 << 10;

// Header fields in order of arrival. Names are lowercase: the parser converts them, and callers
// must pass them so.
class HttpHeaders {
 public:
  using Field = std::pair<std::string, std::string>;

  HttpHeaders() = default;
  HttpHeaders(std::initializer_list<Field> fields);

  // Replaces control characters in `value` with spaces, so that it cannot end the field.
  void Add(std::string name, std::string value);

  [[nodiscard]] std::optional<std::string_view> Find(std::string_view name) const;
  // Returns an empty string if the field is absent.
  [[nodiscard]] std::string_view Get(std::string_view name) const {
    return Find(name).value_or("");
  }
  [[nodiscard]] const std::vector<Field>& fields() const { return fields_; }
  // Returns one CRLF-terminated line per field.
  [[nodiscard]] std::string Serialize() const;

 private:
  std::vector<Field> fields_;
};

struct HttpRequest {
  std::string method = "GET";
  std::string target = "/";  // The percent-encoded path and query.
  HttpHeaders headers;
  std::vector<Buffer> body;  // Client side only: a server reads it through HttpExchange.
};

struct HttpResponse {
  int status = 200;
  HttpHeaders headers;
  std::string body;
};

}  // namespace tidepool
