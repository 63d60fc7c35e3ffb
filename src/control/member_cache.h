#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "control/control_generated.h"
#include "format/members.h"

namespace tidepool {

// The lists in which a member last changed.
struct MemberChangeNumbers {
  uint64_t list_number = 0;
  uint64_t description_number = 0;  // Ignores changes of only the availability.
};

// Builds the update from the list `base_number`, or the whole list if that is 0. Changes of
// availability become a bitmap, or members if those are smaller and the caller `is_compact`.
class MemberUpdateBuilder {
 public:
  MemberUpdateBuilder(std::string cluster_id, uint64_t number, uint64_t base_number,
                      bool is_compact);

  // Takes every member in the order of names, and the removed ones without addresses.
  void AddMember(const Member& member, MemberChangeNumbers numbers);
  // The added members must still exist.
  Buffer Finish();

 private:
  wire::MemberUpdateT update_;
  bool is_compact_;
  uint32_t unavailable_count_ = 0;
  std::vector<const Member*> changed_members_;
};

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
  // Records how `list` differs from the cached one, apart from the members that its update names.
  void RecordAvailabilityChanges(const MemberList& list);
  [[nodiscard]] Buffer SerializeUpdate(uint64_t base_number, bool is_compact) const;

  std::string cluster_id_;
  MemberListPtr list_ = std::make_shared<MemberList>();
  uint64_t min_base_number_ = 0;
  std::map<std::string, MemberChangeNumbers> changes_;  // Since that list, by name.
  std::map<bool, Buffer> whole_updates_;                // By MemberRequest::is_compact.
};

}  // namespace tidepool
