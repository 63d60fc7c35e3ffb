#include "rpc/server_connection.h"

#include <cstring>
#include <functional>
#include <list>
#include <optional>
#include <utility>

namespace tidepool {
namespace {

// Notifications are dropped while this many frames wait for a client that does not read.
constexpr size_t kMaxQueuedFrameCount = 32768;
constexpr size_t kMaxUpdateSize = 4096;
constexpr size_t kMaxQueuedPayloadBytes = 512 << 10;

Frame MakeErrorFrame(uint64_t call_id, const Error& error) {
  return {{.type = FrameType::kError, .code = std::to_underlying(error.code), .call_id = call_id},
          {Buffer::FromString(error.message.substr(0, kMaxMessageHeaderSize))}};
}

}  // namespace

class ServerConnection::Call final : public ServerCall {
 public:
  Call(ServerConnection& connection, Frame request, const StreamHandler& handler)
      : connection_(connection), id_(request.prefix.call_id), request_(std::move(request.message)) {
    connection_.request_bytes_ += request_.size();
    ++connection_.server_.call_count_;
    task_.Spawn(RunHandler(handler));
    connection_.server_.StartHeartbeats();
  }

  ~Call() override {
    while (!payloads_.empty()) DequeuePayload();
    connection_.request_bytes_ -= request_.size();
    --connection_.server_.call_count_;
    connection_.server_.call_ended_.NotifyAll();
  }

  [[nodiscard]] const Message& request() const override { return request_; }
  [[nodiscard]] const PeerIdentity& peer() const override { return connection_.stream_.peer(); }
  [[nodiscard]] uint64_t GetClientId() const override {
    const uint64_t id = connection_.state_.client_id.value_or(0);
    return id != 0 ? id : reinterpret_cast<uintptr_t>(&peer());
  }

  Task<> Send(Message reply, TimePoint deadline) override {
    return SendFrame(FrameType::kReply, std::move(reply), deadline);
  }

  Task<> SendLast(Message reply, TimePoint deadline) override {
    has_sent_last_reply_ = true;
    return SendFrame(FrameType::kLastReply, std::move(reply), deadline);
  }

  [[nodiscard]] size_t GetPreferredPayloadSize() const override {
    return connection_.sender_.GetPreferredPayloadSize();
  }

  void SetLastReply(Message reply, TimePoint deadline) override {
    last_reply_ = std::move(reply);
    last_reply_deadline_ = deadline;
  }

  [[nodiscard]] Duration GetBlockedDuration() const override {
    if (!connection_.writer_.is_writing()) return 0s;
    return connection_.server_.runtime_.clock().Now() - connection_.last_write_time_;
  }

  void Abort(Buffer header) override {
    FrameWriter& writer = connection_.writer_;
    if (status_ticket_) writer.Remove(*status_ticket_);
    writer.Enqueue({{.type = FrameType::kLastReply, .call_id = id_}, {std::move(header)}},
                   FrameWriter::kUrgent);
    connection_.calls_.extract(id_);  // Destroys this object.
  }

  void Notify(Buffer header) override { EnqueueNotification(std::move(header)); }

  void NotifyStatus(Buffer header) override {
    if (status_ticket_) connection_.writer_.Remove(*status_ticket_);
    status_ticket_ = EnqueueNotification(std::move(header));
  }

  void SetUpdateHandler(std::function<void(ByteView)> handler) override {
    update_handler_ = std::move(handler);
    if (auto update = std::exchange(early_update_, std::nullopt)) DeliverUpdate(std::move(*update));
  }

  void DeliverUpdate(Buffer header) {
    if (update_handler_) {
      update_handler_(header.span());
    } else {
      early_update_ = std::move(header);
    }
  }

  Task<Buffer> ReceivePayload() override {
    accepts_payloads_ = true;
    while (payloads_.empty()) co_await payload_queued_.Wait();
    co_return DequeuePayload();
  }

  void DeliverPayload(Buffer payload) {
    if (!accepts_payloads_) return;
    connection_.queued_payload_bytes_ += sizeof(Buffer) + payload.size();
    payloads_.push_back(std::move(payload));
    payload_queued_.NotifyAll();
  }

 private:
  Buffer DequeuePayload() {
    Buffer payload = std::move(payloads_.front());
    payloads_.pop_front();
    connection_.queued_payload_bytes_ -= sizeof(Buffer) + payload.size();
    connection_.payload_dequeued_.NotifyAll();
    return payload;
  }

