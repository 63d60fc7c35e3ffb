#include "control/member_cache.h"

#include <span>
#include <utility>

#include "control/protocol.h"

namespace tidepool {

wire::MemberRequestT MemberCache::MakeRequest() const {
  return {.cluster_id = cluster_id_, .number = list_->number};
}

bool MemberCache::ApplyUpdate(wire::MemberUpdateT update) {
  const uint64_t cached_number = update.cluster_id == cluster_id_ ? list_->number : 0;
  if (update.number <= cached_number || update.base_number > cached_number) return false;

  std::span<const Member> base;
  if (update.base_number != 0) base = list_->members;
  MemberList merged{.number = update.number};
  merged.members.reserve(base.size() + update.members.size());
  auto next = base.begin();
  for (wire::MemberT& change : update.members) {
    for (; next != base.end() && next->name <= change.name; ++next) {
      if (next->name != change.name) merged.members.push_back(*next);
    }
    if (!change.addresses.empty()) merged.members.push_back(DecodeMember(std::move(change)));
  }
  merged.members.insert(merged.members.end(), next, base.end());

  cluster_id_ = std::move(update.cluster_id);
  list_ = std::make_shared<MemberList>(std::move(merged));
  return true;
}

wire::MemberUpdateT MemberCache::MakeUpdate(const wire::MemberRequestT& request) const {
  wire::MemberUpdateT update{.cluster_id = cluster_id_, .number = list_->number};
  if (request.cluster_id == cluster_id_ && request.number >= list_->number) {
    update.base_number = list_->number;
    return update;
  }
  update.members.reserve(list_->members.size());
  for (const Member& member : list_->members) update.members.push_back(EncodeMember(member));
  return update;
}

}  // namespace tidepool
