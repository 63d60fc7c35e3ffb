#include "s3/checksum_header.h"

#include <openssl/evp.h>

#include <array>
#include <boost/endian/conversion.hpp>

namespace tidepool {

std::string FormatChecksumHeader(uint64_t checksum) {
  std::array<unsigned char, sizeof(checksum)> bytes{};
  boost::endian::store_big_u64(bytes.data(), checksum);
  std::array<unsigned char, 16> text{};
  const int length = EVP_EncodeBlock(text.data(), bytes.data(), bytes.size());
  return {text.begin(), text.begin() + length};
}

}  // namespace tidepool
