#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/buffer.h"
#include "control/control_generated.h"
#include "format/members.h"

namespace tidepool {

// Adds the next member of the list, in the order of names, to `update`. Unless `is_changed`, only
// its availability is transferred, as one bit.
void AppendMember(wire::MemberUpdateT& update, const Member& member, bool is_changed,
                  bool is_compact = true);

// A copy of the member list that is kept current with incremental updates. Not thread-safe.
class MemberCache {
 public:
  // Returns the request for the changes since the cached list.
  [[nodiscard]] wire::MemberRequestT MakeRequest() const;

  // Returns whether the list changed. Outdated updates are ignored.
  bool ApplyUpdate(wire::MemberUpdateT update);

  // Returns the wire::MemberUpdate that answers another cache's `request`.
  Buffer GetSerializedUpdate(const wire::MemberRequestT& request);

  [[nodiscard]] const MemberListPtr& list() const { return list_; }
  // Makes the next request fetch the whole list, and accept it whatever its number.
  void Invalidate() { cluster_id_.clear(); }

 private:
  [[nodiscard]] Buffer SerializeUpdate(uint64_t base_number, bool is_compact) const;

  std::string cluster_id_;
  MemberListPtr list_ = std::make_shared<MemberList>();
  uint64_t min_base_number_ = 0;          // Only availability has changed since this list.
  std::map<bool, Buffer> whole_updates_;  // By MemberRequest::is_compact.
};

}  // namespace tidepool
