#include "read/serve/replies.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"

namespace tidepool {
namespace {

Message EncodeRun(BlockRun run, bool needs_acknowledgement = false) {
  wire::FetchReplyT reply =
      MakeReply(run.bytes.empty() ? wire::ReplyKind::SharedBlocks : wire::ReplyKind::Blocks);
  reply.first_block = static_cast<uint8_t>(run.blocks.begin);
  reply.block_count = static_cast<uint8_t>(run.blocks.size());
  reply.tier = std::to_underlying(run.tier);
  reply.needs_acknowledgement = needs_acknowledgement;
  reply.is_uncached = run.is_uncached;
  return {Serialize(reply), std::move(run.bytes)};
}

}  // namespace

uint32_t GetReplyBlockLimit(const ServerCall& call) {
  return std::min<size_t>(call.GetPreferredPayloadSize() / kBlockSize, kBlocksPerChunk);
}

Task<> SendRun(ServerCall& call, BlockRun run, bool is_last, const Urgency& urgency,
               bool needs_acknowledgement) {
  const TimePoint deadline = urgency.needed_at;
  Message reply = EncodeRun(std::move(run), needs_acknowledgement);
  return is_last && !needs_acknowledgement ? call.SendLast(std::move(reply), deadline)
                                           : call.Send(std::move(reply), deadline);
}

void AnnounceSharedBlocks(ServerCall& call, const Subscription& subscription) {
  BlockRun announced;
  for (BlockMask blocks = subscription.blocks(); blocks != 0;) {
    const BlockRun run = subscription.PopRun(blocks);
    if (run.blocks.begin != announced.blocks.end || run.tier != announced.tier) {
      if (!announced.blocks.empty()) call.Notify(EncodeRun(announced).header);
      announced = {.blocks = run.blocks, .tier = run.tier, .is_uncached = run.is_uncached};
    }
    announced.blocks.end = run.blocks.end;
  }
  call.Notify(EncodeRun(announced).header);
}

}  // namespace tidepool
