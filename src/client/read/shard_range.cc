#include "client/read/shard_range.h"

#include <functional>
#include <utility>

#include "client/read/object_verifier.h"

namespace tidepool {
namespace {

// An empty object counts too.
uint64_t GetWeight(const ManifestTotals& totals) { return totals.byte_count + totals.object_count; }

// Receives a key and the weight of the manifest up to and including it.
using PrefixPredicate = std::function<bool(std::string_view key, uint64_t weight)>;

// The end of the longest run of leading extents that satisfy a predicate.
struct Boundary {
  uint64_t weight = 0;
  std::string last_key;
  // Set if the end lies in a damaged page, whose last key this is. The other fields precede it.
  std::optional<std::string> damaged_last_key;
};

Task<Result<Boundary>> FindBoundary(ManifestReader& manifest, PrefixPredicate is_included) {
  Boundary boundary;
  const auto try_advance = [&](std::string_view key, const ManifestTotals& totals) {
    if (!is_included(key, boundary.weight + GetWeight(totals))) return false;
    boundary.weight += GetWeight(totals);
    boundary.last_key = key;
    return true;
  };
  ManifestPagePtr page = manifest.root();
  for (size_t index = 0; index < page->children().size();) {
    const ChildPage& child = page->children()[index++];
    if (try_advance(child.summary.last_key, child.summary.totals)) continue;
    Result<ManifestPagePtr> loaded = co_await manifest.LoadPage(child.reference);
    const Status status =
        loaded.and_then([&](const ManifestPagePtr& value) { return value->VerifySummary(child); });
    if (!status && !IsDamage(status.error())) co_return std::unexpected(status.error());
    if (!status) {
      boundary.damaged_last_key = child.summary.last_key;
      co_return boundary;
    }
    page = *std::move(loaded);
    index = 0;
  }
  for (size_t index = 0; index < page->extent_count(); ++index) {
    ManifestTotals totals;
    totals.AddExtent(page->GetKey(index), page->GetExtent(index));
    if (!try_advance(page->GetKey(index), totals)) break;
  }
  co_return boundary;
}

}  // namespace

Task<Result<ShardRange>> FindShardRange(ManifestReader& manifest, std::string prefix,
                                        KeyShard shard) {
  if (shard.index >= shard.count) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "shard_index {} must be less than shard_count {}", shard.index,
                        shard.count);
  }
  ShardRange range;
  if (shard.count == 1) co_return range;
  const auto begin =
      co_await FindBoundary(manifest, [&](std::string_view key, uint64_t) { return key < prefix; });
  const auto end = co_await FindBoundary(manifest, [&](std::string_view key, uint64_t) {
    return key.substr(0, prefix.size()) <= prefix;
  });
  if (!begin || !end) co_return std::unexpected(begin ? end.error() : begin.error());
  if (!prefix.empty() && (begin->damaged_last_key || end->damaged_last_key)) co_return range;
  const auto find_shard_start = [&](uint64_t index) {
    const uint64_t total = end->weight - begin->weight;
    const uint64_t max_weight =
        begin->weight + (total / shard.count * index) + (total % shard.count * index / shard.count);
    return FindBoundary(
        manifest, [max_weight](std::string_view, uint64_t weight) { return weight <= max_weight; });
  };
  const auto first = co_await find_shard_start(shard.index);
  const auto last = co_await find_shard_start(shard.index + 1);
  if (!first || !last) co_return std::unexpected(first ? last.error() : first.error());
  if (shard.index > 0) range.start_after = first->last_key;
  if (shard.index + 1 < shard.count)
    range.last_key = last->damaged_last_key.value_or(last->last_key);
  co_return range;
}

}  // namespace tidepool
