#include "control/member_cache.h"

#include <algorithm>
#include <climits>
#include <deque>
#include <span>
#include <utility>

#include "control/protocol.h"

namespace tidepool {
namespace {

constexpr size_t kTypicalEncodedMemberSize = 128;
constexpr size_t kMaxRemovedMemberCount = 1024;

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

MemberUpdateBuilder::MemberUpdateBuilder(std::string cluster_id, uint64_t number,
                                         uint64_t base_number, bool is_compact)
    : update_{.cluster_id = std::move(cluster_id), .number = number, .base_number = base_number},
      is_compact_(is_compact) {}

void MemberUpdateBuilder::AddMember(const Member& member, MemberChangeNumbers numbers) {
  const uint64_t base_number = update_.base_number;
  const bool is_listed = !member.addresses.empty();
  if (base_number == 0 ? is_listed : numbers.description_number > base_number)
    update_.members.push_back(EncodeMember(member, is_compact_));
  if (base_number != 0 && numbers.list_number > base_number) changed_members_.push_back(&member);
  if (!is_listed) return;
  const size_t index = update_.member_count.value_or(0);
  update_.member_count = index + 1;
  if (member.is_available) return;
  ++unavailable_count_;
  update_.unavailable_bitmap.resize((index / CHAR_BIT) + 1);
  update_.unavailable_bitmap.back() |= 1 << index % CHAR_BIT;
}

Buffer MemberUpdateBuilder::Finish() {
  if (is_compact_ && update_.base_number != 0 &&
      (changed_members_.size() - update_.members.size()) * kTypicalEncodedMemberSize <
          update_.unavailable_bitmap.size()) {
    update_.members.clear();
    for (const Member* member : changed_members_) update_.members.push_back(EncodeMember(*member));
    update_.unavailable_bitmap.clear();
    update_.unavailable_count = unavailable_count_;
  }
  return Serialize(update_);
}

wire::MemberRequestT MemberCache::MakeRequest() const {
  return {.cluster_id = cluster_id_, .number = list_->number, .is_compact = true};
}

bool MemberCache::ApplyUpdate(wire::MemberUpdateT update) {
  const uint64_t cached_number = update.cluster_id == cluster_id_ ? list_->number : 0;
  if (update.number <= cached_number || update.base_number > cached_number) return false;

  std::span<const Member> base;
  if (update.base_number != 0) {
    base = list_->members;
    for (const wire::MemberT& member : update.members)
      changes_[member.name] = {update.number, update.number};
  }
  MemberList list{update.number, MergeMembers(base, std::move(update.members))};
  std::vector<Member>& members = list.members;
  const size_t unavailable_count = std::ranges::count(members, false, &Member::is_available);
  if (update.member_count.value_or(members.size()) != members.size() ||
      update.unavailable_count.value_or(unavailable_count) != unavailable_count) {
    // A rollback of the catalog has reused list numbers.
    Invalidate();
    return false;
  }
  if (!update.unavailable_count) {
    for (size_t index = 0; index < update.member_count.value_or(0); ++index)
      members[index].is_available = !IsBitSet(update.unavailable_bitmap, index);
  }

  if (update.base_number == 0 || changes_.size() > members.size() + kMaxRemovedMemberCount) {
    // After a rollback, other caches may hold a different list under any number that this one had.
    const bool is_other_cluster = !cluster_id_.empty() && update.cluster_id != cluster_id_;
    min_base_number_ = is_other_cluster
                           ? update.number
                           : std::max({update.number, list_->number + 1, min_base_number_});
    changes_.clear();
  } else {
    RecordAvailabilityChanges(list);
  }
  cluster_id_ = std::move(update.cluster_id);
  list_ = std::make_shared<MemberList>(std::move(list));
  whole_updates_.clear();
  return true;
}

void MemberCache::RecordAvailabilityChanges(const MemberList& list) {
  auto previous = list_->members.begin();
  for (const Member& member : list.members) {
    while (previous != list_->members.end() && previous->name < member.name) ++previous;
    if (previous != list_->members.end() && previous->is_available != member.is_available)
      changes_[member.name].list_number = list.number;
  }
}

Buffer MemberCache::GetSerializedUpdate(const wire::MemberRequestT& request) {
  if (request.number != 0 && request.cluster_id == cluster_id_ &&
      request.number >= min_base_number_)
    return SerializeUpdate(std::min(request.number, list_->number), request.is_compact);
  Buffer& update = whole_updates_[request.is_compact];
  if (update.empty()) update = SerializeUpdate(0, request.is_compact);
  return update;
}

Buffer MemberCache::SerializeUpdate(uint64_t base_number, bool is_compact) const {
  MemberUpdateBuilder builder(cluster_id_, list_->number, base_number, is_compact);
  if (base_number != 0 && base_number == list_->number) return builder.Finish();
  std::deque<Member> removed_members;
  auto next = list_->members.begin();
  const auto end = list_->members.end();
  for (const auto& [name, numbers] : changes_) {
    for (; next != end && next->name < name; ++next) builder.AddMember(*next, {});
    const bool is_listed = next != end && next->name == name;
    builder.AddMember(is_listed ? *next++ : removed_members.emplace_back(name), numbers);
  }
  for (; next != end; ++next) builder.AddMember(*next, {});
  return builder.Finish();
}

}  // namespace tidepool
