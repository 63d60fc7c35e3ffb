#include "control/member_cache.h"

#include <climits>
#include <span>
#include <utility>

#include "control/protocol.h"

namespace tidepool {
namespace {

std::vector<Member> MergeMembers(std::span<const Member> base, std::vector<wire::MemberT> changes) {
  std::vector<Member> members;
  members.reserve(base.size() + changes.size());
  auto next = base.begin();
  for (wire::MemberT& change : changes) {
    for (; next != base.end() && next->name <= change.name; ++next) {
      if (next->name != change.name) members.push_back(*next);
    }
    // The check of the member count detects a malformed member.
    Result<Member> member = DecodeMember(std::move(change));
    if (member && !member->addresses.empty()) members.push_back(std::move(*member));
  }
  members.insert(members.end(), next, base.end());
  return members;
}

bool IsBitSet(const std::vector<uint8_t>& bitmap, size_t index) {
  return index / CHAR_BIT < bitmap.size() &&
         (bitmap[index / CHAR_BIT] >> index % CHAR_BIT & 1) != 0;
}

}  // namespace

void AppendMember(wire::MemberUpdateT& update, const Member& member, bool is_changed,
                  bool is_compact) {
  if (is_changed) update.members.push_back(EncodeMember(member, is_compact));
  const size_t index = update.member_count.value_or(0);
  update.member_count = index + 1;
  if (member.is_available) return;
  update.unavailable_bitmap.resize((index / CHAR_BIT) + 1);
  update.unavailable_bitmap.back() |= 1 << index % CHAR_BIT;
}

wire::MemberRequestT MemberCache::MakeRequest() const {
  return {.cluster_id = cluster_id_, .number = list_->number, .is_compact = true};
}

bool MemberCache::ApplyUpdate(wire::MemberUpdateT update) {
  const uint64_t cached_number = update.cluster_id == cluster_id_ ? list_->number : 0;
  if (update.number <= cached_number || update.base_number > cached_number) return false;
  if (update.base_number == 0 || !update.members.empty()) min_base_number_ = update.number;

  std::span<const Member> base;
  if (update.base_number != 0) base = list_->members;
  std::vector<Member> members = MergeMembers(base, std::move(update.members));
  if (update.member_count.value_or(members.size()) != members.size()) {
    // A rollback of the catalog has reused list numbers.
    Invalidate();
    return false;
  }
  for (size_t index = 0; index < update.member_count.value_or(0); ++index)
    members[index].is_available = !IsBitSet(update.unavailable_bitmap, index);

  cluster_id_ = std::move(update.cluster_id);
  list_ = std::make_shared<MemberList>(update.number, std::move(members));
  whole_updates_.clear();
  return true;
}

Buffer MemberCache::GetSerializedUpdate(const wire::MemberRequestT& request) {
  if (request.number != 0 && request.cluster_id == cluster_id_ &&
      request.number >= min_base_number_)
    return SerializeUpdate(min_base_number_, request.is_compact);
  Buffer& update = whole_updates_[request.is_compact];
  if (update.empty()) update = SerializeUpdate(0, request.is_compact);
  return update;
}

Buffer MemberCache::SerializeUpdate(uint64_t base_number, bool is_compact) const {
  wire::MemberUpdateT update{
      .cluster_id = cluster_id_, .number = list_->number, .base_number = base_number};
  if (base_number == 0) update.members.reserve(list_->members.size());
  for (const Member& member : list_->members)
    AppendMember(update, member, base_number == 0, is_compact);
  return Serialize(update);
}

}  // namespace tidepool
