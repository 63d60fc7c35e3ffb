#pragma once

#include <filesystem>
#include <functional>

#include "tidepool/version.h"

namespace tidepool {

struct MountOptions {
  std::filesystem::path mountpoint;  // An existing directory.
  bool allow_other_users = false;
  std::function<void()> on_mounted;
  // Reports a signal that arrives before the mount has installed its own handlers.
  std::function<bool()> is_interrupted = [] { return false; };
};

// Serves `version` as a read-only FUSE file system until it is unmounted or the process receives
// SIGINT, SIGTERM or SIGHUP. Then unmounts it and closes `version`.
Status RunMount(Version version, const MountOptions& options);

}  // namespace tidepool
