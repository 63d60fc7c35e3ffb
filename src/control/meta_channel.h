#pragma once

#include <type_traits>
#include <vector>

#include "control/protocol.h"

namespace tidepool {

// Calls one of several equivalent servers. A slow call continues while its server answers pings,
// so a paused server is detected without a limit on the time that real work may take. Retryable
// errors move the channel to the next server. Not thread-safe.
class MetaChannel {
 public:
  // With a zero `retry_timeout`, each call makes one attempt.
  MetaChannel(Runtime& runtime, RpcClient& rpc, std::vector<Address> addresses,
              Duration retry_timeout);

  template <typename Request, typename Reply>
  Task<Result<Reply>> Call(ControlMethod<Request, Reply> method,
                           std::type_identity_t<Request> request) {
    co_return DecodeReply<Reply>(
        co_await CallWithRetries(method.GetId(), Serialize(request), method.duration));
  }

 private:
  Task<Result<Message>> CallWithRetries(Method method, Buffer request, CallDuration duration);
  // Ends, with an error, only if the server sends nothing for `ping_timeout` after a ping.
  Task<Result<Message>> MonitorServer(Address address, Duration ping_timeout);

  Runtime& runtime_;
  RpcClient& rpc_;
  std::vector<Address> addresses_;
  Duration retry_timeout_;
  size_t server_index_ = 0;
};

}  // namespace tidepool
