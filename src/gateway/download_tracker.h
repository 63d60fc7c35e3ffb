#pragma once

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "s3/listing.h"
#include "s3/s3_error.h"
#include "s3/s3_server.h"

namespace tidepool {

// Follows the downloads of s3transfer (boto3, the AWS CLI) through "latest". It sends a HEAD and
// then, for a small object, a GET without a condition. If that response breaks, it repeats only the
// GET and keeps the bytes that it has. A GET without a HEAD of its own is therefore a retry, which
// must not get other content. Thread-safe.
class DownloadTracker {
 public:
  // Records a GET or HEAD that has resolved to `object`. Fails if it may continue other content.
  S3Status AdmitRequest(const HttpExchange& exchange, const S3Request& request,
                        const S3ObjectInfo& object, const Clock& clock);

 private:
  struct PendingHead {
    uint64_t client_id = 0;
    TimePoint expiration_time;
  };

  struct Entry {
    std::vector<PendingHead> heads;  // Those whose GET has not arrived, oldest first.
    std::string etag;                // Of the last GET.
    TimePoint last_get_time = TimePoint::min();
    TimePoint last_other_get_time = TimePoint::min();  // Of content other than `etag`.
    TimePoint expiration_time;
  };

  std::mutex mutex_;
  std::unordered_map<uint64_t, Entry> entries_;  // By the hash of the request's path.
  TimePoint next_cleanup_time_;
};

}  // namespace tidepool
