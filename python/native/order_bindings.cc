// The arithmetic of sample orders, on NumPy arrays of uint64. The calls are short and keep the GIL.
#include <nanobind/ndarray.h>

#include <cstring>
#include <span>

#include "bindings.h"
#include "client/order/interleaving.h"
#include "client/order/permutation.h"

namespace tidepool {
namespace {

using nb::literals::operator""_a;
using InputArray = nb::ndarray<const uint64_t, nb::ndim<1>, nb::c_contig, nb::device::cpu>;
using OutputArray = nb::ndarray<uint64_t, nb::ndim<1>, nb::c_contig, nb::device::cpu>;
using TreeArray = nb::ndarray<const uint64_t, nb::shape<-1, 3>, nb::c_contig, nb::device::cpu>;

std::span<const InterleavingNode> GetTree(const TreeArray& array) {
  return {reinterpret_cast<const InterleavingNode*>(array.data()), array.shape(0)};
}

void PermutePositions(uint64_t size, const nb::bytes& round_keys, const OutputArray& positions) {
  Permutation::RoundKeys keys{};
  if (round_keys.size() != sizeof(keys)) throw nb::value_error("round_keys must have 64 bytes");
  std::memcpy(keys.data(), round_keys.data(), sizeof(keys));
  const Permutation permutation(size, keys);
  for (uint64_t& position : std::span(positions.data(), positions.size())) {
    if (position >= size) throw nb::index_error("a position is not less than size");
    position = permutation.MapPosition(position);
  }
}

void AssignDraws(const TreeArray& tree, const InputArray& draws, const OutputArray& sources,
                 const OutputArray& earlier_counts) {
  if (sources.size() != draws.size() || earlier_counts.size() != draws.size())
    throw nb::value_error("draws, sources and earlier_counts must have equal sizes");
  for (size_t index = 0; index < draws.size(); ++index) {
    const AssignedDraw assigned = AssignDraw(GetTree(tree), draws(index));
    sources(index) = assigned.source;
    earlier_counts(index) = assigned.earlier_count;
  }
}

void CountSourceDraws(const TreeArray& tree, uint64_t draw_count, const OutputArray& counts) {
  if (counts.size() != tree.shape(0) + 1)
    throw nb::value_error("counts must have one element more than tree has rows");
  CountDraws(GetTree(tree), draw_count, {counts.data(), counts.size()});
}

}  // namespace

void BindOrders(nb::module_& module) {
  module.attr("INTERLEAVING_PERIOD") = kInterleavingPeriod;
  module.def("permute_positions", PermutePositions, "size"_a, "round_keys"_a,
             "positions"_a.noconvert());
  module.def("assign_draws", AssignDraws, "tree"_a, "draws"_a, "sources"_a.noconvert(),
             "earlier_counts"_a.noconvert());
  module.def("count_draws", CountSourceDraws, "tree"_a, "draw_count"_a, "counts"_a.noconvert());
}

}  // namespace tidepool
