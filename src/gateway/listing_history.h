#pragma once

#include <boost/icl/interval_set.hpp>
#include <compare>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "gateway/idle_timer.h"
#include "gateway/latest_history.h"
#include "tidepool/version.h"

namespace tidepool {

// Identifies a version even if a restore of the source reuses its number.
struct VersionIdentity {
  uint64_t number = 0;
  std::string content_id;

  auto operator<=>(const VersionIdentity&) const = default;
};

// The version in which each client has last listed each key and common prefix of "latest". What a
// client has listed in one version is a "pass", such as the copy of a directory. A pass holds at
// most one entry for each key and common prefix of its version. Thread-safe.
class ListingHistory {
 public:
  using ClientDataset = LatestHistory::ClientDataset;

  // Moves the entries of `page` from the client's other passes to the pass of `version`.
  void RecordPage(const ClientDataset& scope, const VersionIdentity& version, const ListPage& page,
                  IdleTimer::Leases& leases);
  // Returns the version of the pass whose key intervals contain `key`, and renews that pass.
  std::optional<VersionIdentity> FindKeyVersion(const ClientDataset& scope, const std::string& key,
                                                IdleTimer::Leases& leases);
  // Removes the common prefix `prefix` from its pass, and returns that pass's version. The next
  // listing of `prefix` is thus independent of the pass.
  std::optional<VersionIdentity> TakePrefixVersion(const ClientDataset& scope,
                                                   const std::string& prefix);
  // Stops FindKeyVersion from renewing the pass, so that it expires although the client polls.
  void MarkFailed(const ClientDataset& scope, const VersionIdentity& version);
  void RemoveIdlePasses(const Clock& clock, Duration timeout);

 private:
  struct Pass {
    boost::icl::interval_set<std::string> keys;
    std::set<std::string> unlisted_prefixes;
    IdleTimer idle_timer;
    bool has_failed = false;
  };

  std::mutex mutex_;
  std::map<ClientDataset, std::map<VersionIdentity, Pass>> passes_;
};

}  // namespace tidepool
