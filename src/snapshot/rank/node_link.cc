#include "snapshot/rank/node_link.h"

#include <boost/scope/defer.hpp>
#include <ranges>
#include <utility>

#include "snapshot/part/part_format.h"
#include "snapshot/part/shared_memory.h"

namespace tidepool {
namespace {

// After this silence, the rank reports to the metadata service itself. After kNodeSilenceTimeout,
// it uploads its own part, and continues at another node.
constexpr Duration kUnresponsiveTimeout = 3 * kAttachStatusInterval;
constexpr size_t kWriteConcurrency = 4;

Task<Result<wire::LeaseReplyT>> ReceiveLeaseReply(ClientCall& call) {
  co_return (co_await call.Receive()).and_then([](const std::optional<Message>& message) {
    return Deserialize<wire::LeaseReplyT>(message.value_or(Message()).header.span());
  });
}

}  // namespace

NodeLink::NodeLink(ClientCore& core, Callbacks callbacks)
    : core_(core),
      remote_rpc_(core.runtime(), core.security()),
      local_address_(core.config().GetNodeAddress()),
      local_name_(core.config().node_name),
      address_(local_address_),
      callbacks_(std::move(callbacks)) {
  tasks_.Spawn(MaintainSession());
}

Buffer NodeLink::MakeAttachRequest(bool is_urgent) const {
  wire::AttachRequestT request;
  request.report = std::make_unique<wire::AttemptReportT>(callbacks_.make_report());
  request.is_urgent = is_urgent;
  return Serialize(request);
}

void NodeLink::SendReport(bool is_urgent) {
  if (call_) call_->SendUpdate(MakeAttachRequest(is_urgent));
}

void NodeLink::SetState(Status status, uint64_t session_id) {
  const bool has_changed = status.has_value() != is_responsive() || session_id != session_id_;
  status_ = std::move(status);
  if (std::exchange(session_id_, session_id) != session_id) {
    lease_request_.CancelAll();
    mappings_.clear();
    lease_ = Lease();
    is_lease_taken_ = is_busy_ = false;
  }
  if (!has_changed) return;
  changed_.NotifyAll();
  callbacks_.on_change();
}

Task<> NodeLink::MaintainSession() {
  for (Backoff backoff(50ms, 2s);;) {
    Error error{ErrorCode::kUnavailable, "the client's configuration has no node_socket"};
    if (!local_address_.empty())
      error = AddContext(co_await RunSession(local_address_), "the host's node").error();
    const Address remote = error.code == ErrorCode::kConflict ? "" : ChooseRemoteNode();
    if (!remote.empty()) {
      SetState(status_, 0);
      const Error remote_error = co_await WhenAny(RunSession(remote), WaitToLeaveRemoteNode());
      if (remote_error.code == ErrorCode::kCancelled) {
        SetState({}, 0);
        continue;
      }
      error = {remote_error.code,
               std::format("{}; the node at {}: {}", error.message, remote, remote_error.message)};
    }
    SetState(std::unexpected(error), 0);
    if (callbacks_.is_fenced()) co_return;
    co_await core_.clock().Sleep(backoff.GetNextDelay(core_.runtime().random()));
  }
}

Address NodeLink::ChooseRemoteNode() {
  if (!core_.members()) return {};
  std::vector<const Member*> hosts;
  for (const Member& member : core_.members()->members) {
    if (member.role == NodeRole::kHost && member.is_available && member.name != local_name_)
      hosts.push_back(&member);
  }
  return hosts.empty() ? "" : hosts[core_.runtime().random()() % hosts.size()]->addresses.front();
}

Task<Error> NodeLink::WaitToLeaveRemoteNode() {
  while (true) {
    co_await core_.clock().Sleep(kAttachStatusInterval);
    if (!callbacks_.is_idle()) continue;
    if (!lease_) co_return lease_.error();
    if (local_address_.empty()) continue;
    ClientCall call =
        core_.rpc().StartCall(local_address_, kAttachMethod, {MakeAttachRequest(false)});
    const auto reply = co_await WithTimeout(core_.clock(), kAttachStatusInterval, call.Receive());
    if (reply && callbacks_.is_idle()) co_return Error{ErrorCode::kCancelled, {}};
  }
}

Task<Error> NodeLink::RunSession(Address address) {
  address_ = std::move(address);
  ClientCall& call =
      call_.emplace(GetRpc().StartCall(address_, kAttachMethod, {MakeAttachRequest(true)}));
  const boost::scope::defer_guard on_exit([this] { call_.reset(); });
  const Error silence_error{ErrorCode::kUnavailable, "the node does not answer"};
  // Counting intervals excludes the time in which this process did not run.
  for (Duration silence{};
       silence < (session_id_ == 0 ? kUnresponsiveTimeout : kNodeSilenceTimeout);) {
    const auto message = co_await WithTimeout(core_.clock(), kAttachStatusInterval, call.Receive());
    if (GetErrorCode(message) == ErrorCode::kDeadlineExceeded) {
      silence += kAttachStatusInterval;
      if (silence >= kUnresponsiveTimeout) SetState(std::unexpected(silence_error), session_id_);
      continue;
    }
    if (!message) co_return message.error();
    if (!*message) co_return Error{ErrorCode::kConflict, "a later attempt has begun"};
    const auto reply = Deserialize<wire::AttachReplyT>((*message)->header.span());
    if (!reply) co_return reply.error();
    silence = {};
    if (is_local()) local_name_ = reply->node_name;
    SetState({}, reply->session_id);
    callbacks_.on_reply(*reply);
  }
  co_return silence_error;
}

void NodeLink::PrefetchLease(uint64_t size) {
  const bool has_lease = lease_ && lease_->buffer_id != 0 && lease_->memory.size() >= size;
  if (session_id_ == 0 || has_lease || is_lease_taken_ || is_busy_) return;
  is_busy_ = true;
  lease_ = Lease();
  lease_request_.Spawn([this, size]() -> Task<> {
    lease_ = co_await RequestLease(size);
    is_busy_ = false;
    changed_.NotifyAll();
  });
}

Task<Result<Lease>> NodeLink::TakeLease(uint64_t size) {
  // A prefetch may have been for another size, or may have failed before memory was freed.
  for (int count = 0; count < 2; ++count) {
    if (count > 0) PrefetchLease(size);
    while (session_id_ == 0 ? is_responsive() : is_busy_) co_await changed_.Wait();
  }
  if (session_id_ == 0) co_return std::unexpected(status_.error());
  if (!lease_) co_return lease_;
  if (lease_->buffer_id == 0 || lease_->memory.size() < size)
    co_return MakeError(ErrorCode::kUnavailable, "an earlier save has not been submitted");
  is_lease_taken_ = true;
  co_return std::exchange(lease_, Lease());
}

void NodeLink::ReturnLease(Lease lease) {
  if (lease.session_id != session_id_) return;
  is_lease_taken_ = false;
  lease_ = std::move(lease);
}

Task<Status> NodeLink::SubmitLease(Lease lease, wire::SubmitRequestT request) {
  if (lease.session_id != session_id_)
    co_return MakeError(ErrorCode::kUnavailable, "the session at the node has ended");
  is_lease_taken_ = false;
  is_busy_ = true;
  const boost::scope::defer_guard on_exit([&] {
    if (lease.session_id == session_id_) is_busy_ = false;
    changed_.NotifyAll();
  });
  request.session_id = lease.session_id;
  request.buffer_id = lease.buffer_id;
  if (!is_local()) {
    const Result<uint64_t> checksum = co_await SendData(lease, request.data_size);
    if (!checksum) co_return DiscardValue(checksum);
    request.data_checksum = *checksum;
  }
  ClientCall call = GetRpc().StartCall(address_, kSubmitMethod, {Serialize(request)});
  co_return DiscardValue(co_await call.Receive());
}

Task<Result<uint64_t>> NodeLink::SendData(Lease lease, uint64_t size) {
  const uint64_t checksum =
      CombineChecksums(co_await SplitData(core_.runtime(), lease.memory.Slice(0, size)));
  const auto write_chunk = [&](size_t index) -> Task<Status> {
    const wire::WriteStagingRequestT request{
        .session_id = lease.session_id, .buffer_id = lease.buffer_id, .offset = index * kChunkSize};
    const Buffer bytes =
        lease.memory.Slice(request.offset, std::min<uint64_t>(kChunkSize, size - request.offset));
    ClientCall call =
        remote_rpc_.StartCall(address_, kWriteStagingMethod, {Serialize(request), bytes});
    co_return DiscardValue(co_await call.Receive());
  };
  const Status status = co_await ForEachConcurrently((size + kChunkSize - 1) / kChunkSize,
                                                     kWriteConcurrency, write_chunk);
  co_return status.transform([&] { return checksum; });
}

Task<Result<Lease>> NodeLink::RequestLease(uint64_t size) {
  wire::LeaseRequestT request{.session_id = session_id_,
                              .size = size,
                              .mapped_ids = {std::from_range, std::views::keys(mappings_)}};
  std::erase_if(request.mapped_ids, callbacks_.is_buffer_needed);
  ClientCall call = GetRpc().StartCall(address_, kLeaseMethod, {Serialize(request)});
  const Result<wire::LeaseReplyT> reply = co_await ReceiveLeaseReply(call);
  if (!reply) co_return std::unexpected(reply.error());
  std::erase_if(mappings_, [&](const auto& mapping) {
    return !std::ranges::contains(reply->live_ids, mapping.first);
  });
  if (!mappings_.contains(reply->buffer_id)) {
    Task<Result<Buffer>> map_memory =
        is_local() ? ReceiveSharedMemory(core_.runtime(), address_ + reply->socket_suffix,
                                         core_.security(), reply->capacity)
                   : MapPrivateMemory(core_.runtime(), reply->capacity);
    const Result<Buffer> memory = co_await map_memory;
    if (!memory) co_return std::unexpected(memory.error());
    mappings_[reply->buffer_id] = *memory;
  }
  co_return Lease{session_id_, reply->buffer_id, mappings_[reply->buffer_id]};
}

Task<Result<Buffer>> NodeLink::MapPart(ClientCore& core, wire::ReadPieceRequestT part) {
  const Address address = core.config().GetNodeAddress();
  ClientCall call = core.rpc().StartCall(address, kMapPartMethod, {Serialize(part)});
  const Result<wire::LeaseReplyT> reply = co_await ReceiveLeaseReply(call);
  if (!reply) co_return std::unexpected(reply.error());
  co_return co_await ReceiveSharedMemory(core.runtime(), address + reply->socket_suffix,
                                         core.security(), reply->capacity);
}

}  // namespace tidepool
