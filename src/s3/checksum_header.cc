#include "s3/checksum_header.h"

#include <boost/endian/conversion.hpp>

#include "base/base64.h"
#include "base/buffer.h"

namespace tidepool {

std::string FormatChecksumHeader(uint64_t checksum) {
  const uint64_t big_endian = boost::endian::native_to_big(checksum);
  return EncodeBase64(AsString(std::as_bytes(std::span(&big_endian, 1))));
}

}  // namespace tidepool
