#pragma once

#include <string_view>
#include <vector>

#include "format/members.h"

namespace tidepool {

// Chooses the nodes that receive copies from one node: its successors on a ring of the hosts, in
// other failure domains. A failure domain is a rack, or a host without a `rack` label.
//
// A host's pieces go to the first few successors. One successor would upload all of a lost host's
// state, and with many, almost any two failures would lose a piece.
class ReplicaPlacement {
 public:
  ReplicaPlacement(MemberListPtr members, std::string_view own_name);

  // Returns the available hosts with this one, or 0 if the list lacks it.
  [[nodiscard]] size_t host_count() const { return host_count_; }

  // Returns this node's rack if another failure domain has an available host, or else "".
  [[nodiscard]] std::string GetAvoidableRack() const {
    return other_domain_successors_.empty() ? "" : own_member_->rack;
  }

  // Returns the nodes to try for a further copy of a piece that `holders` have, best first.
  // Consecutive values of `rotation` spread pieces evenly.
  [[nodiscard]] std::vector<const Member*> RankCandidates(const std::vector<std::string>& holders,
                                                          size_t rotation) const;

 private:
  [[nodiscard]] const Member* FindMember(std::string_view name) const;

  MemberListPtr members_;
  size_t host_count_ = 0;
  const Member* own_member_ = nullptr;
  std::vector<const Member*> other_domain_successors_;
  std::vector<const Member*> same_domain_successors_;
};

}  // namespace tidepool
