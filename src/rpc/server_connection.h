#pragma once

#include <map>
#include <memory>

#include "rpc/frame_reader.h"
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
  // Sends a heartbeat, and returns true, if the connection has calls and has not written since
  // `silence_start`.
  bool SendHeartbeatIfSilent(TimePoint silence_start);

 private:
  class Call;

  Task<Error> ReceiveFrames();
  Task<Status> ReceiveRequest(FrameReader& reader, Frame request);
  Task<Status> ReceiveCallPayload(FrameReader& reader, FramePrefix prefix);
  Status StartCall(Frame request);

  RpcServer& server_;
  Stream& stream_;
  FrameWriter writer_;
  ReplySender sender_;
  TimePoint last_write_time_;
  size_t request_bytes_ = 0;
  size_t queued_payload_bytes_ = 0;  // That ServerCall::ReceivePayload() has not yet returned.
  Signal payload_dequeued_;
  std::map<uint64_t, std::unique_ptr<Call>> calls_;
};

}  // namespace tidepool
