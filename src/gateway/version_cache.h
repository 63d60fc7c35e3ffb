#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "gateway/idle_timer.h"
#include "tidepool/client.h"

namespace tidepool {

// Keeps recently used versions open, and so pinned, between requests. Thread-safe.
class VersionCache {
 public:
  explicit VersionCache(Client client) : client_(std::move(client)) {}

  // Returns the version if it is open.
  std::optional<Version> FindVersion(const std::string& dataset, uint64_t number,
                                     IdleTimer::Leases& leases);
  // Returns the open versions by ascending number, without resetting their idle timers.
  [[nodiscard]] std::vector<Version> ListOpenVersions(const std::string& dataset) const;
  // Blocks. `number` must not be kLatestVersion.
  Result<Version> OpenVersion(const std::string& dataset, uint64_t number,
                              IdleTimer::Leases& leases);

  // Blocks. Closes an open version whose content differs from the catalog's, which is possible if
  // the catalog and the source were both restored and no recovery has followed.
  Result<VersionHistory> FetchHistory(const std::string& dataset);

  // Does not block, unlike the destruction of the result, which releases the pins.
  std::vector<Version> RemoveIdleVersions(const Clock& clock, Duration timeout);

  [[nodiscard]] size_t GetPinnedCount() const;
  [[nodiscard]] const Client& client() const { return client_; }

 private:
  struct Entry {
    Version version;
    IdleTimer idle_timer;
  };

  Client client_;
  mutable std::mutex mutex_;
  std::map<std::string, std::map<uint64_t, Entry>> datasets_;
};

}  // namespace tidepool
