#include "read/routing/relay_tree.h"

#include <bit>

namespace tidepool {
namespace {

// Each child of a failed host spreads its requests over this many of the hosts above it.
constexpr size_t kMaxBackupCount = 8;
// Near the root there are too few hosts above, and a child uses the chunks' owners instead.
constexpr size_t kMinHigherHostCount = 16;

}  // namespace

// Positions 1 to host_count are numbered in order: the height of a position is its count of
// trailing zeros. The second tree shifts hosts by one position, which swaps leaves and interiors.
std::vector<TreeParent> GetBinaryTreeParents(const Chunk& chunk, size_t host_index,
                                             size_t host_count, uint32_t run_size) {
  const size_t shift = chunk.offset / run_size % 2;
  const size_t position = ((host_index + shift) % host_count) + 1;
  if (position == std::bit_floor(host_count)) return {};
  const int root_height = std::countr_zero(std::bit_floor(host_count));
  const auto make_parent = [&](size_t parent_position) {
    const int height = std::countr_zero(parent_position);
    return TreeParent{(parent_position - 1 + host_count - shift) % host_count,
                      kMaxTreeDepth - height, (root_height - height + 1.0) / root_height};
  };

  size_t parent_position = position;
  do {
    const size_t lowest_bit = size_t{1} << std::countr_zero(parent_position);
    parent_position = (parent_position ^ lowest_bit) | (lowest_bit << 1);
  } while (parent_position > host_count);
  std::vector parents = {make_parent(parent_position)};

  const size_t stride = size_t{2} << std::countr_zero(position);
  if (const size_t higher_count = host_count / stride; higher_count >= kMinHigherHostCount) {
    size_t backup_position =
        stride * (1 + MixBits((position * kMaxBackupCount) + (chunk.key.low % kMaxBackupCount)) %
                          (higher_count - 1));
    if (backup_position >= parent_position) backup_position += stride;
    parents.push_back(make_parent(backup_position));
  }
  return parents;
}

}  // namespace tidepool
