// Measures the share of chunks whose owner changes when 1% of 4,096 hosts join or are removed.
#include <algorithm>
#include <print>
#include <set>

#include "base/random.h"
#include "base/units.h"
#include "control/member_cache.h"
#include "control/protocol.h"
#include "read/routing/placement.h"

namespace tidepool {
namespace {

constexpr size_t kHostCount = 4096;
constexpr size_t kChangedHostCount = 41;
constexpr size_t kChunkCount = 1'000'000;

// Initial hosts have even indexes, and capacities of 1 to 4 TiB.
Member MakeHost(size_t index, Random& random) {
  const std::string name = std::format("gpu-{:04}", index);
  return {
      .name = name, .addresses = {name + ":7500"}, .capacity = (1 + (random() % 4)) * 1024 * kGiB};
}

Placement ApplyChanges(MemberCache& cache, const std::vector<Member>& changes) {
  wire::MemberUpdateT update{.number = cache.list()->number + 1,
                             .base_number = cache.list()->number};
  for (const Member& member : changes) update.members.push_back(EncodeMember(member));
  cache.ApplyUpdate(std::move(update));
  return Placement(cache.list());
}

void MeasureMovement(uint64_t seed, bool is_join) {
  Random random(seed);
  std::vector<Member> hosts;
  while (hosts.size() < kHostCount) hosts.push_back(MakeHost(2 * hosts.size(), random));
  std::set<size_t> indexes;
  while (indexes.size() < kChangedHostCount) indexes.insert(random() % kHostCount);
  std::vector<Member> changes;
  changes.reserve(indexes.size());
  for (const size_t index : indexes) {
    changes.push_back(is_join ? MakeHost((2 * index) + 1, random) : Member{hosts[index].name});
  }

  MemberCache cache;
  const Placement before = ApplyChanges(cache, hosts);
  const Placement after = ApplyChanges(cache, changes);
  size_t moved_count = 0;
  size_t avoidable_count = 0;
  for (size_t index = 0; index < kChunkCount; ++index) {
    const ChunkKey key{random(), random()};
    const std::string& old_owner = before.FindOwner(key, NodeRole::kHost)->name;
    const std::string& new_owner = after.FindOwner(key, NodeRole::kHost)->name;
    if (old_owner == new_owner) continue;
    ++moved_count;
    if (after.FindMember(old_owner) != nullptr && before.FindMember(new_owner) != nullptr) {
      ++avoidable_count;
    }
  }
  std::println("seed {}, {} hosts {}: {:.3f}% of the chunks move, {} between unchanged hosts", seed,
               kChangedHostCount, is_join ? "join" : "are removed",
               100.0 * static_cast<double>(moved_count) / kChunkCount, avoidable_count);
}

}  // namespace
}  // namespace tidepool

int main() {
  for (const bool is_join : {true, false}) {
    for (const uint64_t seed : {1, 2, 3}) tidepool::MeasureMovement(seed, is_join);
  }
}
