#pragma once

#include <memory>

#include "base/result.h"
#include "base/task.h"
#include "io/runtime.h"
#include "source_server/shared_limiter.h"
#include "source_server/source_handler.h"
#include "source_server/source_server_config.h"

namespace tidepool {

// A single-threaded `tidepool source`, which serves a directory over a subset of S3. Destroying it
// closes its listener and connections.
class SourceServer {
 public:
  static Task<Result<std::unique_ptr<SourceServer>>> Start(Runtime& runtime,
                                                           SourceServerConfig config);
  SourceServer(Runtime& runtime, const SourceServerConfig& config,
               std::unique_ptr<Listener> listener);

  [[nodiscard]] const Address& address() const { return address_; }
  // The current limits and the counters.
  SharedLimiter& limiter() { return limiter_; }

 private:
  Address address_;
  SharedLimiter limiter_;
  Throttle throttle_;
  SourceHandler handler_;
  TaskGroup tasks_;
};

// Serves on `config.thread_count` threads until SIGINT or SIGTERM.
Status RunSourceServer(const SourceServerConfig& config);

}  // namespace tidepool
