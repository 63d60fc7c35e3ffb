#pragma once

#include "base/task_group.h"
#include "rpc/rpc_client.h"

namespace tidepool {

// Sends requests whose loss is harmless, without waiting for them.
class HintSender {
 public:
  explicit HintSender(RpcClient& rpc) : rpc_(rpc) {}

  void SendHint(const Address& address, Method method, Buffer header) {
    if (pending_hints_.size() >= kMaxPendingCount) return;
    pending_hints_.Spawn([this, address, method, header = std::move(header)]() -> Task<> {
      std::ignore = co_await rpc_.CallUnary(address, method, {header}, kTimeout);
    });
  }

 private:
  static constexpr size_t kMaxPendingCount = 256;
  static constexpr Duration kTimeout = 10s;

  RpcClient& rpc_;
  TaskGroup pending_hints_;
};

}  // namespace tidepool
