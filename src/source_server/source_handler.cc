#include "source_server/source_handler.h"

#include <utility>

#include "http/http_server.h"
#include "io/serve.h"
#include "rpc/frame.h"
#include "source_server/s3_handler.h"

namespace tidepool {

SourceHandler::SourceHandler(Runtime& runtime, std::string directory, SharedLimiter& limiter,
                             RateWaiter wait_for_rate)
    : service_(runtime, std::move(directory), limiter, std::move(wait_for_rate)) {}

Task<> SourceHandler::Serve(std::unique_ptr<Listener> listener) {
  return ServeConnections(service_.runtime().clock(), std::move(listener),
                          RpcServerOptions().max_connection_count,
                          std::bind_front(&SourceHandler::ServeStream, this));
}

Task<> SourceHandler::ServeStream(Stream& accepted) {
  PeekableStream stream(accepted);
  const auto first_byte = co_await WithTimeout(service_.runtime().clock(),
                                               HttpServerOptions().idle_timeout, stream.PeekByte());
  if (!first_byte) co_return;
  if (*first_byte == std::byte{kProtocolVersion}) {
    co_await rpc_.ServeStream(stream);
  } else {
    co_await ServeS3Requests(service_, stream);
  }
}

}  // namespace tidepool
