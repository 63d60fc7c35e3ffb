#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/time.h"

namespace tidepool {

// A hash of an S3 client's host and product name. It is short so that it bounds the history.
// Clients that share an id share a history, which can refuse a request but cannot mix versions.
using S3ClientId = uint16_t;

S3ClientId ComputeS3ClientId(std::string_view peer_address, std::string_view user_agent);

// The versions that "latest" has recently meant to each client. Thread-safe.
class LatestHistory {
 public:
  void RecordUse(S3ClientId client_id, const std::string& dataset, uint64_t number, TimePoint now);
  // Returns the version numbers in ascending order.
  [[nodiscard]] std::vector<uint64_t> GetVersions(S3ClientId client_id,
                                                  const std::string& dataset) const;
  void ExpireBefore(TimePoint cutoff);

 private:
  mutable std::mutex mutex_;
  std::map<std::tuple<S3ClientId, std::string, uint64_t>, TimePoint> last_use_times_;
};

}  // namespace tidepool
