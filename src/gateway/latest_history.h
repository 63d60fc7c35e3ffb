#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "gateway/idle_timer.h"

namespace tidepool {

// A hash of an S3 client's host and product name.
using S3ClientId = uint64_t;

S3ClientId ComputeS3ClientId(std::string_view peer_address, std::string_view user_agent);

// The objects that each client has recently opened through "latest", and their versions.
// Thread-safe.
class LatestHistory {
 public:
  using ClientDataset = std::pair<S3ClientId, std::string>;

  // Records that the client has opened the keys from `first_key` to `last_key` of version `number`.
  void RecordUse(const ClientDataset& scope, uint64_t number, const std::string& first_key,
                 const std::string& last_key, IdleTimer::Leases& leases);
  // Returns the versions in which the client has opened `key`, oldest first.
  [[nodiscard]] std::vector<uint64_t> FindVersions(const ClientDataset& scope,
                                                   const std::string& key) const;
  void RemoveIdleVersions(const Clock& clock, Duration timeout);

 private:
  struct VersionUse {
    boost::icl::interval_set<std::string> keys;  // A listing adds one interval per page.
    IdleTimer idle_timer;
  };

  mutable std::mutex mutex_;
  std::map<ClientDataset, std::map<uint64_t, VersionUse>> uses_;
};

}  // namespace tidepool
