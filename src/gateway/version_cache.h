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

  // Returns whether this cache has opened `number` and has seen it with two contents, which is
  // possible if the catalog and the source were both restored and no recovery has followed.
  [[nodiscard]] bool IsNumberReused(const std::string& dataset, uint64_t number) const;

  // Blocks. Closes an open version whose content differs from the catalog's. The result's highest
  // number includes the lost versions that this cache has opened.
  Result<VersionHistory> FetchHistory(const std::string& dataset);
  // Blocks. Runs FetchHistory for each dataset that has an open version, and ignores its errors.
  void ValidateOpenVersions();

  // Does not block, unlike the destruction of the result, which releases the pins.
  std::vector<Version> RemoveIdleVersions(const Clock& clock, Duration timeout);

  [[nodiscard]] size_t GetPinnedCount() const;
  [[nodiscard]] const Client& client() const { return client_; }

 private:
  struct Entry {
    Version version;
    IdleTimer idle_timer;
  };

  struct ServedNumber {
    std::string content_id;  // Of the first open.
    bool is_reused = false;
  };

  [[nodiscard]] uint64_t GetHighestServedNumber(const std::string& dataset) const;

  Client client_;
  mutable std::mutex mutex_;
  std::map<std::string, std::map<uint64_t, Entry>> datasets_;
  // Outlasts the open versions, because a client can pause for longer than the pin timeout.
  std::map<std::string, std::map<uint64_t, ServedNumber>> served_numbers_;
};

}  // namespace tidepool
