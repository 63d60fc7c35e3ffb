#pragma once

#include "base/serialization.h"
#include "base/task_group.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace tidepool {

// Sends requests whose loss is harmless, without waiting for them.
class HintSender {
 public:
  explicit HintSender(RpcClient& rpc) : rpc_(rpc) {}

  void SendHint(const Address& address, Method method, Buffer header) {
    const uint64_t cost = std::max<uint64_t>(header.size(), kMinCost);
    if (pending_bytes_ + cost > kMaxPendingBytes) return;
    pending_bytes_ += cost;
    pending_hints_.Spawn([this, address, method, cost, header = std::move(header)]() -> Task<> {
      std::ignore = co_await rpc_.CallUnary(address, method, {header}, kTimeout);
      pending_bytes_ -= cost;
    });
  }

 private:
  // Enough for one small hint to each of 4,096 hosts.
  static constexpr uint64_t kMinCost = 4 << 10;
  static constexpr uint64_t kMaxPendingBytes = 16 << 20;
  static constexpr Duration kTimeout = 10s;

  RpcClient& rpc_;
  uint64_t pending_bytes_ = 0;
  TaskGroup pending_hints_;
};

// Passes each hint of `method` to the `handler` of `receiver`.
template <typename Receiver, typename Hint>
void RegisterHint(RpcServer& server, Method method, Receiver& receiver,
                  void (Receiver::*handler)(const Hint&)) {
  server.RegisterUnary(method, kAllRoles, [&, handler](ServerCall& call) -> Task<Result<Message>> {
    const Result<Hint> hint = Deserialize<Hint>(call.request().header.span());
    if (!hint) co_return std::unexpected(hint.error());
    (receiver.*handler)(*hint);
    co_return Message();
  });
}

}  // namespace tidepool
