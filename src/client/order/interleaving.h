// Assigns each of an endless sequence of draws to a source, by weight and with random access.
//
// Sources are the leaves of a binary tree. A node divides its draws into cells, and gives one
// random draw of each cell to its lighter child. After any number of draws, each source's count is
// therefore within the tree's depth of its share, and no world size makes a rank see only one
// source.
//
// Saved loader states depend on the output, so the algorithm must not change.
#pragma once

#include <cstdint>
#include <span>

namespace tidepool {

// Weights have this resolution. Its square must fit in 64 bits.
inline constexpr uint64_t kInterleavingPeriod = 1 << 30;

// The node of the sources [begin, end) has the children [begin, middle) and [middle, end), where
// `middle` is their mean, rounded down. Its index in the tree is `middle - 1`.
struct InterleavingNode {
  uint64_t cell_count = 0;  // The lighter child's draws in a period.
  uint64_t salt = 0;
  uint64_t lighter_child = 0;  // 0 or 1.
};

struct AssignedDraw {
  uint64_t source = 0;
  uint64_t earlier_count = 0;  // Of the draws of this source.
};

AssignedDraw AssignDraw(std::span<const InterleavingNode> tree, uint64_t draw);

// Sets how many of the first `draw_count` draws each source gets. `counts` has one element more
// than `tree`.
void CountDraws(std::span<const InterleavingNode> tree, uint64_t draw_count,
                std::span<uint64_t> counts);

}  // namespace tidepool
