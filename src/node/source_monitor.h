#pragma once

#include <cstddef>
#include <memory>

#include "base/sync.h"
#include "base/task_group.h"
#include "source/source_store.h"

namespace tidepool {

// Checks periodically that a node can read the cluster's current source. One endpoint shows whether
// the node's credentials and mount work, and the metadata nodes check all disks. Reads do not
// depend on the result, because checksums prove their bytes and readers bypass a node that fails
// them. Not thread-safe.
class SourceMonitor {
 public:
  // `source` was opened with `config`.
  SourceMonitor(Runtime& runtime, SourceConfig config, std::unique_ptr<SourceStore> source);

  // Each check first asks for the current identity.
  [[nodiscard]] bool needs_identity() const { return needs_identity_; }
  void SetIdentity(SourceIdentity identity) {
    config_.identity = std::move(identity);
    identity_received_.NotifyAll();
  }
  // The checks of all nodes together keep a constant rate, also when they start at once.
  void SetNodeCount(size_t node_count) { node_count_ = node_count; }

  [[nodiscard]] const Status& last_check() const { return last_check_; }

 private:
  Task<> RunChecks();

  Runtime& runtime_;
  SourceConfig config_;
  std::unique_ptr<SourceStore> source_;
  size_t node_count_ = 1;
  bool needs_identity_ = false;
  Signal identity_received_;
  Status last_check_;
  TaskGroup tasks_;
};

}  // namespace tidepool
