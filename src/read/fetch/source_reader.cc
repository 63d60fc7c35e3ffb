#include "read/fetch/source_reader.h"

#include <bit>
#include <utility>

#include "base/log.h"
#include "read/activity.h"
#include "read/protocol.h"
#include "source/source_store.h"

namespace tidepool {
namespace {

// Adds the blocks of `bytes` that are correct to `transfer`, so that a corrupt block fails only the
// reads that need it. Returns the error of a corrupt block.
Status AddVerifiedBlocks(ChunkTransfer& transfer, BlockRange blocks, const Buffer& bytes) {
  const Chunk& chunk = transfer.chunk();
  const auto slice_blocks = [&](BlockRange part) {
    return bytes.Slice(part.byte_offset() - blocks.byte_offset(), chunk.GetByteCount(part));
  };
  Status result;
  BlockMask verified = 0;
  for (uint32_t index = blocks.begin; index < blocks.end; ++index) {
    const BlockRange block{index, index + 1};
    if (Status status = chunk.VerifyBlocks(block, slice_blocks(block).span())) {
      verified |= ToBlockMask(block);
    } else {
      result = std::move(status);
    }
  }
  while (verified != 0) {
    const BlockRange run = PopFirstRun(verified);
    transfer.AddRun({run, slice_blocks(run), Tier::kSource}, {});
  }
  return result;
}

}  // namespace

Task<Status> SourceReader::ReadBlocks(ChunkTransfer& transfer, BlockMask blocks, Urgency urgency,
                                      Event& demanded, TimePoint& silence_start) {
  const auto tracked_read =
      activity_ != nullptr ? activity_->TrackSourceRead(clock_.Now()) : nullptr;
  const FairQueue::Permit permit = co_await flow_.AcquirePermit(FlowQueue::kSourceReads, urgency,
                                                                CountMaskBytes(blocks), &demanded);
  blocks &= ~transfer.GetAvailableBlocks();
  if (blocks == 0) co_return Status{};

  const Chunk& chunk = transfer.chunk();
  const BlockRange range{GetFirstRun(blocks).begin, static_cast<uint32_t>(std::bit_width(blocks))};
  const Buffer bytes = transfer.AllocateBlocks(range);
  Status verification;
  uint32_t next_block = range.begin;
  const auto add_received_blocks = [&](size_t received_size) {
    const bool is_complete = received_size == bytes.size();
    const BlockRange received{
        next_block,
        is_complete ? range.end : range.begin + static_cast<uint32_t>(received_size / kBlockSize)};
    if (received.empty() || (!is_complete && received.size() < kMaxReplyBlocks / 2)) return;
    next_block = received.end;
    stats_.source_received_bytes.Add(chunk.GetByteCount(received));
    const Buffer suffix = bytes.Slice(received.byte_offset() - range.byte_offset());
    if (Status status = AddVerifiedBlocks(transfer, received, suffix); !status) {
      stats_.checksum_failures.Add();
      verification = AddContext(status.error(), "the source tier returned corrupt data");
    }
  };
  const Status status = co_await store_.Read(chunk.blob, chunk.offset + range.byte_offset(), bytes,
                                             {.urgency = urgency,
                                              .demanded = &demanded,
                                              .on_progress = add_received_blocks,
                                              .silence_start = &silence_start});
  if (!status) co_return status;
  add_received_blocks(bytes.size());
  co_return verification;
}

Task<Status> SourceReader::RepairCachedBlocks(ChunkHandle handle) {
  const Chunk& chunk = *handle.chunk();
  for (uint32_t index = 0; index < chunk.block_count(); ++index) {
    const BlockRange block{index, index + 1};
    const Buffer cached = handle.GetBytes(block);
    if (cached.empty() || chunk.VerifyBlocks(block, cached.span())) continue;
    LogWarning("repairing a corrupt block in memory", {{"blob", chunk.blob.key}});
    const Buffer bytes = Buffer::Allocate(cached.size());
    Status status = co_await store_.Read(chunk.blob, chunk.offset + block.byte_offset(), bytes, {});
    if (status) status = chunk.VerifyBlocks(block, bytes.span());
    if (!status) co_return status;
    std::ranges::copy(bytes.span(), cached.data());
  }
  co_return Status{};
}

}  // namespace tidepool
