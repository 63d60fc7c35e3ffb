#pragma once

#include <expected>
#include <format>
#include <optional>
#include <string_view>
#include <utility>

#include "tidepool/error.h"

namespace tidepool {

// Returns an error that converts to any Result<T>.
template <typename... Args>
std::unexpected<Error> MakeError(ErrorCode code, std::format_string<Args...> format,
                                 Args&&... args) {
  return std::unexpected(Error{code, std::format(format, std::forward<Args>(args)...)});
}

// Returns `error` with its message prefixed by "CONTEXT: ".
std::unexpected<Error> AddContext(const Error& error, std::string_view context);

template <typename T>
Status DiscardValue(const Result<T>& result) {
  return result.transform([](const T&) {});
}

template <typename T>
std::optional<ErrorCode> GetErrorCode(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

// Converts the errno value of a file operation. ENOENT and ENOTDIR map to kNotFound, EEXIST to
// kAlreadyExists, EACCES and EPERM to kPermissionDenied, ENOSPC and EDQUOT to kStorageFull, and
// all others to kIoError.
std::unexpected<Error> MakeSystemError(int error_number, std::string_view context);

}  // namespace tidepool
