#pragma once

#include <memory>
#include <string>

#include "control/control_generated.h"
#include "format/members.h"

namespace tidepool {

// A copy of the member list that is kept current with incremental updates.
class MemberCache {
 public:
  // Returns the request for the changes since the cached list.
  [[nodiscard]] wire::MemberRequestT MakeRequest() const;

  // Returns whether the list changed. Outdated updates are ignored.
  bool ApplyUpdate(wire::MemberUpdateT update);

  // Answers another cache's `request` with the whole list, or with no change if it is current.
  [[nodiscard]] wire::MemberUpdateT MakeUpdate(const wire::MemberRequestT& request) const;

  [[nodiscard]] const MemberListPtr& list() const { return list_; }

 private:
  std::string cluster_id_;
  MemberListPtr list_ = std::make_shared<MemberList>();
};

}  // namespace tidepool
