#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>

#include "base/time.h"

namespace tidepool {

// A hash of an S3 client's host and product name. It is short so that it bounds the history.
// Clients that share an id share a history, which can refuse a request but cannot mix versions.
using S3ClientId = uint16_t;

S3ClientId ComputeS3ClientId(std::string_view peer_address, std::string_view user_agent);

// The versions that "latest" has recently meant to each client. Thread-safe.
class LatestHistory {
 public:
  struct Entry {
    std::map<uint64_t, TimePoint> last_use_times;  // By version number.
    bool is_expired = false;
  };

  void RecordUse(S3ClientId client_id, const std::string& dataset, uint64_t number, TimePoint now);
  [[nodiscard]] Entry GetEntry(S3ClientId client_id, const std::string& dataset) const;
  // Drops the versions last used before `cutoff`. A client's last version is only marked expired,
  // so that a download that resumes much later is still recognized.
  void ExpireBefore(TimePoint cutoff);

 private:
  mutable std::mutex mutex_;
  std::map<std::pair<S3ClientId, std::string>, Entry> entries_;
};

}  // namespace tidepool
