#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

// Incompressible object content. It shares no code with the checksums of any system under test.

namespace tidepool::bench {

// Fills `output` with the bytes at `offset` of the object whose content seed is `seed`.
void GenerateContent(uint64_t seed, uint64_t offset, std::span<std::byte> output);

// Returns whether every byte of `data` equals what GenerateContent produces.
bool MatchesContent(uint64_t seed, uint64_t offset, std::span<const std::byte> data);

}  // namespace tidepool::bench
