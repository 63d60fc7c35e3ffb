#pragma once

#include <bit>
#include <cstdint>

#include "format/chunk.h"

namespace tidepool {

// A set of the blocks of one chunk: bit i stands for block i.
using BlockMask = uint64_t;
static_assert(kBlocksPerChunk <= 64);

constexpr BlockMask ToBlockMask(BlockRange blocks) {
  if (blocks.begin >= blocks.end) return 0;
  return (~BlockMask{0} >> (64 - (blocks.end - blocks.begin))) << blocks.begin;
}

// Returns the lowest run of consecutive blocks in `mask`, which is empty if `mask` is 0.
constexpr BlockRange GetFirstRun(BlockMask mask) {
  if (mask == 0) return {};
  const auto begin = static_cast<uint32_t>(std::countr_zero(mask));
  return {begin, begin + static_cast<uint32_t>(std::countr_one(mask >> begin))};
}

// Like GetFirstRun, and removes the run from `mask`.
constexpr BlockRange PopFirstRun(BlockMask& mask) {
  const BlockRange run = GetFirstRun(mask);
  mask &= ~ToBlockMask(run);
  return run;
}

// Extends each run of `mask` to multiples of `alignment`, a power of two up to 64.
constexpr BlockMask AlignRuns(BlockMask mask, uint32_t alignment) {
  BlockMask aligned = 0;
  while (mask != 0) {
    const BlockRange run = PopFirstRun(mask);
    aligned |= ToBlockMask({run.begin & -alignment, (run.end + alignment - 1) & -alignment});
  }
  return aligned;
}

constexpr uint32_t CountSetBlocks(BlockMask mask) {
  return static_cast<uint32_t>(std::popcount(mask));
}

}  // namespace tidepool
