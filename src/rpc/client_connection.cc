#include "rpc/client_connection.h"

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <utility>

#include "io/serve.h"

namespace tidepool {
namespace {

// The remaining connections are left to the source and the metadata service, which a client must
// reach even while stalled cache nodes hold all of these.
constexpr double kMaxOptionalConnectionLoad = 0.75;
// How long calls wait for a connection that another thread uses. A new one would take about as
// long.
constexpr Duration kMaxPoolWait = 3ms;

}  // namespace

ClientCallState::~ClientCallState() {
  if (!outcome) connection->CancelCall(*this, {.code = ErrorCode::kCancelled});
}

ClientConnection::ClientConnection(RpcClient& client, Address address)
    : client_(client),
      runtime_(client.runtime_),
      address_(std::move(address)),
      pool_(address_.starts_with(kUnixAddressPrefix) ? nullptr : client.options_.pool) {
  if (pool_ != nullptr && !TryTakePooledConnection()) {
    is_waiting_for_pool_ = pool_->HasConnection(address_);
    if (!is_waiting_for_pool_) transport_.registration = pool_->RegisterConnection();
  }
  connection_task_.Spawn(RunConnection());
}

void ClientConnection::StartCall(ClientCallState& call, Method method, Message request) {
  if (Status status = CheckMessageSize(request.header.size(), request.payload.size()); !status) {
    call.outcome = std::move(status);
    return;
  }
  call.id = pool_ != nullptr ? pool_->GenerateCallId() : next_call_id_++;
  has_sent_request_ = true;
  if (transport_.reader) request_received_bytes_ = transport_.reader->received_bytes();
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
  ScheduleReturnToPool();
}

void ClientConnection::Close(Error reason) {
  if (is_closed()) return;
  while (!calls_.empty()) EndCall(*calls_.begin()->second, std::unexpected(reason));
  close_reason_ = std::move(reason);
  connection_task_.CancelAll();
  return_task_.CancelAll();
  transport_ = {};
  is_waiting_for_pool_ = false;
  writer_ = {};
  state_changed_.NotifyAll();
}

Task<Result<PeerIdentity>> ClientConnection::WaitForConnect() {
  while (!transport_.stream) {
    if (close_reason_) co_return std::unexpected(*close_reason_);
    co_await state_changed_.Wait();
  }
  co_return transport_.stream->peer();
}

Task<> ClientConnection::WaitForClose() {
  while (!is_closed()) co_await state_changed_.Wait();
}

ConnectionProgress ClientConnection::GetProgress() const {
  if (!transport_.reader) return {.is_connected = is_waiting_for_pool_};
  ConnectionProgress progress = transport_.reader->SampleProgress();
  progress.received_bytes -= initial_received_bytes_;
  return progress;
}

bool ClientConnection::TryTakePooledConnection() {
  auto connection = pool_->TakeConnection(address_, runtime_.clock().Now());
  if (!connection) return false;
  transport_ = *std::move(connection);
  runtime_.network().AttachStream(*transport_.stream);
  transport_.reader->SetClock(runtime_.clock());
  initial_received_bytes_ = request_received_bytes_ = transport_.reader->received_bytes();
  writer_.set_sends_unencrypted_payloads(transport_.sends_unencrypted_payloads);
  const uint16_t port = ParseHostPort(address_)->port;
  if (std::exchange(transport_.port, port) != port) {
    writer_.Prepend({{.type = FrameType::kSelectPort, .call_id = port}});
  }
  return true;
}

Task<> ClientConnection::WaitForPooledConnection() {
  Clock& clock = runtime_.clock();
  const TimePoint deadline = clock.Now() + kMaxPoolWait;
  do {
    co_await clock.Sleep(1ms);
  } while (!TryTakePooledConnection() && clock.Now() < deadline);
  is_waiting_for_pool_ = false;
  if (!transport_.stream) transport_.registration = pool_->RegisterConnection();
}

Task<> ClientConnection::RunConnection() {
  if (is_waiting_for_pool_) co_await WaitForPooledConnection();
  if (!transport_.stream) {
    if (Status status = co_await OpenConnection(); !status) {
      Close(std::move(status.error()));
      co_return;
    }
  }
  is_accepted_ = true;
  state_changed_.NotifyAll();
  ScheduleReturnToPool();  // Its calls may have been cancelled meanwhile.
  const auto write_batch = [this](const FrameBatch& batch) {
    return batch.WriteTo(*transport_.stream);
  };
  Error error = co_await WhenAny(ReceiveFrames(), writer_.WriteFrames(write_batch));
  // A damaged frame says nothing about the calls, which may succeed on a new connection.
  is_accepted_ = error.code != ErrorCode::kPermissionDenied;
  if (is_accepted_) error.code = ErrorCode::kUnavailable;
  Close(std::move(error));
}

Task<Status> ClientConnection::OpenConnection() {
  const auto& is_optional = client_.options_.is_optional;
  if (is_optional && is_optional(address_) &&
      runtime_.network().GetConnectionLoad() >= kMaxOptionalConnectionLoad) {
    co_return MakeError(ErrorCode::kOverloaded, "connection to {}: RLIMIT_NOFILE is too low",
                        address_);
  }
  auto stream = co_await OpenStream();
  if (GetErrorCode(stream) == ErrorCode::kDeadlineExceeded) {
    co_return MakeError(ErrorCode::kUnavailable, "connection to {}: {}", address_,
                        stream.error().message);
  }
  if (!stream) co_return std::unexpected(stream.error());
  transport_.stream = *std::move(stream);
  transport_.reader = std::make_unique<FrameReader>(*transport_.stream, runtime_.clock());
  SendGreeting();
  co_return {};
}

void ClientConnection::SendGreeting() {
  uint16_t flags = transport_.stream->AllowsUnencryptedPayloads() ? kAllowsUnencryptedPayloads : 0;
  uint64_t client_id = 0;
  if (pool_ != nullptr) {
    flags |= kSelectsPorts | (pool_->thread_count() > 1 ? kSharesBetweenThreads : 0);
    client_id = pool_->client_id();
  }
  if (flags == 0) return;
  writer_.Prepend({{.type = FrameType::kAcknowledgement, .code = flags},
                   {Buffer::Copy(std::as_bytes(std::span(&client_id, 1)))}});
}

void ClientConnection::HandleGreeting(const Frame& frame) {
  if ((frame.prefix.code & kAllowsUnencryptedPayloads) != 0 &&
      transport_.stream->AllowsUnencryptedPayloads()) {
    transport_.sends_unencrypted_payloads = true;
    writer_.set_sends_unencrypted_payloads(true);
  }
  if (pool_ == nullptr || (frame.prefix.code & kSelectsPorts) == 0) return;
  std::vector<uint16_t> ports(frame.message.header.size() / sizeof(uint16_t));
  std::copy_n(frame.message.header.data(), std::span(ports).size_bytes(),
              reinterpret_cast<std::byte*>(ports.data()));
  pool_->SetPorts(transport_, address_, std::move(ports));
}

// A connection on which the latest request got no reply may be dead, and stays with the thread that
// is finding that out.
bool ClientConnection::CanReturnToPool() const {
  return transport_.peer && calls_.empty() && pool_->IsSharing() &&
         (!has_sent_request_ || transport_.reader->received_bytes() > request_received_bytes_);
}

void ClientConnection::ScheduleReturnToPool() {
  if (return_task_.empty() && CanReturnToPool()) return_task_.Spawn(ReturnToPool());
}

Task<> ClientConnection::ReturnToPool() {
  // In this turn of the event loop, cancellations are sent and further calls may start.
  do {
    co_await runtime_.clock().Sleep(0s);
  } while (writer_.queued_count() > 0 && !writer_.is_writing());
  if (!CanReturnToPool() || writer_.is_writing() || !transport_.reader->IsBetweenFrames()) {
    co_return;
  }
  connection_task_.CancelAll();
  transport_.stream->DetachFromThread();
  pool_->ReturnConnection(std::move(transport_), runtime_.clock().Now());
  Close({ErrorCode::kCancelled});
  client_.connections_.extract(address_);  // May destroy this object.
}

Task<Result<std::unique_ptr<Stream>>> ClientConnection::OpenStream() {
  Security security = client_.security_;
  const Duration connect_timeout = client_.options_.connect_timeout;
  const auto& check_server = client_.options_.check_server;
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
  if (status && check_server) status = check_server(address_, (*stream)->peer());
  if (!status) co_return std::unexpected(status.error());
  co_return stream;
}

Task<Error> ClientConnection::ReceiveFrames() {
  while (true) {
    auto frame = co_await transport_.reader->ReadHeader();
    if (!frame) co_return frame.error();
    const FramePrefix prefix = frame->prefix;
    if (prefix.type < FrameType::kReply || prefix.type > FrameType::kError) {
      co_return MakeError(ErrorCode::kMalformedData, "{} sent a client frame", address_).error();
    }
    if (prefix.payload_size > 0 && calls_.contains(prefix.call_id)) {
      if (const Status status = co_await ReceivePayload(*frame); !status) co_return status.error();
    }
    if (prefix.payload_size > 0 && prefix.code == kAcknowledgementRequested) {
      unacknowledged_position_ = transport_.reader->frame_end();
    }
    if (prefix.call_id == 0) HandleGreeting(*frame);
    DeliverFrame(std::move(*frame));
    // One acknowledgement at the end of a call covers all of its replies.
    if (unacknowledged_position_ > 0 && !calls_.contains(prefix.call_id)) SendAcknowledgement();
    ScheduleReturnToPool();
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
    status = co_await transport_.reader->ReadPayload(payload.span());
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
