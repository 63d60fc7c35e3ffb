#pragma once

#include <memory>
#include <string>

#include "source_server/object_service.h"
#include "source_server/rpc_handler.h"

namespace tidepool {

// Serves one thread's connections. Each speaks RPC or HTTP, which its first byte shows.
class SourceHandler {
 public:
  SourceHandler(Runtime& runtime, std::string directory, SharedLimiter& limiter,
                RateWaiter wait_for_rate);

  // Runs until it is cancelled.
  Task<> Serve(std::unique_ptr<Listener> listener);

 private:
  Task<> ServeStream(Stream& accepted);

  ObjectService service_;
  RpcHandler rpc_{service_};
};

}  // namespace tidepool
