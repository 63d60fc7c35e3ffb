#include "base/checksum.h"

#include <isa-l/crc64.h>
#include <openssl/sha.h>
#include <xxhash.h>

#include "base/openssl_guard.h"

namespace tidepool {

uint64_t ComputeChecksum(ByteView bytes, uint64_t previous) {
  return crc64_rocksoft_refl(previous, reinterpret_cast<const unsigned char*>(bytes.data()),
                             bytes.size());
}

Sha256Digest ComputeSha256(ByteView bytes) {
  const OpenSslGuard guard;
  Sha256Digest digest;
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

uint64_t ComputeHash64(ByteView bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

Hash128 ComputeHash128(ByteView bytes, uint64_t seed) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(bytes.data(), bytes.size(), seed);
  return {.high = hash.high64, .low = hash.low64};
}

}  // namespace tidepool
