#include "rpc/client_connection.h"

#include <boost/scope/defer.hpp>
#include <utility>

#include "io/serve.h"

namespace tidepool {
namespace {

// The remaining connections are left to the source and the metadata service, which a client must
// reach even while stalled cache nodes hold all of these.
constexpr double kMaxOptionalConnectionLoad = 0.75;

}  // namespace

ClientCallState::~ClientCallState() {
  if (!outcome) connection->CancelCall(*this, {.code = ErrorCode::kCancelled});
}

ClientConnection::ClientConnection(Runtime& runtime, Address address, Security security,
                                   const RpcClientOptions& options)
    : runtime_(runtime), address_(std::move(address)), check_server_(options.check_server) {
  const bool is_optional = options.is_optional && options.is_optional(address_);
  connection_task_.Spawn(RunConnection(std::move(security), options.connect_timeout, is_optional));
}

void ClientConnection::StartCall(ClientCallState& call, Method method, Message request) {
  if (Status status = CheckMessageSize(request.header.size(), request.payload.size()); !status) {
    call.outcome = std::move(status);
    return;
  }
  call.id = next_call_id_++;
  calls_.emplace(call.id, &call);
  last_call_time_ = runtime_.clock().Now();
  const TimePoint deadline = request.payload.empty() ? FrameWriter::kUrgent : kNoDeadline;
  call.request_ticket = writer_.Enqueue(
      {{.type = FrameType::kRequest, .code = std::to_underlying(method), .call_id = call.id},
       std::move(request)},
      deadline);
}

void ClientConnection::SendUpdate(const ClientCallState& call, Buffer header) {
  // With its request's deadline, the update cannot overtake the request.
  writer_.Enqueue({{.type = FrameType::kUpdate, .call_id = call.id}, {std::move(header)}},
                  call.request_ticket.first);
}

void ClientConnection::SendPayload(ClientCallState& call, Buffer payload, TimePoint deadline) {
  call.payload_tickets.push_back(writer_.Enqueue(
      {{.type = FrameType::kUpdate, .call_id = call.id}, {.payload = std::move(payload)}},
      deadline));
}

void ClientConnection::CancelCalls(const Error& reason) {
  while (!calls_.empty()) CancelCall(*calls_.begin()->second, reason);
}

void ClientConnection::CancelCall(ClientCallState& call, Error reason) {
  if (!writer_.Remove(call.request_ticket)) {
    writer_.Enqueue({{.type = FrameType::kCancel, .call_id = call.id}}, FrameWriter::kUrgent);
  }
  EndCall(call, std::unexpected(std::move(reason)));
  SendAcknowledgement();
}

void ClientConnection::SendAcknowledgement() {
  if (const uint64_t position = std::exchange(unacknowledged_position_, 0)) {
    writer_.Enqueue({{.type = FrameType::kAcknowledgement, .call_id = position}},
                    FrameWriter::kUrgent);
  }
}

void ClientConnection::EndCall(ClientCallState& call, Status outcome) {
  if (payload_call_id_ == call.id) payload_task_.CancelAll();
  for (const FrameWriter::Ticket& ticket : call.payload_tickets) writer_.Remove(ticket);
  calls_.erase(call.id);
  call.outcome = std::move(outcome);
  call.changed.NotifyAll();
}

void ClientConnection::Close(Error reason) {
  if (is_closed()) return;
  while (!calls_.empty()) EndCall(*calls_.begin()->second, std::unexpected(reason));
  close_reason_ = std::move(reason);
  stream_ = nullptr;
  reader_ = nullptr;
  connection_task_.CancelAll();
  writer_ = {};
  state_changed_.NotifyAll();
}

Task<Result<PeerIdentity>> ClientConnection::WaitForConnect() {
  while (stream_ == nullptr) {
    if (close_reason_) co_return std::unexpected(*close_reason_);
    co_await state_changed_.Wait();
  }
  co_return stream_->peer();
}

Task<> ClientConnection::WaitForClose() {
  while (!is_closed()) co_await state_changed_.Wait();
}

ConnectionProgress ClientConnection::GetProgress() const {
  return reader_ != nullptr ? reader_->SampleProgress() : ConnectionProgress();
}

Task<> ClientConnection::RunConnection(Security security, Duration connect_timeout,
                                       bool is_optional) {
  if (is_optional && runtime_.network().GetConnectionLoad() >= kMaxOptionalConnectionLoad) {
    Close({ErrorCode::kOverloaded,
           std::format("connection to {}: RLIMIT_NOFILE is too low", address_)});
    co_return;
  }
  auto stream = co_await OpenStream(std::move(security), connect_timeout);
  if (!stream && stream.error().code == ErrorCode::kDeadlineExceeded) {
    stream = MakeError(ErrorCode::kUnavailable, "connection to {}: {}", address_,
                       stream.error().message);
  }
  if (!stream) {
    Close(stream.error());
    co_return;
  }
  FrameReader reader(**stream, runtime_.clock());
  stream_ = stream->get();
  reader_ = &reader;
  is_accepted_ = true;
  state_changed_.NotifyAll();
  const auto write_batch = [this](const FrameBatch& batch) {
    return stream_->WriteParts(batch.parts);
  };
  Error error = co_await WhenAny(ReceiveFrames(), writer_.WriteFrames(write_batch));
  // A damaged frame says nothing about the calls, which may succeed on a new connection.
  is_accepted_ = error.code != ErrorCode::kPermissionDenied;
  if (is_accepted_) error.code = ErrorCode::kUnavailable;
  Close(std::move(error));
}

Task<Result<std::unique_ptr<Stream>>> ClientConnection::OpenStream(Security security,
                                                                   Duration connect_timeout) {
  Clock& clock = runtime_.clock();
  Network& network = runtime_.network();
  if (!security.tls || address_.starts_with(kUnixAddressPrefix)) {
    co_return co_await WithTimeout(clock, connect_timeout,
                                   network.Connect(address_, std::move(security)));
  }
  auto stream = co_await WithTimeout(clock, connect_timeout, network.Connect(address_, {}));
  if (!stream) co_return stream;
  is_in_handshake_ = true;
  const boost::scope::defer_guard on_exit([this] { is_in_handshake_ = false; });
  Status status = co_await WithTimeout(clock, kHandshakeTimeout,
                                       (*stream)->StartTls(std::move(security), address_));
  if (status && check_server_) status = check_server_(address_, (*stream)->peer());
  if (!status) co_return std::unexpected(status.error());
  co_return stream;
}

Task<Error> ClientConnection::ReceiveFrames() {
  while (true) {
    auto frame = co_await reader_->ReadHeader();
    if (!frame) co_return frame.error();
    const FramePrefix prefix = frame->prefix;
    if (prefix.type < FrameType::kReply || prefix.type > FrameType::kError) {
      co_return MakeError(ErrorCode::kMalformedData, "{} sent a client frame", address_).error();
    }
    if (prefix.payload_size > 0 && calls_.contains(prefix.call_id)) {
      if (const Status status = co_await ReceivePayload(*frame); !status) co_return status.error();
    }
    if (prefix.payload_size > 0 && prefix.code == kAcknowledgementRequested) {
      unacknowledged_position_ = reader_->frame_end();
    }
    DeliverFrame(std::move(*frame));
    // One acknowledgement at the end of a call covers all of its replies.
    if (unacknowledged_position_ > 0 && !calls_.contains(prefix.call_id)) SendAcknowledgement();
  }
}

Task<Status> ClientConnection::ReceivePayload(Frame& frame) {
  Status status;
  payload_call_id_ = frame.prefix.call_id;
  // The caller runs before this task does, so it has seen the earlier replies when its allocator
  // is called.
  payload_task_.Spawn([&]() -> Task<> {
    const PayloadAllocator& allocate = calls_.at(payload_call_id_)->options.allocate_payload;
    const size_t size = frame.prefix.payload_size;
    Buffer payload = allocate ? allocate(frame.message.header.span(), size) : Buffer();
    if (payload.size() != size) payload = Buffer::Allocate(size);
    status = co_await reader_->ReadPayload(payload.span());
    frame.message.payload = std::move(payload);
  });
  const boost::scope::defer_guard on_exit([this] { payload_task_.CancelAll(); });
  co_await payload_task_.Join();
  co_return status;
}

void ClientConnection::DeliverFrame(Frame frame) {
  const auto position = calls_.find(frame.prefix.call_id);
  if (position == calls_.end()) return;
  ClientCallState& call = *position->second;
  const FrameType type = frame.prefix.type;
  if (type == FrameType::kError) {
    EndCall(call, MakeError(static_cast<ErrorCode>(frame.prefix.code), "{}",
                            AsString(frame.message.header.span())));
    return;
  }
  if (type != FrameType::kEnd) {
    call.queued_bytes += sizeof(Message) + frame.message.size();
    call.replies.push_back(std::move(frame.message));
    call.changed.NotifyAll();
  }
  if (type != FrameType::kReply) {
    EndCall(call, {});
  } else if (call.queued_bytes > call.options.max_queued_bytes) {
    CancelCall(call, MakeError(ErrorCode::kOverloaded, "unread replies from {} exceed {} bytes",
                               address_, call.options.max_queued_bytes)
                         .error());
  }
}

}  // namespace tidepool
