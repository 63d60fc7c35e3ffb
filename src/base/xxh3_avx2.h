#pragma once

#include <cstddef>

namespace tidepool {

// XXH3_64bits_update for an XXH3_state_t, compiled for AVX2, which an x86-64 caller must check. The
// library's own build uses SSE2, and takes 3.5 times as long.
void UpdateXxh3WithAvx2(void* state, const void* bytes, size_t size);

}  // namespace tidepool
