// It must instantiate no template and no inline function that other files could share.
#include "base/xxh3_avx2.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tidepool {

void UpdateXxh3WithAvx2(void* state, const void* bytes, size_t size) {
  XXH3_64bits_update(static_cast<XXH3_state_t*>(state), bytes, size);
}

}  // namespace tidepool
