#include "base/result.h"

#include <array>
#include <cerrno>
#include <system_error>

namespace tidepool {
namespace {

struct ErrorCodeInfo {
  std::string_view name;
  bool is_retryable = false;
};

// Indexed by ErrorCode.
constexpr auto kErrorCodes = std::to_array<ErrorCodeInfo>({
    {"internal"},
    {"invalid_argument"},
    {"not_found"},
    {"already_exists"},
    {"out_of_range"},
    {"permission_denied"},
    {"checksum_mismatch"},
    {"malformed_data"},
    {"conflict"},
    {"cancelled"},
    {"io_error"},
    {"unavailable", true},
    {"deadline_exceeded", true},
    {"overloaded", true},
    {"storage_full", true},
});

// An unknown code, received from a newer peer, is treated as kInternal.
const ErrorCodeInfo& GetErrorCodeInfo(ErrorCode code) {
  const size_t index = std::to_underlying(code);
  return kErrorCodes[index < kErrorCodes.size() ? index : 0];
}

ErrorCode ConvertErrorNumber(int error_number) {
  switch (error_number) {
    case ENOENT:
    case ENOTDIR:
      return ErrorCode::kNotFound;
    case EEXIST:
      return ErrorCode::kAlreadyExists;
    case EACCES:
    case EPERM:
      return ErrorCode::kPermissionDenied;
    case ENOSPC:
    case EDQUOT:
      return ErrorCode::kStorageFull;
    case EMFILE:
    case ENFILE:
      return ErrorCode::kOverloaded;
    default:
      return ErrorCode::kIoError;
  }
}

}  // namespace

std::string_view GetErrorCodeName(ErrorCode code) { return GetErrorCodeInfo(code).name; }

bool Error::IsRetryable() const { return GetErrorCodeInfo(code).is_retryable; }

std::unexpected<Error> AddContext(const Error& error, std::string_view context) {
  return MakeError(error.code, "{}: {}", context, error.message);
}

std::unexpected<Error> MakeSystemError(int error_number, std::string_view context) {
  return MakeError(ConvertErrorNumber(error_number), "{}: {}", context,
                   std::generic_category().message(error_number));
}

}  // namespace tidepool
