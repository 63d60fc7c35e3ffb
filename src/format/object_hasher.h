#pragma once

#include <xxhash.h>

#include <cstdint>
#include <memory>

#include "base/buffer.h"
#include "base/xxh3_avx2.h"

namespace tidepool {

// Computes an object's checksum, ComputeHash64 of its content, incrementally.
class ObjectHasher {
 public:
  ObjectHasher() { XXH3_64bits_reset(state_.get()); }

  void Append(ByteView bytes) {
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx2")) {
      UpdateXxh3WithAvx2(state_.get(), bytes.data(), bytes.size());
      return;
    }
#endif
    XXH3_64bits_update(state_.get(), bytes.data(), bytes.size());
  }
  [[nodiscard]] uint64_t GetChecksum() const { return XXH3_64bits_digest(state_.get()); }

 private:
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_{XXH3_createState(),
                                                                  XXH3_freeState};
};

}  // namespace tidepool
