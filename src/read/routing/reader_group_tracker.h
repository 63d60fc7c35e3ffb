#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "base/time.h"
#include "format/chunk.h"
#include "read/routing/router.h"

namespace tidepool {

enum class RelayDecision : uint8_t {
  kDecline,
  kForward,
  kForwardAndHold,  // The host is expected to read the chunk itself.
};

// One host's view of which other hosts read a dataset version together with it, and of whether it
// should fetch a chunk for a child in a relay tree. It performs no I/O.
class ReaderGroupTracker {
 public:
  using VersionId = std::pair<uint64_t, uint64_t>;  // The dataset id and version number.

  // A host with reads of its own relays at most `max_unread_bytes` that it has not read itself.
  explicit ReaderGroupTracker(uint64_t max_unread_bytes)
      : max_unread_count_(max_unread_bytes / kChunkSize) {}

  // Records a fetch of `byte_count` bytes of `chunk`, and returns how to route it.
  RelayPlan PlanFetch(const Chunk& chunk, uint64_t byte_count, TimePoint now);

  // Replaces the plan of a version with that of a declared group.
  void RecordDeclaration(VersionId id, RelayPlan plan, TimePoint now);
  // Records that `cohort`, or the whole cluster if it is null, reads the version of `chunk`. The
  // herd expires unless it is renewed.
  void RecordHerd(const Chunk& chunk, CohortPtr cohort, TimePoint now);
  void RenewHerd(const Chunk& chunk, TimePoint now);
  // Records that a tree parent declined `chunk`. The host leaves a cohort whose members decline
  // most of its requests, since they no longer read what it reads.
  void RecordDecline(const Chunk& chunk, TimePoint now);
  [[nodiscard]] bool IsHerd(const Chunk& chunk, TimePoint now) const;
  [[nodiscard]] bool IsClusterHerd(const Chunk& chunk, TimePoint now) const;

  // Records that a request for `chunk` was redirected to the host named `relay`.
  void RecordRedirect(const Chunk& chunk, const std::string& relay, TimePoint now);
  [[nodiscard]] const std::string& latest_relay() const { return latest_relay_; }
  // Returns whether the version of `chunk` has a herd or had many of its recent fetches redirected.
  [[nodiscard]] bool IsHot(const Chunk& chunk, TimePoint now) const;
  // A node counts as serving a restore for some time after each request with `is_hot`.
  void RecordHotRequest(const Chunk& chunk, TimePoint now);
  [[nodiscard]] bool IsServingRestore(const Chunk& chunk, TimePoint now) const;

  void RecordLocalRead(const ChunkKey& key, TimePoint now);

  // Decides whether to fetch an absent chunk for a child. The host refuses if it has read and
  // evicted the chunk, or if the chunks that it relayed were not useful to it: it is slower than
  // its children, or they read other slices.
  RelayDecision DecideRelay(const Chunk& chunk, TimePoint now);

 private:
  // It starts afresh when the host reads the version again after a long pause.
  struct VersionState {
    TimePoint last_use_time;
    size_t metadata_fetch_count = 0;
    size_t bulk_fetch_count = 0;
    size_t recent_fetch_count = 0;
    size_t recent_redirect_count = 0;
    TimePoint redirect_expiry;
    TimePoint hot_request_expiry;
    TimePoint herd_expiry;
    CohortPtr cohort;
    size_t excess_decline_count = 0;  // Each renewal cancels one.
  };

  VersionState& UseVersion(const Chunk& chunk, TimePoint now);
  [[nodiscard]] const VersionState* FindVersion(const Chunk& chunk) const;
  void ExtendHerd(VersionState& version, TimePoint now);
  void ForgetEndedHerds(TimePoint now);

  size_t max_unread_count_;
  std::map<VersionId, VersionState> versions_;
  std::string latest_relay_;
  std::optional<TimePoint> latest_herd_expiry_;  // Of any version.
  TimePoint idle_time_;  // When the host counts as having no reads of its own.
  std::unordered_map<ChunkKey, TimePoint> expiry_by_unread_chunk_;
  std::unordered_set<ChunkKey> read_chunks_;
  std::deque<ChunkKey> read_order_;
};

}  // namespace tidepool
