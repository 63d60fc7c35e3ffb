#include "base/streaming_copy.h"

#include <algorithm>
#include <cstdint>

#ifdef __x86_64__
#include <emmintrin.h>
#endif

namespace tidepool {

#ifdef __x86_64__

void CopyStreaming(ByteView source, std::byte* destination) {
  constexpr size_t kLineSize = 64;
  const size_t head_size =
      std::min(source.size(), -reinterpret_cast<uintptr_t>(destination) % kLineSize);
  destination = std::copy_n(source.data(), head_size, destination);
  source = source.subspan(head_size);
  for (; source.size() >= kLineSize; source = source.subspan(kLineSize), destination += kLineSize) {
#pragma GCC unroll 4
    for (size_t offset = 0; offset < kLineSize; offset += sizeof(__m128i)) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(destination + offset),
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(source.data() + offset)));
    }
  }
  std::ranges::copy(source, destination);
}

void FinishStreamingCopies() { _mm_sfence(); }

#else

void CopyStreaming(ByteView source, std::byte* destination) {
  std::ranges::copy(source, destination);
}

void FinishStreamingCopies() {}

#endif

}  // namespace tidepool
