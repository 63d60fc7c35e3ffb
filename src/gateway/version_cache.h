#pragma once

#include <condition_variable>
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

// Keeps recently used versions open, and so pinned, between requests. After a restore of the
// source, the catalog can give a number to other content. The open version is then "replaced": it
// is never returned again. Thread-safe.
class VersionCache {
 public:
  // How long open versions are served without comparing them with the catalog.
  static constexpr Duration kValidationInterval = 1s;
  // How long a request waits for that comparison. Open versions stay readable without the catalog.
  static constexpr Duration kValidationTimeout = 250ms;

  explicit VersionCache(Client client) : client_(std::move(client)) {}

  // Returns the version if it is open.
  std::optional<Version> FindVersion(const std::string& dataset, uint64_t number,
                                     IdleTimer::Leases& leases);
  // Returns the open versions by ascending number, without resetting their idle timers.
  [[nodiscard]] std::vector<Version> ListOpenVersions(const std::string& dataset) const;
  // Blocks. `number` must not be kLatestVersion.
  Result<Version> OpenVersion(const std::string& dataset, uint64_t number,
                              IdleTimer::Leases& leases);

  // Blocks. Marks the open versions whose content differs from the catalog's as replaced. The
  // result's `highest_number` includes open versions that the catalog has lost.
  Result<VersionHistory> FetchHistory(const std::string& dataset);
  // Returns whether `number` has been replaced, until the previous content's idle timeout.
  [[nodiscard]] bool IsReplaced(const std::string& dataset, uint64_t number) const;

  [[nodiscard]] bool IsValidationDue(const std::string& dataset) const;
  // Blocks. Calls FetchHistory, or waits up to kValidationTimeout for a concurrent validation.
  Status ValidateVersions(const std::string& dataset);
  void PostponeValidation(const std::string& dataset);

  // Does not block, unlike the destruction of the result, which releases the pins.
  std::vector<Version> RemoveIdleVersions(const Clock& clock, Duration timeout);

  [[nodiscard]] size_t GetPinnedCount() const;
  [[nodiscard]] const Client& client() const { return client_; }

 private:
  struct Entry {
    Version version;
    IdleTimer idle_timer;
  };

  struct DatasetEntries {
    std::map<uint64_t, Entry> current;
    std::multimap<uint64_t, Entry> replaced;
    TimePoint next_validation_time = std::chrono::steady_clock::now() + kValidationInterval;
    bool is_validating = false;
  };

  Client client_;
  mutable std::mutex mutex_;
  std::condition_variable validation_finished_;
  std::map<std::string, DatasetEntries> datasets_;
};

}  // namespace tidepool
