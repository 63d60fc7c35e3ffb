// The replies of the fetch protocol's server side.
#pragma once

#include "base/serialization.h"
#include "read/fetch/subscription.h"
#include "read/protocol.h"
#include "rpc/rpc_server.h"

namespace tidepool {

inline Message EncodeRun(BlockRun run, bool needs_acknowledgement = false) {
  wire::FetchReplyT reply =
      MakeReply(run.bytes.empty() ? wire::ReplyKind::SharedBlocks : wire::ReplyKind::Blocks);
  reply.first_block = static_cast<uint8_t>(run.blocks.begin);
  reply.block_count = static_cast<uint8_t>(run.blocks.size());
  reply.tier = std::to_underlying(run.tier);
  reply.needs_acknowledgement = needs_acknowledgement;
  reply.is_uncached = run.is_uncached;
  return {Serialize(reply), std::move(run.bytes)};
}

// Sends `run`, with the end of the call if `is_last`, and waits until the socket accepts it.
inline Task<> SendRun(ServerCall& call, BlockRun run, bool is_last,
                      const SchedulingParameters& scheduling) {
  return is_last ? call.SendLast(EncodeRun(std::move(run)), scheduling.needed_at)
                 : call.Send(EncodeRun(std::move(run)), scheduling.needed_at);
}

inline Status EndCall(ServerCall& call, const wire::FetchReplyT& last_reply) {
  call.SetLastReply({Serialize(last_reply)}, kNoDeadline);
  return {};
}

}  // namespace tidepool
