// Processes share a process pin of their host without a request to the metadata service. Each one
// holds a marker in the kernel, and the node keeps the pin while such a marker exists. Unlike the
// node's state, markers can be neither lost nor outdated while their processes run.
#pragma once

#include <set>
#include <string_view>
#include <variant>

#include "control/batcher.h"
#include "control/control_generated.h"
#include "control/process_identity.h"
#include "io/runtime.h"

namespace tidepool {

enum class PinRole : uint8_t {
  kHolder,   // Marked after the open that created the pin, and until before its release.
  kSharer,   // Marked before the request to share the pin.
  kSession,  // Marked by a running node, with the id of its pin session in place of a pin.
};

uint64_t ComputeMarkerId(std::string_view pin, PinRole role);
ProcessIdentity DecodeHolder(const wire::HolderT& holder);

// The node's view of its machine's markers. Not thread-safe.
class PinMarkers {
 public:
  PinMarkers(Runtime& runtime, const ProcessTable& processes);

  // Lists the markers, which takes tens of milliseconds. A failure changes nothing.
  Task<Status> Refresh() { return refreshes_.Submit({}, {}); }

  // Whether this machine shows markers. No pin may be shared otherwise.
  [[nodiscard]] bool is_supported() const { return is_supported_; }
  // Must precede the reply to a process that shares `pin`.
  void AddSharer(std::string_view pin);
  // False is certain. True may be outdated until the next Refresh().
  [[nodiscard]] bool MayBeShared(std::string_view pin) const;
  // Whether the holder of `pin` had not begun to release it at the last Refresh().
  [[nodiscard]] bool HasHolder(std::string_view pin) const;
  // Each returns true only on proof, and needs no Refresh().
  [[nodiscard]] bool IsHeld(uint64_t id) const;
  [[nodiscard]] bool HasClientEnded(const wire::HolderT& holder) const;

 private:
  Task<Status> ListMarkers();

  Runtime& runtime_;
  const ProcessTable& processes_;
  std::string boot_id_ = processes_.GetOwnIdentity().boot_id;
  bool is_listed_ = false;
  bool is_supported_ = false;
  std::set<uint64_t> ids_;
  std::set<uint64_t> recent_ids_;  // Added since the last listing began.
  Batcher<std::monostate, void> refreshes_;
};

}  // namespace tidepool
