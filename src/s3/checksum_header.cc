#include "s3/checksum_header.h"

#include <openssl/evp.h>
#include <openssl/md5.h>

#include <boost/endian/conversion.hpp>
#include <memory>

#include "base/base64.h"
#include "base/openssl_guard.h"

namespace tidepool {

std::string FormatChecksumHeader(uint64_t checksum) {
  const uint64_t big_endian = boost::endian::native_to_big(checksum);
  return EncodeBase64(AsString(std::as_bytes(std::span(&big_endian, 1))));
}

std::string FormatMd5Header(std::span<const Buffer> parts) {
  const OpenSslGuard guard;
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                        EVP_MD_CTX_free);
  EVP_DigestInit_ex(context.get(), EVP_md5(), nullptr);
  for (const Buffer& part : parts) EVP_DigestUpdate(context.get(), part.data(), part.size());
  std::string digest(MD5_DIGEST_LENGTH, '\0');
  EVP_DigestFinal_ex(context.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  return EncodeBase64(digest);
}

}  // namespace tidepool
