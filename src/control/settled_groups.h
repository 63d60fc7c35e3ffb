#pragma once

#include <string_view>
#include <utility>
#include <vector>

#include "control/control_generated.h"

namespace tidepool {

// The ids of the pin groups whose outcome a node knows: it holds them, has released them, or never
// delivered them to a client. This distinguishes a released pin that a rollback of the catalog
// brought back from a live pin that an old state file lacks.
//
// An id is "PREFIX-NUMBER", with one prefix for each process of the node. Only the prefixes of the
// latest processes are kept.
class SettledGroups {
 public:
  explicit SettledGroups(std::vector<wire::GroupSequenceT> sequences = {})
      : sequences_(std::move(sequences)) {}

  // Adds `group_id` and the lower numbers of its prefix.
  void AddThrough(std::string_view group_id);
  [[nodiscard]] bool Contains(std::string_view group_id) const;

  [[nodiscard]] const std::vector<wire::GroupSequenceT>& sequences() const { return sequences_; }

 private:
  std::vector<wire::GroupSequenceT> sequences_;  // Oldest first.
};

}  // namespace tidepool
