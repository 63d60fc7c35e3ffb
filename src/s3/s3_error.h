#pragma once

#include <expected>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "http/message.h"

namespace tidepool {

// An error as the S3 protocol reports it.
struct S3Error {
  S3Error(int status, std::string code, std::string message);
  // Chooses the status and code that make S3 clients retry exactly the retryable errors.
  S3Error(const Error& error);  // NOLINT(google-explicit-constructor): Result converts to S3Result.

  // `body` may be empty, as after a HEAD request, or come from a proxy.
  static S3Error ParseResponse(int status, std::string_view body);

  [[nodiscard]] HttpResponse ToResponse() const;
  [[nodiscard]] Error ToError() const;

  int status;
  std::string code;  // Such as "NoSuchKey".
  std::string message;
  // Further elements of the response, such as RequestId.
  std::vector<std::pair<const char*, std::string>> details;
};

template <typename T>
using S3Result = std::expected<T, S3Error>;
using S3Status = S3Result<void>;

template <typename... Args>
std::unexpected<S3Error> MakeS3Error(int status, std::string code,
                                     std::format_string<Args...> format, Args&&... args) {
  return std::unexpected(
      S3Error(status, std::move(code), std::format(format, std::forward<Args>(args)...)));
}

}  // namespace tidepool
