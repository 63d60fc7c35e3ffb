#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "http/message.h"

namespace tidepool {

enum class HttpMessageKind : uint8_t { kRequest, kResponse, kResponseToHead };

struct HttpHead {
  std::string method;  // Requests only.
  std::string target;  // Requests only.
  int status = 0;      // Responses only.
  HttpHeaders headers;
  bool keep_alive = false;
};

// An incremental parser of one HTTP/1.x message, without I/O. It hides Beast from other files.
class HttpParser {
 public:
  static std::unique_ptr<HttpParser> Create(HttpMessageKind kind);
  virtual ~HttpParser() = default;

  // Returns how many bytes of `input` were consumed; 0 means that more input is needed. It stops
  // after the head. Later calls move body bytes to the front of `body` and advance it; no copy is
  // made if `input` already starts there. Errors are kMalformedData.
  virtual Result<size_t> Parse(ByteView input, MutableByteView& body) = 0;
  // Reports the end of the stream, which is an error unless it delimits the body.
  virtual Status ParseEndOfStream() = 0;

  [[nodiscard]] virtual bool IsHeadComplete() const = 0;
  [[nodiscard]] virtual bool IsComplete() const = 0;
  // Returns the unparsed part of Content-Length, if the complete head has that field.
  [[nodiscard]] virtual std::optional<uint64_t> GetRemainingLength() const = 0;
  virtual HttpHead& head() = 0;
};

}  // namespace tidepool
