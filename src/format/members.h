#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "format/address_list.h"
#include "format/stripe.h"

namespace tidepool {

enum class NodeRole : uint8_t { kHost, kRegional };

struct Member {
  // Unique, and stable across restarts and address changes. Placement hashes it.
  std::string name;
  NodeRole role = NodeRole::kHost;
  // One per shard, indexed by GetShardIndex. Never empty.
  AddressList addresses;
  std::string rack;
  // The cache size in bytes, which is the member's weight in placement.
  uint64_t capacity = 0;
  // False while the node is briefly absent: it keeps its position, and readers skip it.
  bool is_available = true;

  [[nodiscard]] uint32_t GetStripeSize() const {
    return ComputeStripeSize(capacity / std::max<size_t>(addresses.size(), 1));
  }
  bool operator==(const Member&) const = default;
};

struct MemberList {
  uint64_t number = 0;          // Increases with each change.
  std::vector<Member> members;  // Sorted by name.
};

using MemberListPtr = std::shared_ptr<const MemberList>;

}  // namespace tidepool
