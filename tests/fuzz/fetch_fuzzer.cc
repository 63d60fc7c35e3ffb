// Parses the messages of the fetch protocol.
#include <cassert>

#include "base/serialization.h"
#include "fuzz_target.h"
#include "read/protocol.h"

namespace tidepool {
namespace {

const ChunkPtr kChunk =
    MakeChunk({.blob = {.key = "blob"}, .length = 40'000, .checksums = {1, 2, 3}}).value();

void CheckRequest(const Result<FetchRequest>& request) {
  assert(!request || std::cmp_less_equal(std::bit_width(request->fields.blocks),
                                         request->chunk->block_count()));
}

}  // namespace

std::vector<std::string> MakeSeedInputs() {
  wire::FetchReplyT reply;
  reply.first_block = 1;
  reply.block_count = 2;
  wire::AnnouncementBatchT batch;
  for (const BlockMask blocks : {0b001, 0b110}) {
    batch.reads.push_back(
        std::make_unique<wire::FetchRequestT>(MakeFetchRequest(*kChunk, blocks, {}, {})));
  }
  return {std::string(AsString(Serialize(batch).span())),
          std::string(AsString(Serialize(MakeFetchRequest(*kChunk, 0b110, {}, {})).span())),
          std::string(AsString(Serialize(reply).span()))};
}

void RunInput(MutableByteView input) {
  CheckRequest(ParseFetchRequest(input, {}));
  if (auto batch = Deserialize<wire::AnnouncementBatchT>(input)) {
    for (auto& fields : batch->reads) CheckRequest(DecodeFetchRequest(std::move(*fields), {}));
  }
  if (const auto reply = ParseFetchReply(input, *kChunk);
      reply && reply->kind == wire::ReplyKind::Blocks) {
    assert(GetReplyBlocks(*reply).end <= kChunk->block_count());
  }
}

}  // namespace tidepool