  Task<> RunHandler(const StreamHandler& handler) {
    Status status = co_await handler(*this);
    update_handler_ = nullptr;
    if (status && last_reply_) {
      status = CheckMessageSize(last_reply_->header.size(), last_reply_->payload.size());
    }
    if (!status) {
      co_await connection_.writer_.Send(MakeErrorFrame(id_, status.error()), FrameWriter::kUrgent);
    } else if (last_reply_) {
      co_await SendFrame(FrameType::kLastReply, std::move(*last_reply_), last_reply_deadline_);
    } else if (!has_sent_last_reply_) {
      co_await SendFrame(FrameType::kEnd, Message(), FrameWriter::kUrgent);
    }
    connection_.calls_.extract(id_);  // Destroys this object.
  }

  std::optional<FrameWriter::Ticket> EnqueueNotification(Buffer header) {
    if (connection_.writer_.queued_count() >= kMaxQueuedFrameCount) return std::nullopt;
    return connection_.writer_.Enqueue(
        {{.type = FrameType::kReply, .call_id = id_}, {std::move(header)}}, FrameWriter::kUrgent);
  }

  Task<> SendFrame(FrameType type, Message message, TimePoint deadline) {
    if (message.payload.empty()) deadline = FrameWriter::kUrgent;
    FramePrefix prefix{.type = type, .call_id = id_};
    if (connection_.sender_.IsZeroCopyCandidate(message.payload)) {
      prefix.code = kAcknowledgementRequested;
    }
    return connection_.writer_.Send({prefix, std::move(message)}, deadline);
  }

