#pragma once

#include <memory>

#include "base/result.h"
#include "base/task.h"
#include "io/runtime.h"
#include "source_server/source_server_config.h"

namespace tidepool {

class SharedLimiter;
class SourceHandler;

// One thread of `tidepool source`, which serves a directory over a subset of S3. Destroying it
// closes its listener and connections.
class SourceServer {
 public:
  // The servers of one process listen on the same port and pass the same `limiter`.
  static Task<Result<std::unique_ptr<SourceServer>>> Start(
      Runtime& runtime, SourceServerConfig config, std::shared_ptr<SharedLimiter> limiter = {});

  SourceServer(Clock& clock, std::unique_ptr<Listener> listener,
               std::unique_ptr<SourceHandler> handler);
  ~SourceServer();

  [[nodiscard]] const Address& address() const { return address_; }
  // The current limits and the counters.
  SharedLimiter& limiter();

 private:
  Address address_;
  std::unique_ptr<SourceHandler> handler_;
  TaskGroup tasks_;
};

// Serves until SIGINT or SIGTERM.
Status RunSourceServer(const SourceServerConfig& config);

}  // namespace tidepool
