#include "control/settled_groups.h"

#include <algorithm>
#include <charconv>

namespace tidepool {
namespace {

constexpr size_t kMaxSequenceCount = 32;

// Returns the sequence that ends with `group_id`. It is empty if `group_id` has no number.
wire::GroupSequenceT ParseSequence(std::string_view group_id) {
  wire::GroupSequenceT sequence{.id_prefix =
                                    std::string(group_id.substr(0, group_id.rfind('-') + 1))};
  std::from_chars(group_id.begin() + sequence.id_prefix.size(), group_id.end(), sequence.count);
  return sequence;
}

}  // namespace

void SettledGroups::AddThrough(std::string_view group_id) {
  wire::GroupSequenceT added = ParseSequence(group_id);
  const auto known =
      std::ranges::find(sequences_, added.id_prefix, &wire::GroupSequenceT::id_prefix);
  if (known != sequences_.end()) {
    known->count = std::max(known->count, added.count);
    return;
  }
  if (sequences_.size() == kMaxSequenceCount) sequences_.erase(sequences_.begin());
  sequences_.push_back(std::move(added));
}

bool SettledGroups::Contains(std::string_view group_id) const {
  const wire::GroupSequenceT group = ParseSequence(group_id);
  const auto known =
      std::ranges::find(sequences_, group.id_prefix, &wire::GroupSequenceT::id_prefix);
  return known != sequences_.end() && group.count != 0 && group.count <= known->count;
}

}  // namespace tidepool
