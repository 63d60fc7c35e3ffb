#include "read/fetch/fetcher.h"

#include "read/fetch/node_request.h"
#include "read/routing/routing.h"

namespace tidepool {

Subscription Fetcher::Subscribe(ChunkPtr chunk, BlockMask blocks, int level, Urgency urgency,
                                SectorRange sectors) {
  urgency.batch_id = dependencies_.routing.router().GetBatchId(*chunk);
  return {dependencies_, transfers_.OpenTransfer(std::move(chunk), blocks), blocks, level, urgency,
          sectors};
}

Task<Result<Tier>> Fetcher::RunWithoutPayload(const Chunk& chunk, Hop hop,
                                              wire::FetchRequestT fields, Duration reply_timeout) {
  fields.level = static_cast<uint8_t>(hop.level);
  NodeRequest request(dependencies_, chunk, hop, fields);
  for (Tier tier = Tier::kMemory;;) {
    const auto reply =
        co_await WithTimeout(dependencies_.clock, reply_timeout, request.ReceiveReply());
    if (!reply) co_return std::unexpected(reply.error());
    const std::optional<NodeReply>& received = *reply;
    if (!received) co_return tier;
    tier = static_cast<Tier>(received->fields.tier);
  }
}

}  // namespace tidepool
