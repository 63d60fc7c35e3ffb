#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <unordered_map>
#include <utility>

#include "format/chunk.h"
#include "io/clock.h"
#include "read/routing/router.h"

namespace tidepool {

enum class RelayDecision : uint8_t {
  kDecline,
  kForward,
  kForwardAndHold,  // The host is expected to read the chunk itself.
};

// One host's view of which other hosts read a dataset version together with it, and of whether it
// should fetch a chunk for a child in a relay tree. It performs no I/O.
class HerdMonitor {
 public:
  // A host with reads of its own relays at most `max_unread_bytes` that it has not read itself.
  HerdMonitor(Clock& clock, uint64_t max_unread_bytes)
      : clock_(clock), max_unread_count_(max_unread_bytes / kChunkSize) {}

  // Records a fetch of `byte_count` bytes of `chunk`, and returns how to route it.
  RelayPlan PlanFetch(const Chunk& chunk, uint64_t byte_count);
  // Returns whether `chunk` is metadata for which PlanFetch would use the tracker.
  [[nodiscard]] bool IsAmongFirstPages(const Chunk& chunk) const;

  // Makes the fetches of a version use `plan`, until its trees are unused for some time.
  void JoinGroup(const Chunk& chunk, RelayPlan plan);
  void RenewGroup(const Chunk& chunk);
  // Records a child's request. A host without a group of its own joins the cluster's trees.
  void RecordRelay(const Chunk& chunk, bool is_cluster_herd);
  // Records that a tree parent declined `chunk`. The host leaves a group whose members decline most
  // of its requests, since they do not read what it reads.
  void RecordDecline(const Chunk& chunk);
  [[nodiscard]] RelayPlan GetGroupPlan(const Chunk& chunk) const;

  // Records that a request for `chunk` was redirected to the host named `relay`.
  void RecordRedirect(const Chunk& chunk, const std::string& relay);
  [[nodiscard]] const std::string& latest_relay() const { return latest_relay_; }
  // Returns whether the version of `chunk` has a reader group or had many of its recent fetches
  // redirected.
  [[nodiscard]] bool IsHot(const Chunk& chunk) const;
  // A node counts as serving a restore for some time after each request with `is_hot`.
  void RecordHotRequest(const Chunk& chunk);
  [[nodiscard]] bool IsServingRestore(const Chunk& chunk) const;

  void RecordLocalRead(const ChunkKey& key);

  // Decides whether to fetch an absent chunk for a child. The host refuses if it has not read the
  // chunks that it relayed: its children are far ahead or behind, or they read other slices.
  RelayDecision DecideRelay(const Chunk& chunk);

 private:
  using VersionId = std::pair<uint64_t, uint64_t>;  // The dataset id and version number.

  // It starts afresh when the host reads the version again after a long pause.
  struct VersionState {
    TimePoint last_use_time;
    size_t metadata_fetch_count = 0;
    size_t bulk_fetch_count = 0;
    size_t recent_fetch_count = 0;
    size_t recent_redirect_count = 0;
    TimePoint redirect_expiry;
    TimePoint hot_request_expiry;
    TimePoint group_expiry;
    RelayPlan group_plan;
    size_t excess_decline_count = 0;  // Each renewal cancels one.
  };

  VersionState& UseVersion(const Chunk& chunk);
  [[nodiscard]] const VersionState* FindVersion(const Chunk& chunk) const;

  Clock& clock_;
  size_t max_unread_count_;
  std::map<VersionId, VersionState> versions_;
  std::string latest_relay_;
  TimePoint idle_time_;  // When the host counts as having no reads of its own.
  std::unordered_map<ChunkKey, TimePoint> expiry_by_unread_chunk_;
};

}  // namespace tidepool
