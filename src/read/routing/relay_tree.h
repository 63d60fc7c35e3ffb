// The static trees that carry a chunk to all hosts. Each host computes its parents from its index
// in Placement::hosts(), with no coordination.
#pragma once

#include <cstddef>
#include <vector>

#include "format/chunk.h"

namespace tidepool {

inline constexpr int kMaxTreeDepth = 32;

struct TreeParent {
  size_t host_index = 0;
  int depth = 0;  // In [0, kMaxTreeDepth], and lower than that of each child.
  double child_depth_fraction =
      0;  // The depth below this parent over the tree's height, in (0, 1].
};

// Returns the parent of the host at `host_index`, followed by a backup if there is one. The root
// has no parent and fetches from the chunk's owner.
//
// Even and odd runs of `run_size` bytes of a blob use two binary trees in which no host is interior
// twice, so each host uploads at most as much as it downloads. Subtrees are ranges of consecutive
// hosts, which keeps most edges inside a rack.
std::vector<TreeParent> GetBinaryTreeParents(const Chunk& chunk, size_t host_index,
                                             size_t host_count, uint32_t run_size = kChunkSize);

}  // namespace tidepool
