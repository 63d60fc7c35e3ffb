#include "client/order/interleaving.h"

#include <array>

#include "base/checksum.h"

namespace tidepool {
namespace {

struct SplitDraw {
  uint64_t child = 0;
  std::array<uint64_t, 2> earlier_counts{};  // By child.
};

SplitDraw SplitAtNode(const InterleavingNode& node, uint64_t draw) {
  bool is_selected = false;
  uint64_t selected_count = 0;
  if (const uint64_t cell_count = node.cell_count; cell_count > 0) {
    const uint64_t offset = draw % kInterleavingPeriod;
    const uint64_t cell = offset * cell_count / kInterleavingPeriod;
    const uint64_t begin = ((cell * kInterleavingPeriod) + cell_count - 1) / cell_count;
    const uint64_t end = (((cell + 1) * kInterleavingPeriod) + cell_count - 1) / cell_count;
    const uint64_t earlier_cell_count = cell + (draw / kInterleavingPeriod * cell_count);
    const uint64_t selected = begin + (MixBits(earlier_cell_count + node.salt) % (end - begin));
    is_selected = offset == selected;
    selected_count = earlier_cell_count + (offset > selected ? 1 : 0);
  }
  SplitDraw split{.child = is_selected ? node.lighter_child : 1 - node.lighter_child};
  split.earlier_counts[node.lighter_child] = selected_count;
  split.earlier_counts[1 - node.lighter_child] = draw - selected_count;
  return split;
}

}  // namespace

AssignedDraw AssignDraw(std::span<const InterleavingNode> tree, uint64_t draw) {
  uint64_t source = 0;
  while (!tree.empty()) {
    const size_t middle = (tree.size() + 1) / 2;
    const SplitDraw split = SplitAtNode(tree[middle - 1], draw);
    draw = split.earlier_counts[split.child];
    source += split.child * middle;
    tree = split.child == 0 ? tree.first(middle - 1) : tree.subspan(middle);
  }
  return {.source = source, .earlier_count = draw};
}

// NOLINTNEXTLINE(misc-no-recursion): the depth is the logarithm of the source count.
void CountDraws(std::span<const InterleavingNode> tree, uint64_t draw_count,
                std::span<uint64_t> counts) {
  if (tree.empty()) {
    counts.front() = draw_count;
    return;
  }
  const size_t middle = counts.size() / 2;
  const SplitDraw split = SplitAtNode(tree[middle - 1], draw_count);
  CountDraws(tree.first(middle - 1), split.earlier_counts[0], counts.first(middle));
  CountDraws(tree.subspan(middle), split.earlier_counts[1], counts.subspan(middle));
}

}  // namespace tidepool
