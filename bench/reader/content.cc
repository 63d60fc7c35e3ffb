#include "reader/content.h"

#include <cstring>

namespace tidepool::bench {
namespace {

constexpr size_t kWordSize = sizeof(uint64_t);
constexpr uint64_t kIncrement = 0xa0761d6478bd642f;

// The output function of the counter-based generator wyrand: one multiplication per word.
uint64_t MixCounter(uint64_t counter) {
  const __uint128_t product = static_cast<__uint128_t>(counter) * (counter ^ 0xe7037ed1a0b428db);
  return static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
}

// Calls `visit(position, value)` to cover `size` bytes from `offset`. Each value is a word, or a
// single byte at an unaligned end.
template <typename Visitor>
void VisitContent(uint64_t seed, uint64_t offset, size_t size, Visitor visit) {
  const auto get_counter = [&](size_t position) {
    return seed + ((offset + position) / kWordSize * kIncrement);
  };
  const auto visit_byte = [&](size_t position) {
    const uint64_t shift = (offset + position) % kWordSize * 8;
    visit(position, static_cast<uint8_t>(MixCounter(get_counter(position)) >> shift));
  };
  size_t position = 0;
  for (; position < size && (offset + position) % kWordSize != 0; ++position) visit_byte(position);
  uint64_t counter = get_counter(position);
#pragma GCC unroll 4
  for (; position + kWordSize <= size; position += kWordSize, counter += kIncrement) {
    visit(position, MixCounter(counter));
  }
  for (; position < size; ++position) visit_byte(position);
}

}  // namespace

void GenerateContent(uint64_t seed, uint64_t offset, std::span<std::byte> output) {
  VisitContent(seed, offset, output.size(), [output](size_t position, auto value) {
    std::memcpy(&output[position], &value, sizeof(value));
  });
}

bool MatchesContent(uint64_t seed, uint64_t offset, std::span<const std::byte> data) {
  uint64_t difference = 0;
  VisitContent(seed, offset, data.size(), [data, &difference](size_t position, auto expected) {
    decltype(expected) actual = 0;
    std::memcpy(&actual, &data[position], sizeof(actual));
    difference |= actual ^ expected;
  });
  return difference == 0;
}

}  // namespace tidepool::bench
