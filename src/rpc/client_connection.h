#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "rpc/frame_reader.h"
#include "rpc/frame_writer.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_connection_pool.h"

namespace tidepool {

// The state behind a ClientCall. Internal to src/rpc.
struct ClientCallState {
  ~ClientCallState();

  std::shared_ptr<ClientConnection> connection;
  CallOptions options;
  uint64_t id = 0;
  FrameWriter::Ticket request_ticket;
  std::vector<FrameWriter::Ticket> payload_tickets;
  std::list<Message> replies;
  size_t queued_bytes = 0;
  std::optional<Status> outcome;  // Set when the call has ended.
  Signal changed;
};

// One connection of an RpcClient, from its first connection attempt or its removal from the
// pool, to its first failure or its return to the pool. Internal to src/rpc.
class ClientConnection {
 public:
  ClientConnection(RpcClient& client, Address address);

  void StartCall(ClientCallState& call, Method method, Message request);
  void SendUpdate(const ClientCallState& call, Buffer header);
  void SendPayload(ClientCallState& call, Buffer payload, TimePoint deadline);
  // Ends an unfinished `call` with `reason` and cancels its handler.
  void CancelCall(ClientCallState& call, Error reason);
  void CancelCalls(const Error& reason);
  // Closes the stream and ends every call with `reason`.
  void Close(Error reason);

  Task<Result<PeerIdentity>> WaitForConnect();
  Task<> WaitForClose();

  [[nodiscard]] ConnectionProgress GetProgress() const;
  [[nodiscard]] bool is_closed() const { return close_reason_.has_value(); }
  // Whether it has been established, and not refused by the server. It stays set after a failure.
  [[nodiscard]] bool is_accepted() const { return is_accepted_; }
  [[nodiscard]] bool is_in_handshake() const { return is_in_handshake_; }
  [[nodiscard]] TimePoint last_call_time() const { return last_call_time_; }

 private:
  bool TryTakePooledConnection();
  Task<> WaitForPooledConnection();
  Task<> RunConnection();
  Task<Status> OpenConnection();
  Task<Result<std::unique_ptr<Stream>>> OpenStream();
  void SendGreeting();
  void HandleGreeting(const Frame& frame);
  [[nodiscard]] bool CanReturnToPool() const;
  void ScheduleReturnToPool();
  Task<> ReturnToPool();
  Task<Error> ReceiveFrames();
  Task<Status> ReceivePayload(Frame& frame);
  void DeliverFrame(Frame frame);
  void SendAcknowledgement();
  void EndCall(ClientCallState& call, Status outcome);

  RpcClient& client_;
  Runtime& runtime_;
  Address address_;
  RpcConnectionPool* pool_;  // Null if the client has none, and for a Unix socket.
  FrameWriter writer_;
  // Its stream and reader are null unless the connection is open.
  RpcConnectionPool::Connection transport_;
  uint64_t initial_received_bytes_ = 0;  // Before this object had the connection.
  uint64_t request_received_bytes_ = 0;  // When the latest call started.
  bool has_sent_request_ = false;
  bool is_waiting_for_pool_ = false;
  bool is_in_handshake_ = false;
  bool is_accepted_ = false;
  std::optional<Error> close_reason_;
  Signal state_changed_;
  std::map<uint64_t, ClientCallState*> calls_;
  uint64_t next_call_id_ = 1;  // Without a pool.
  TimePoint last_call_time_;
  uint64_t unacknowledged_position_ = 0;  // Of the latest reply that requested one, or 0.
  // A payload is received by a task of its own, which ends with the call that it belongs to.
  uint64_t payload_call_id_ = 0;
  TaskGroup payload_task_;
  TaskGroup connection_task_;
  TaskGroup return_task_;
};

}  // namespace tidepool
