#include "rpc/rpc_client.h"

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <ranges>
#include <utility>

#include "rpc/client_connection.h"

namespace tidepool {
namespace {

// Joins the frames of a header that exceeds kMaxMessageHeaderSize.
Task<Result<std::optional<Message>>> ReceiveUnaryReply(ClientCall& call) {
  std::string header;
  while (true) {
    Result<std::optional<Message>> reply = co_await call.Receive();
    if (!reply) co_return reply;
    std::optional<Message>& message = *reply;
    const bool is_last = !message || message->header.size() < kMaxMessageHeaderSize;
    if (is_last && header.empty()) co_return reply;
    if (message) header += AsString(message->header.span());
    if (const Status valid = CheckUnaryReplySize(header.size()); !valid)
      co_return std::unexpected(valid.error());
    if (is_last)
      co_return Message{Buffer::FromString(std::move(header)), message.value_or(Message{}).payload};
  }
}

}  // namespace

ClientCall::ClientCall(RpcClient& client, std::unique_ptr<ClientCallState> state)
    : client_(&client), state_(std::move(state)) {}
ClientCall::ClientCall(ClientCall&&) noexcept = default;
ClientCall& ClientCall::operator=(ClientCall&&) noexcept = default;

ClientCall::~ClientCall() {
  if (std::exchange(state_, nullptr)) client_->ScheduleCleanup();
}

Task<Result<std::optional<Message>>> ClientCall::Receive() {
  ClientCallState& state = *state_;
  while (state.replies.empty()) {
    if (state.outcome) co_return state.outcome->transform([] { return std::optional<Message>(); });
    co_await state.changed.Wait();
  }
  Message reply = std::move(state.replies.front());
  state.replies.pop_front();
  state.queued_bytes -= sizeof(Message) + reply.size();
  co_return reply;
}

void ClientCall::SendUpdate(Buffer header) {
  if (!state_->outcome) state_->connection->SendUpdate(*state_, std::move(header));
}

void ClientCall::SendPayload(Buffer payload, TimePoint deadline) {
  if (!state_->outcome) state_->connection->SendPayload(*state_, std::move(payload), deadline);
}

bool ClientCall::MayHaveReachedServer() const { return state_->connection->is_accepted(); }

RpcClient::RpcClient(Runtime& runtime, Security security, RpcClientOptions options)
    : runtime_(runtime), security_(std::move(security)), options_(std::move(options)) {}

RpcClient::~RpcClient() = default;

ClientCall RpcClient::StartCall(const Address& address, Method method, Message request,
                                CallOptions options) {
  auto state = std::make_unique<ClientCallState>();
  state->connection = GetConnection(address);
  state->options = std::move(options);
  state->connection->StartCall(*state, method, std::move(request));
  return {*this, std::move(state)};
}

Task<Result<Message>> RpcClient::CallUnary(Address address, Method method, Message request,
                                           Duration timeout,
                                           std::shared_ptr<bool> may_have_reached_server) {
  ClientCall call = StartCall(address, method, std::move(request));
  const boost::scope::defer_guard on_exit([&] {
    if (may_have_reached_server) *may_have_reached_server = call.MayHaveReachedServer();
  });
  auto reply = co_await WithTimeout(runtime_.clock(), timeout, ReceiveUnaryReply(call));
  if (!reply && reply.error().code == ErrorCode::kDeadlineExceeded) {
    co_return AddContext(reply.error(), address);
  }
  if (!reply) co_return std::unexpected(reply.error());
  std::optional<Message>& message = *reply;
  if (!message) co_return MakeError(ErrorCode::kMalformedData, "{} sent no reply", address);
  co_return std::move(*message);
}

Task<Result<PeerIdentity>> RpcClient::Connect(Address address) {
  const auto connection = GetConnection(address);
  co_return co_await connection->WaitForConnect();
}

Task<> RpcClient::WaitForDisconnect(Address address) {
  const auto position = connections_.find(address);
  if (position == connections_.end()) co_return;
  const auto connection = position->second;
  co_await connection->WaitForClose();
}

void RpcClient::Disconnect(const Address& address, std::optional<Error> reason) {
  if (options_.pool != nullptr) options_.pool->CloseIdleConnections(address);
  const auto position = connections_.find(address);
  if (position == connections_.end()) return;
  if (!reason) reason = Error{ErrorCode::kUnavailable, "disconnected from " + address};
  if (position->second->is_in_handshake()) {
    position->second->CancelCalls(*reason);
  } else {
    connections_.extract(position).mapped()->Close(*std::move(reason));
  }
}

ConnectionProgress RpcClient::GetProgress(const Address& address) const {
  const auto position = connections_.find(address);
  if (position != connections_.end() && !position->second->is_closed()) {
    return position->second->GetProgress();
  }
  return {.is_connected = options_.pool != nullptr && options_.pool->HasConnection(address)};
}

std::shared_ptr<ClientConnection> RpcClient::GetConnection(const Address& address) {
  auto& entry = connections_[address];
  if (entry && !entry->is_closed()) return entry;
  auto connection = std::make_shared<ClientConnection>(*this, address);
  entry = connection;
  CloseExcessConnections();
  return connection;
}

bool RpcClient::HasExcessConnections() const {
  const size_t count =
      options_.pool != nullptr ? options_.pool->GetConnectionCount() : connections_.size();
  return count > options_.max_connection_count ||
         runtime_.network().GetConnectionLoad() > kMaxIdleConnectionLoad;
}

// One pass serves all the calls that end together.
void RpcClient::ScheduleCleanup() {
  if (!cleanup_.empty() || !HasExcessConnections()) return;
  cleanup_.Spawn([this]() -> Task<> {
    CloseExcessConnections();
    co_return;
  });
}

void RpcClient::CloseExcessConnections() {
  while (HasExcessConnections()) {
    if (options_.pool != nullptr && options_.pool->CloseOldestConnection()) continue;
    auto unused = connections_ |
                  std::views::filter([](const auto& item) { return item.second.use_count() == 1; });
    const auto oldest = std::ranges::min_element(
        unused, {}, [](const auto& item) { return item.second->last_call_time(); });
    if (oldest == unused.end()) return;
    connections_.erase(oldest.base());
  }
}

}  // namespace tidepool
