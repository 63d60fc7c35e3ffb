#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/buffer.h"

namespace tidepool {

// The header with which a PUT declares the ComputeChecksum() of its body.
inline constexpr const char* kChecksumHeader = "x-amz-checksum-crc64nvme";

// Returns the base64 encoding of the big-endian `checksum`.
std::string FormatChecksumHeader(uint64_t checksum);

inline constexpr const char* kMd5Header = "content-md5";

// Returns the base64 encoding of the MD5 digest of the concatenated `parts`.
std::string FormatMd5Header(std::span<const Buffer> parts);

}  // namespace tidepool
