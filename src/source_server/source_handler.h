#pragma once

#include <memory>
#include <string>

#include "s3/s3_server.h"
#include "source/directory_store.h"
#include "source_server/listing_cursors.h"
#include "source_server/shared_limiter.h"
#include "source_server/throttle.h"

namespace tidepool {

// Serves one thread's S3 requests. The object KEY of BUCKET is the file DIRECTORY/BUCKET/KEY, and
// every bucket exists.
class SourceHandler {
 public:
  SourceHandler(Runtime& runtime, std::string directory, SharedLimiter& limiter,
                RateWaiter wait_for_rate);

  // Runs until it is cancelled.
  Task<> Serve(std::unique_ptr<Listener> listener);

 private:
  Task<S3Status> HandleRequest(HttpExchange& exchange, const S3Request& request);
  Task<S3Status> RunOperation(HttpExchange& exchange, const S3Request& request, Urgency urgency);
  Task<S3Status> GetObject(HttpExchange& exchange, const HttpTarget& target, std::string key,
                           Urgency urgency);
  Task<Status> SendRange(HttpExchange& exchange, DirectoryStore::OpenedObject& opened,
                         HttpRange range);
  Task<S3Status> PutObject(HttpExchange& exchange, std::string key, Urgency urgency);
  // Returns the checksum of the body.
  Task<Result<uint64_t>> ReceiveBody(HttpExchange& exchange, uint64_t size, Urgency urgency,
                                     DirectoryStore::Upload& upload);
  Task<S3Status> ListObjects(HttpExchange& exchange, const S3Request& request);
  // Applies the rate of `direction`, which is kRead or kWrite, and the shared rate.
  Task<> WaitForBytes(RateKind direction, Urgency urgency, uint64_t byte_count);

  Runtime& runtime_;
  SharedLimiter& limiter_;
  RateWaiter wait_for_rate_;
  DirectoryStore store_;
  ListingCursors cursors_{runtime_.clock()};
};

}  // namespace tidepool
