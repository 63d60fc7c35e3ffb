#pragma once

#include <map>
#include <memory>

#include "rpc/frame_writer.h"
#include "rpc/reply_sender.h"
#include "rpc/rpc_server.h"

namespace tidepool {

// Dispatches the calls of one accepted stream. Internal to src/rpc.
class ServerConnection {
 public:
  ServerConnection(RpcServer& server, Stream& stream);
  ~ServerConnection();

  // Serves until the stream fails or the client violates the protocol.
  Task<Error> Serve();

 private:
  class Call;

  Task<Error> ReceiveFrames();
  Status StartCall(Frame request);

  RpcServer& server_;
  Stream& stream_;
  FrameWriter writer_;
  ReplySender sender_;
  size_t request_bytes_ = 0;
  std::map<uint64_t, std::unique_ptr<Call>> calls_;
};

}  // namespace tidepool
