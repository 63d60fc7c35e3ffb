#include "read/fetch/source_reader.h"

#include <bit>
#include <boost/scope/defer.hpp>
#include <functional>
#include <tuple>
#include <utility>

#include "base/log.h"
#include "read/protocol.h"

namespace tidepool {
namespace {

// Adds the blocks of `bytes` that are correct to `transfer`, so that a corrupt block fails only the
// reads that need it. Returns the error of a corrupt block.
Status AddVerifiedBlocks(ChunkTransfer& transfer, BlockRange blocks, const Buffer& bytes,
                         const SectorRange& sectors) {
  const Chunk& chunk = transfer.chunk();
  const auto slice_blocks = [&](BlockRange part) {
    return bytes.Slice(part.byte_offset() - blocks.byte_offset(), chunk.GetByteCount(part));
  };
  Status result;
  BlockMask verified = 0;
  for (uint32_t index = blocks.begin; index < blocks.end; ++index) {
    const BlockRange block{index, index + 1};
    if (Status status = chunk.VerifyBlocks(block, slice_blocks(block).span(), sectors)) {
      verified |= ToBlockMask(block);
    } else {
      result = std::move(status);
    }
  }
  while (verified != 0) {
    const BlockRange run = PopFirstRun(verified);
    transfer.AddRun({run, slice_blocks(run), Tier::kSource, sectors}, {});
  }
  return result;
}

}  // namespace

Task<Status> SourceReader::ReadBlocks(ChunkTransfer& transfer, BlockMask blocks,
                                      SectorRange sectors, SchedulingParameters scheduling,
                                      Demand& demanded, const TimePoint*& silence_start) {
  const auto tracked_read =
      activity_ != nullptr ? activity_->TrackSourceRead(clock_.Now()) : nullptr;
  const FairQueue::Permit permit =
      co_await window_.Acquire(scheduling, CountMaskBytes(blocks), &demanded);
  blocks &= ~transfer.GetAvailableBlocks(sectors);
  if (blocks == 0) co_return Status{};

  const BlockRange span{GetFirstRun(blocks).begin, static_cast<uint32_t>(std::bit_width(blocks))};
  PendingRange range{.transfer = transfer,
                     .blocks = span,
                     .sectors = sectors,
                     .scheduling = scheduling,
                     .demanded = demanded,
                     .silence_start = silence_start};
  const boost::scope::defer_guard on_exit([&] { silence_start = nullptr; });
  pending_ranges_.push_back(range);
  if (starter_.empty()) starter_.Spawn(StartPendingRequests());

  TaskGroup promotion;
  promotion.Spawn(demanded.ForwardAdvances([&](TimePoint deadline) {
    if (range.request) range.request->demanded.Advance(deadline);
  }));
  co_await range.finished.Wait();
  co_return range.status;
}

bool SourceReader::TryStartProbe() {
  if (clock_.Now() < next_probe_time_) return false;
  next_probe_time_ = clock_.Now() + kStatusInterval;
  return true;
}

Task<> SourceReader::StartPendingRequests() {
  // The other chunks of a stripe arrive within this turn of the event loop.
  if (!pending_ranges_.empty() && pending_ranges_.front().scheduling.batch_id != 0) {
    co_await clock_.Sleep(0s);
  }
  const auto get_order = [](const PendingRange& range) {
    return std::tuple(range.GetBatch(), range.GetOffset());
  };
  pending_ranges_.sort([&](const PendingRange& left, const PendingRange& right) {
    return get_order(left) < get_order(right);
  });
  while (!pending_ranges_.empty()) StartRequest();
}

void SourceReader::StartRequest() {
  const PendingRange& first = pending_ranges_.front();
  const BlobLocation& blob = first.transfer.chunk().blob;
  const auto request = std::make_shared<Request>();
  std::vector<ReadDestination> destinations;
  SchedulingParameters scheduling = first.scheduling;
  uint64_t end_offset = first.GetOffset();
  // The request ends with the last range that is worth its gaps.
  const PendingRange* last = &first;
  uint64_t needed_size = 0;
  for (uint64_t previous_end = end_offset; const PendingRange& range : pending_ranges_) {
    // A gap lies within a chunk. An absent chunk is likely to be requested a moment later.
    if (range.GetBatch() != first.GetBatch() || range.GetOffset() < previous_end ||
        range.transfer.chunk().offset > previous_end || range.transfer.chunk().blob != blob) {
      break;
    }
    previous_end = range.GetOffset() + range.GetSize();
    needed_size += range.GetSize();
    if (IsWorthMerging(needed_size, previous_end - first.GetOffset())) last = &range;
  }
  do {
    PendingRange& range = pending_ranges_.front();
    pending_ranges_.pop_front();
    request->ranges.push_back(range);
    range.request = request;
    range.silence_start = &request->silence_start;
    request->demanded.Advance(range.demanded.deadline());
    scheduling.priority = std::min(scheduling.priority, range.scheduling.priority);
    scheduling.needed_at = std::min(scheduling.needed_at, range.scheduling.needed_at);
    for (const uint64_t size : {range.GetOffset() - end_offset, uint64_t{range.GetSize()}}) {
      if (size == 0) continue;
      destinations.push_back(
          {size, std::bind_front(&Request::GetBuffer, request.get(), end_offset, size)});
      end_offset += size;
    }
  } while (&request->ranges.back() != last);
  scheduling.batch_id = 0;
  request->task.Spawn(
      RunRequest(*request, blob, first.GetOffset(), std::move(destinations), scheduling));
}

Buffer SourceReader::Request::GetBuffer(uint64_t offset, size_t size) {
  for (PendingRange& range : ranges) {
    if (range.GetOffset() != offset) continue;
    if (range.bytes.empty()) {
      range.bytes = range.transfer.AllocateBlocks(range.blocks);
      // Replies carry whole blocks, which must not expose this memory's previous content.
      if (size < range.bytes.size()) std::ranges::fill(range.bytes.span(), std::byte{0});
    }
    return range.bytes.Slice(range.GetBegin() - range.blocks.byte_offset(), size);
  }
  return Buffer::Allocate(size);
}

Task<> SourceReader::RunRequest(Request& request, BlobLocation blob, uint64_t offset,
                                std::vector<ReadDestination> destinations,
                                SchedulingParameters scheduling) {
  const auto add_received_blocks = [&](size_t received_size) {
    for (PendingRange& range : request.ranges) AddReceivedBlocks(range, offset + received_size);
  };
  Task<Status> read = IsInSnapshot(blob) ? snapshot_source_(blob, offset, std::move(destinations),
                                                            add_received_blocks)
                                         : hedger_.Read(blob, offset, std::move(destinations),
                                                        {.scheduling = scheduling,
                                                         .demanded = &request.demanded,
                                                         .on_progress = add_received_blocks,
                                                         .silence_start = &request.silence_start});
  const Status status = co_await read;
  for (PendingRange& range : request.ranges) {
    if (range.finished.is_set()) continue;
    range.status = status;
    range.finished.Set();
  }
}

void SourceReader::AddReceivedBlocks(PendingRange& range, uint64_t end_offset) {
  const Chunk& chunk = range.transfer.chunk();
  if (end_offset <= range.GetOffset()) return;
  const bool is_complete = end_offset >= range.GetOffset() + range.GetSize();
  const BlockRange received{range.next_block,
                            is_complete
                                ? range.blocks.end
                                : static_cast<uint32_t>((end_offset - chunk.offset) / kBlockSize)};
  if (received.empty() || (!is_complete && received.size() < kMaxReplyBlocks / 2)) return;
  range.next_block = received.end;
  last_block_time_ = clock_.Now();
  if (!IsInSnapshot(chunk.blob))
    stats_.source_received_bytes.Add(
        std::min({received.end * kBlockSize, chunk.length, range.sectors.end}) -
        std::max(received.byte_offset(), range.sectors.begin));
  const Buffer suffix = range.bytes.Slice(received.byte_offset() - range.blocks.byte_offset());
  if (Status status = AddVerifiedBlocks(range.transfer, received, suffix, range.sectors); !status) {
    stats_.checksum_failures.Add();
    range.status = AddContext(status.error(), "the source tier returned corrupt data");
  }
  if (is_complete) range.finished.Set();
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
