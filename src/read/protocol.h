#pragma once

#include "base/result.h"
#include "cache/block_mask.h"
#include "format/chunk.h"
#include "read/read_generated.h"
#include "rpc/method.h"
#include "source/scheduling_parameters.h"

namespace tidepool {

// FetchRequest, answered by a stream of FetchReply. Any update raises it to Priority::kDemand.
inline constexpr Method kFetchMethod{kReadMethodBase + 0};
// A ChunkDescriptor with the chunk's bytes as the payload.
inline constexpr Method kFillMethod{kReadMethodBase + 1};
inline constexpr Method kProbeMethod{kReadMethodBase + 2};
// LocalHitReport.
inline constexpr Method kReportLocalHitsMethod{kReadMethodBase + 3};
// A ChunkDescriptor whose blocks, as this server sent them, failed verification.
inline constexpr Method kRepairMethod{kReadMethodBase + 4};
// AnnouncementBatch.
inline constexpr Method kAnnounceMethod{kReadMethodBase + 6};
// A ChunkDescriptor, answered by a ResidencyReply.
inline constexpr Method kGetResidencyMethod{kReadMethodBase + 10};
// ReaderGroup.
inline constexpr Method kDeclareReaderGroupMethod{kReadMethodBase + 11};

// The update that answers a reply with `needs_acknowledgement`.
inline constexpr std::string_view kAcknowledgement = "received";
// The update of a request whose requester has the timeout of a small transfer, and has seen no
// progress for kTimeoutNoticeDelay. As a deadline, it parses as the current time.
inline constexpr std::string_view kTimeoutNotice = "short timeout";

// The progress time of a request that has made no progress.
inline constexpr TimePoint kNever = TimePoint::min();

// A server sends a status reply for every unfinished request at this interval.
inline constexpr Duration kStatusInterval = 100ms;
// How often a request that is approaching a timeout is checked for new progress.
inline constexpr Duration kPollInterval = 20ms;
// How long the evidence of a slow node or tier affects later requests at most.
inline constexpr Duration kFaultMemoryTime = 8s;
// Fewer bytes say nothing about the rate of a connection, so a trickle counts as a stall.
inline constexpr uint64_t kMinActivityBytes = 64 << 10;
// The largest payload of a reply on a slow connection, and so the unit of cut-through.
inline constexpr uint32_t kMaxReplyBlocks = 16;

wire::SectorRange EncodeSectors(const SectorRange& sectors);
wire::ChunkDescriptorT EncodeChunk(const Chunk& chunk);
Result<ChunkPtr> DecodeChunk(wire::ChunkDescriptorT descriptor);
Result<ChunkPtr> ParseChunk(ByteView header);

// Returns the milliseconds from `now` to the deadline of `scheduling`.
int32_t EncodeDeadline(const SchedulingParameters& scheduling, TimePoint now);
wire::FetchRequestT MakeFetchRequest(const Chunk& chunk, BlockMask blocks,
                                     const SchedulingParameters& scheduling, TimePoint now);

// A validated request.
struct FetchRequest {
  wire::FetchRequestT fields;  // Without `chunk`.
  ChunkPtr chunk;
  SchedulingParameters scheduling;
};

Result<FetchRequest> DecodeFetchRequest(wire::FetchRequestT fields, TimePoint now);
Result<FetchRequest> ParseFetchRequest(ByteView header, TimePoint now);
// Validates the block range and tier of the reply against `chunk`.
Result<wire::FetchReplyT> ParseFetchReply(ByteView header, const Chunk& chunk);

// A future read, whose time is `scheduling.needed_at`.
struct Announcement {
  ChunkPtr chunk;
  BlockMask blocks = 0;
  SchedulingParameters scheduling;
};

struct LocalHit {
  ChunkKey key;
  BlockMask blocks = 0;
};

template <typename T>
std::vector<uint8_t> PackValues(std::span<const T> values) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(values.data());
  return {bytes, bytes + values.size_bytes()};
}

template <typename T>
std::vector<T> UnpackValues(const std::vector<uint8_t>& bytes) {
  std::vector<T> values(bytes.size() / sizeof(T));
  std::copy_n(bytes.data(), values.size() * sizeof(T), reinterpret_cast<uint8_t*>(values.data()));
  return values;
}

inline wire::FetchReplyT MakeReply(wire::ReplyKind kind) {
  wire::FetchReplyT reply;
  reply.kind = kind;
  return reply;
}

inline BlockRange GetReplyBlocks(const wire::FetchReplyT& reply) {
  return {reply.first_block, uint32_t{reply.first_block} + reply.block_count};
}

// Returns the size of `blocks`, with a short last block rounded up.
constexpr uint64_t CountMaskBytes(BlockMask blocks) {
  return uint64_t{CountSetBlocks(blocks)} * kBlockSize;
}

}  // namespace tidepool
