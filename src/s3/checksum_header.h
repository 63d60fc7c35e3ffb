#pragma once

#include <cstdint>
#include <string>

namespace tidepool {

// The header with which a PUT declares the ComputeChecksum() of its body.
inline constexpr const char* kChecksumHeader = "x-amz-checksum-crc64nvme";

// Returns the base64 encoding of the big-endian `checksum`.
std::string FormatChecksumHeader(uint64_t checksum);

}  // namespace tidepool
