#pragma once

#include <map>
#include <memory>

#include "rpc/frame_reader.h"
#include "rpc/frame_writer.h"
#include "rpc/reply_sender.h"
#include "rpc/rpc_server.h"

namespace tidepool {

// What each server of a stream leaves to the next. Internal to src/rpc, like the next two.
struct ServerConnectionState {
  FrameReader reader;
  ReplySender::State sender;
  std::optional<uint64_t> client_id;  // From the client's greeting, in which 0 is unknown.
};

struct TransferredConnection {
  std::unique_ptr<Stream> stream;  // Detached.
  ServerConnectionState state;
};

// Dispatches the calls of one accepted stream.
class ServerConnection {
 public:
  ServerConnection(RpcServer& server, Stream& stream, ServerConnectionState& state);
  ~ServerConnection();

  // Serves until the stream fails, the client violates the protocol, or it selects a port of the
  // server's group. Returns that port.
  Task<std::optional<uint16_t>> Serve();
  // Sends a heartbeat, and returns true, if the connection has calls and has not written since
  // `silence_start`.
  bool SendHeartbeatIfSilent(TimePoint silence_start);

 private:
  class Call;

  Task<Error> ReceiveFrames();
  void HandleAcknowledgement(const Frame& frame);
  Task<Error> ReleaseStream(uint16_t port);
  Task<Status> ReceiveRequest(Frame request);
  Task<Status> ReceiveCallPayload(FramePrefix prefix);
  Status StartCall(Frame request);

  RpcServer& server_;
  Stream& stream_;
  ServerConnectionState& state_;
  FrameReader& reader_ = state_.reader;
  std::optional<uint16_t> selected_port_;
  FrameWriter writer_;
  ReplySender sender_;
  TimePoint last_write_time_;
  size_t request_bytes_ = 0;
  size_t queued_payload_bytes_ = 0;  // That ServerCall::ReceivePayload() has not yet returned.
  Signal payload_dequeued_;
  std::map<uint64_t, std::unique_ptr<Call>> calls_;
};

}  // namespace tidepool