  ServerConnection& connection_;
  uint64_t id_;
  Message request_;
  std::optional<Message> last_reply_;
  TimePoint last_reply_deadline_;
  bool has_sent_last_reply_ = false;
  std::optional<FrameWriter::Ticket> status_ticket_;
  std::optional<Buffer> early_update_;
  std::function<void(ByteView)> update_handler_;
  bool accepts_payloads_ = false;
  std::list<Buffer> payloads_;
  Signal payload_queued_;
  TaskGroup task_;
};

ServerConnection::ServerConnection(RpcServer& server, Stream& stream, ServerConnectionState& state)
    : server_(server),
      stream_(stream),
      state_(state),
      sender_(server.runtime_.clock(), stream, server.options_.zero_copy_memory,
              server.unacknowledged_bytes_, state.sender) {
  writer_.set_sends_unencrypted_payloads(state.sender.sends_unencrypted_payloads);
}

ServerConnection::~ServerConnection() = default;

Task<std::optional<uint16_t>> ServerConnection::Serve() {
  const auto write_batch = [this](const FrameBatch& batch) {
    last_write_time_ = server_.runtime_.clock().Now();
    return sender_.WriteBatch(batch);
  };
  co_await WhenAny(ReceiveFrames(), writer_.WriteFrames(write_batch));
  state_.sender = sender_.state();
  co_return selected_port_;
}

bool ServerConnection::SendHeartbeatIfSilent(TimePoint silence_start) {
  if (calls_.empty() || writer_.queued_count() > 0 || last_write_time_ > silence_start) {
    return false;
  }
  writer_.Enqueue({{.type = FrameType::kReply}}, FrameWriter::kUrgent);
  return true;
}

Task<Error> ServerConnection::ReceiveFrames() {
  while (true) {
    auto frame = co_await reader_.ReadHeader();
    // The reply tells a TLS client that this server does not use TLS. It would retry after a reset.
    if (GetErrorCode(frame) == ErrorCode::kPermissionDenied && reader_.received_bytes() == 0)
      co_await writer_.Send(MakeErrorFrame(0, frame.error()), FrameWriter::kUrgent);
    if (!frame) co_return frame.error();
    const FramePrefix prefix = frame->prefix;
    const auto call = calls_.find(prefix.call_id);
    Status status;
    if (prefix.type == FrameType::kAcknowledgement) {
      HandleAcknowledgement(*frame);
    } else if (prefix.type == FrameType::kSelectPort && server_.options_.group != nullptr) {
      co_return co_await ReleaseStream(static_cast<uint16_t>(prefix.call_id));
    } else if (prefix.type == FrameType::kCancel) {
      if (call != calls_.end()) calls_.erase(call);
    } else if (prefix.type == FrameType::kUpdate && prefix.payload_size > 0) {
      status = co_await ReceiveCallPayload(prefix);
    } else if (prefix.type == FrameType::kUpdate && prefix.header_size <= kMaxUpdateSize) {
      if (call != calls_.end()) call->second->DeliverUpdate(std::move(frame->message.header));
    } else if (prefix.type == FrameType::kRequest && call == calls_.end()) {
      status = co_await ReceiveRequest(std::move(*frame));
    } else {
      co_return Error{ErrorCode::kMalformedData, "unexpected frame from " + stream_.peer().address};
    }
    if (!status) co_return status.error();
  }
}

void ServerConnection::HandleAcknowledgement(const Frame& frame) {
  sender_.HandleAcknowledgement(frame.prefix.call_id);
  const Buffer& header = frame.message.header;
  if (header.size() != sizeof(uint64_t) || state_.client_id) return;
  std::memcpy(&state_.client_id.emplace(), header.data(), header.size());
  const uint16_t offered = frame.prefix.code;
  Frame answer{{.type = FrameType::kReply}};
  if (const ServerGroup* group = server_.options_.group;
      group != nullptr && (offered & kSelectsPorts) != 0) {
    const std::vector<uint16_t> ports = group->GetPorts();
    if (ports.size() > 1 || (offered & kSharesBetweenThreads) != 0) {
      answer.prefix.code |= kSelectsPorts;
      answer.message.header = Buffer::Copy(std::as_bytes(std::span(ports)));
    }
  }
  if ((offered & kAllowsUnencryptedPayloads) != 0 && stream_.AllowsUnencryptedPayloads()) {
    answer.prefix.code |= kAllowsUnencryptedPayloads;
    sender_.AllowUnencryptedPayloads();
    writer_.set_sends_unencrypted_payloads(true);
  }
  if (answer.prefix.code != 0) writer_.Enqueue(std::move(answer), FrameWriter::kUrgent);
}

// The client has no calls, so it discards whatever this server has sent or would still send.
Task<Error> ServerConnection::ReleaseStream(uint16_t port) {
  calls_.clear();
  co_await writer_.DiscardQueuedFrames();
  selected_port_ = port;
  co_return Error{ErrorCode::kCancelled};
}

Task<Status> ServerConnection::ReceiveRequest(Frame request) {
  const uint64_t call_id = request.prefix.call_id;
  request.message.payload = Buffer::Allocate(request.prefix.payload_size);
  const Status received = co_await reader_.ReadPayload(request.message.payload.span());
  if (!received) co_return received;
  if (const Status started = StartCall(std::move(request)); !started) {
    // Waiting here stops a client that sends requests without reading the refusals.
    co_await writer_.Send(MakeErrorFrame(call_id, started.error()), FrameWriter::kUrgent);
  }
  co_return {};
}

Task<Status> ServerConnection::ReceiveCallPayload(FramePrefix prefix) {
  while (queued_payload_bytes_ >= kMaxQueuedPayloadBytes) co_await payload_dequeued_.Wait();
  Buffer payload = Buffer::Allocate(prefix.payload_size);
  const Status status = co_await reader_.ReadPayload(payload.span());
  const auto call = calls_.find(prefix.call_id);
  if (status && call != calls_.end()) call->second->DeliverPayload(std::move(payload));
  co_return status;
}

Status ServerConnection::StartCall(Frame request) {
  const auto method = server_.methods_.find(Method{request.prefix.code});
  if (method == server_.methods_.end()) {
    return MakeError(ErrorCode::kInvalidArgument, "the server has no RPC method {}",
                     request.prefix.code);
  }
  const auto& [allowed_roles, handler] = method->second;
  const PeerIdentity& peer = stream_.peer();
  if (!allowed_roles.Intersects(peer.roles)) {
    const Status refusal =
        MakeError(ErrorCode::kPermissionDenied,
                  "permission denied: '{}' has the roles [{}], and the request needs one of [{}]",
                  peer.name, peer.roles.ToString(), allowed_roles.ToString());
    if (server_.options_.on_refusal) server_.options_.on_refusal(method->first, peer, refusal);
    return refusal;
  }
  if (server_.is_draining_)
    return MakeError(ErrorCode::kUnavailable, "the server is shutting down");
  if (calls_.size() >= server_.options_.max_calls_per_connection ||
      writer_.queued_count() >= 2 * kMaxQueuedFrameCount ||  // Of aborted calls.
      request_bytes_ + request.message.size() > server_.options_.max_request_bytes_per_connection) {
    return MakeError(ErrorCode::kOverloaded, "the connection already has {} calls of {} bytes",
                     calls_.size(), request_bytes_);
  }
  const uint64_t call_id = request.prefix.call_id;
  calls_.emplace(call_id, std::make_unique<Call>(*this, std::move(request), handler));
  return {};
}

}  // namespace tidepool
