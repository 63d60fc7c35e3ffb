#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/random.h"
#include "read/protocol.h"

namespace tidepool {

enum class OwnerState : uint8_t { kHasBlocks, kFetchesBlocks, kPrefersBypass };

void AppendRelay(wire::FetchReplyT& reply, const std::string& name, uint8_t depth);

// Protects the uplink of a chunk's owner. It remembers who recently requested each chunk, lets the
// owner serve the first few, and sends later ones to earlier ones. A group's tracker does the
// same, and passes on one requester. It performs no I/O.
class Redirector {
 public:
  explicit Redirector(Random& random) : random_(random) {}

  // Records `request`, and returns a Redirect reply, or nothing if it is for the owner.
  // With OwnerState::kPrefersBypass, the first requester of the blocks gets a Bypass reply, and
  // later ones are redirected to it.
  std::optional<wire::FetchReplyT> RouteRequest(const FetchRequest& request, size_t host_count,
                                                TimePoint now,
                                                OwnerState state = OwnerState::kFetchesBlocks);

  // Returns a recent requester that fetched all of `blocks` past this owner, or null.
  [[nodiscard]] const std::string* FindBypassingHost(const ChunkKey& key, BlockMask blocks,
                                                     TimePoint now) const;

 private:
  struct Requester {
    std::string name;
    BlockMask blocks = 0;
    uint32_t rack_id = 0;
    uint64_t cost = 0;  // Grows with its reported upload backlog, its depth and its children.
    uint32_t child_count = 0;
    int depth = 0;  // 0 if the owner serves it.
    TimePoint expiry_time;
  };
  struct ChunkRecord {
    [[nodiscard]] bool HasExpired(TimePoint now) const;

    TimePoint last_request_time;
    TimePoint renewal_time;
    uint32_t served_count = 0;
    bool has_tree_root = false;
    BlockMask requested_blocks = 0;
    BlockMask bypassed_blocks = 0;  // Those that a requester fetched past the owner.
    std::string bypassing_host;     // The latest of those requesters.
    std::vector<Requester> relays;  // The requesters that can take another child.
  };

  ChunkRecord& GetRecord(const ChunkKey& key, TimePoint now);
  // Returns the cheapest of a sample of the relays that cover `request`, or null.
  Requester* SelectRelay(ChunkRecord& record, const wire::FetchRequestT& request,
                         const Requester* primary);

  Random& random_;
  std::unordered_map<ChunkKey, ChunkRecord> records_;
  std::deque<ChunkKey> insertion_order_;
};

}  // namespace tidepool
