#pragma once

#include <cstdint>
#include <string_view>

#include "base/scheduler.h"

namespace tidepool {

// A host's unfinished requests to tree parents. They show when one edge limits the host's rate: the
// reads need both trees equally, so the read window collects on the slower edge.
class TreeEdges {
 public:
  // Counts from AddRequest() until it is destroyed.
  struct Request : ListNode {
    std::string_view parent_name;
    uint64_t byte_count = 0;
    bool is_parent_waiting = false;  // The delay is above the parent.
  };

  void AddRequest(Request& request) { requests_.push_back(request); }

  // Returns whether most of the host's `download_backlog` is ready at the parent, but not yet sent.
  [[nodiscard]] bool IsCongested(std::string_view parent_name, uint64_t download_backlog) const {
    uint64_t queued_bytes = 0;
    for (const Request& request : requests_) {
      if (request.parent_name == parent_name && !request.is_parent_waiting) {
        queued_bytes += request.byte_count;
      }
    }
    return queued_bytes >= kMinCongestedBytes && queued_bytes > download_backlog * 2 / 3;
  }

 private:
  static constexpr uint64_t kMinCongestedBytes = 6 << 20;

  IntrusiveList<Request> requests_;
};

}  // namespace tidepool
