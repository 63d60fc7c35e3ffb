#include "base/streaming_copy.h"

#include <algorithm>
#include <atomic>
#include <cstdint>

#ifdef __x86_64__
#include <emmintrin.h>
#endif

namespace tidepool {
namespace {

void CopyThroughSnapshot(ByteView source, std::byte* destination, std::byte* snapshot) {
  std::ranges::copy(source, snapshot);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // `source` must not be read again.
  std::copy_n(snapshot, source.size(), destination);
}

}  // namespace

#ifdef __x86_64__

void CopyStreaming(ByteView source, std::byte* destination, std::byte* snapshot,
                   const std::byte* next_source) {
  constexpr size_t kLineSize = 64;
  size_t offset = std::min(source.size(), -reinterpret_cast<uintptr_t>(destination) % kLineSize);
  CopyThroughSnapshot(source.first(offset), destination, snapshot);
  for (; offset + kLineSize <= source.size(); offset += kLineSize) {
    __builtin_prefetch(next_source + offset, /*rw=*/0, /*locality=*/2);
#pragma GCC unroll 4
    for (size_t index = offset; index < offset + kLineSize; index += sizeof(__m128i)) {
      __m128i value = _mm_loadu_si128(reinterpret_cast<const __m128i*>(source.data() + index));
      asm("" : "+x"(value));  // The compiler must not load it again for the second store.
      _mm_storeu_si128(reinterpret_cast<__m128i*>(snapshot + index), value);
      _mm_stream_si128(reinterpret_cast<__m128i*>(destination + index), value);
    }
  }
  CopyThroughSnapshot(source.subspan(offset), destination + offset, snapshot + offset);
}

void FinishStreamingCopies() { _mm_sfence(); }

#else

void CopyStreaming(ByteView source, std::byte* destination, std::byte* snapshot,
                   const std::byte* /*next_source*/) {
  CopyThroughSnapshot(source, destination, snapshot);
}

void FinishStreamingCopies() {}

#endif

}  // namespace tidepool
