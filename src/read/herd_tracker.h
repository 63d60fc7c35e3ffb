#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "base/time.h"
#include "format/chunk.h"

namespace tidepool {

enum class RelayDecision : uint8_t {
  kDecline,
  kForward,
  kForwardAndHold,  // The host is expected to read the chunk itself.
};

// One host's view of which dataset versions most hosts are reading at once, and of whether it
// should fetch a chunk for a child in the relay tree. It performs no I/O.
class HerdTracker {
 public:
  // A host with reads of its own relays at most `max_unread_bytes` that it has not read itself.
  explicit HerdTracker(uint64_t max_unread_bytes)
      : max_unread_count_(max_unread_bytes / kChunkSize) {}

  // Records evidence of a herd on the version of `chunk`. It expires unless it is renewed.
  void RecordHerd(const Chunk& chunk, TimePoint now);
  [[nodiscard]] bool IsHerd(const Chunk& chunk, TimePoint now) const;

  // Records that a request for `chunk` was redirected to the host named `relay`.
  void RecordRedirect(const Chunk& chunk, const std::string& relay, TimePoint now);
  [[nodiscard]] const std::string& latest_relay() const { return latest_relay_; }
  // Returns whether the version of `chunk` has a herd or had the latest redirect, recently.
  [[nodiscard]] bool IsHot(const Chunk& chunk, TimePoint now) const;

  void RecordLocalRead(const ChunkKey& key, TimePoint now);

  // Decides whether to fetch an absent chunk for a child. The host refuses if it has read and
  // evicted the chunk, or if the chunks that it relayed were not useful to it: it is slower than
  // its children, or they read other slices.
  RelayDecision DecideRelay(const ChunkKey& key, TimePoint now);

 private:
  using VersionId = std::pair<uint64_t, uint64_t>;  // The dataset id and version number.

  void ForgetEndedHerds(TimePoint now);

  size_t max_unread_count_;
  std::map<VersionId, TimePoint> expiry_by_version_;
  std::string latest_relay_;
  VersionId redirected_version_;
  TimePoint redirect_expiry_;
  TimePoint idle_time_;  // When the host counts as having no reads of its own.
  std::unordered_map<ChunkKey, TimePoint> expiry_by_unread_chunk_;
  std::unordered_set<ChunkKey> read_chunks_;
  std::deque<ChunkKey> read_order_;
};

}  // namespace tidepool
