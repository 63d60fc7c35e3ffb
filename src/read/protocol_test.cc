#include "read/protocol.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "base/serialization.h"

namespace tidepool {
namespace {

ChunkPtr MakeTwoBlockChunk() {
  return MakeChunk({.blob = {.key = "blob"}, .length = kBlockSize + 1, .checksums = {1, 2}})
      .value();
}

Result<FetchRequest> RoundTripRequest(BlockMask blocks,
                                      const SchedulingParameters& scheduling = {}) {
  return ParseFetchRequest(
      Serialize(MakeFetchRequest(*MakeTwoBlockChunk(), blocks, scheduling, TimePoint(1s))).span(),
      TimePoint(100s));
}

TEST(ProtocolTest, RequestKeepsTheKeyAndTheRelativeDeadline) {
  const FetchRequest request = RoundTripRequest(0b11, {.needed_at = TimePoint(3s)}).value();
  EXPECT_EQ(request.chunk->key, MakeTwoBlockChunk()->key);
  EXPECT_EQ(request.scheduling.needed_at, TimePoint(102s));
}

TEST(ProtocolTest, RejectsBlocksOutsideTheChunk) {
  EXPECT_FALSE(RoundTripRequest(0));
  EXPECT_FALSE(RoundTripRequest(0b100));
  wire::FetchReplyT reply;
  reply.first_block = 1;
  reply.block_count = 2;
  EXPECT_FALSE(ParseFetchReply(Serialize(reply).span(), *MakeTwoBlockChunk()));
}

TEST(ProtocolTest, MutatedRequestsAreRejectedOrValid) {
  const Buffer original = Serialize(MakeFetchRequest(*MakeTwoBlockChunk(), 1, {}, TimePoint()));
  Random random(1);
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    const Buffer mutated = Buffer::Copy(original.span());
    mutated.span()[random() % mutated.size()] = static_cast<std::byte>(random());
    if (const auto request = ParseFetchRequest(mutated.span(), TimePoint())) {
      ASSERT_EQ(request->fields.blocks & ~ToBlockMask(request->chunk->all_blocks()), 0);
    } else {
      ASSERT_EQ(request.error().code, ErrorCode::kMalformedData);
    }
  }
}

}  // namespace
}  // namespace tidepool
