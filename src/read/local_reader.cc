#include "read/local_reader.h"

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <utility>

#include "read/activity.h"
#include "read/protocol.h"

namespace tidepool {
namespace {

// How long unread blocks are held after they were due. The cache may keep them longer.
constexpr Duration kHoldTime = 3s;

Task<Result<Tier>> WaitForRelease(HoldTable::Hold& hold) {
  co_await hold.released.Wait();
  co_return Tier::kMemory;
}

}  // namespace

LocalReader::LocalReader(ReadContext& context)
    : context_(context),
      window_(context.clock, context.config.max_inflight_bytes, context.buffer_limit),
      prefetch_buffer_(context.clock, context.cache != nullptr ? context.buffer_limit
                                                               : context.config.max_inflight_bytes),
      holds_(context.clock) {}

Task<Status> LocalReader::FetchBlocks(Subscription& subscription, uint32_t begin, uint32_t end) {
  const TimePoint start_time = context_.clock.Now();
  const Status status = co_await FetchWithinWindow(subscription);
  RecordRead(subscription.chunk().key, subscription.blocks());
  if (!status) co_return status;
  RecordDelivery(subscription, begin, end, start_time);
  RecordActivity(subscription, start_time);
  co_return status;
}

Task<Status> LocalReader::Read(ChunkPtr chunk, uint32_t offset, MutableByteView destination,
                               Urgency urgency) {
  const uint64_t end = offset + destination.size();
  if (end > chunk->length) {
    co_return MakeError(ErrorCode::kOutOfRange, "bytes [{}, {}) exceed a chunk of {} bytes", offset,
                        end, chunk->length);
  }
  if (destination.empty()) co_return Status{};
  const BlockRange blocks{offset / kBlockSize, static_cast<uint32_t>(CountBlocks(end))};
  Subscription subscription(context_, std::move(chunk), ToBlockMask(blocks), kReaderLevel, urgency);
  Status status = co_await FetchBlocks(subscription, offset, end);
  while (status && !CopyBlocks(subscription, offset, destination)) {
    subscription.transfer()->RejectSharedMemory();
    status = co_await subscription.WaitForBlocks();
  }
  co_return status;
}

// The hold exists while the prefetch is queued, so a read that overtakes the prefetch cancels it.
Task<Result<Tier>> LocalReader::Prefetch(ChunkPtr chunk, BlockMask blocks, Urgency urgency) {
  const TimePoint now = context_.clock.Now();
  const auto hold = holds_.AddHold(
      chunk->key, blocks, std::clamp(urgency.needed_at, now, now + kMaxLeadTime) + kHoldTime);
  boost::scope::scope_exit release_hold([&] { hold->released.Set(); });
  const Result<Tier> tier =
      co_await WhenAny(FillHold(*hold, std::move(chunk), urgency), WaitForRelease(*hold));
  release_hold.set_active(!tier);
  co_return tier;
}

Task<Result<Tier>> LocalReader::FillHold(HoldTable::Hold& hold, ChunkPtr chunk, Urgency urgency) {
  const BlockMask blocks = hold.unread_blocks;
  if (blocks == 0) co_return Tier::kMemory;
  hold.permit = co_await prefetch_buffer_.Acquire(urgency, CountMaskBytes(blocks));
  Subscription subscription(context_, std::move(chunk), blocks, kReaderLevel, urgency);
  hold.transfer = subscription.transfer();
  const Status status = co_await FetchWithinWindow(subscription);
  co_return status.transform([&] { return subscription.GetSlowestTier(); });
}

void LocalReader::HoldRelayedBlocks(const Subscription& subscription) {
  holds_.AddHold(subscription.chunk().key, subscription.blocks(), context_.clock.Now() + kHoldTime)
      ->transfer = subscription.transfer();
}

void LocalReader::RecordRead(const ChunkKey& key, BlockMask blocks) {
  context_.herd_tracker.RecordLocalRead(key, context_.clock.Now());
  holds_.RecordRead(key, blocks);
}

Task<Status> LocalReader::FetchWithinWindow(Subscription& subscription) {
  const uint64_t missing_bytes = CountMaskBytes(subscription.GetMissingBlocks());
  std::optional<ReadWindow::Slot> slot;
  if (missing_bytes > 0) {
    slot = co_await window_.AcquireSlot(subscription.urgency(), missing_bytes,
                                        subscription.demanded());
  }
  if (context_.cache != nullptr && context_.router.IsOwner(subscription.chunk().key)) {
    subscription.transfer()->RecordOwnerRead(subscription.blocks());
  }
  const Status status = co_await subscription.WaitForBlocks();
  if (slot && status) window_.RecordCompletion(*slot, subscription.GetSlowestTier());
  co_return status;
}

void LocalReader::RecordDelivery(const Subscription& subscription, uint32_t begin, uint32_t end,
                                 TimePoint start_time) {
  if (subscription.chunk().kind != ChunkKind::kData) return;

  for (BlockMask blocks = subscription.blocks(); blocks != 0;) {
    const BlockRun run = subscription.PopRun(blocks);
    context_.stats.delivered_bytes(run.tier).Add(std::min(end, run.blocks.end * kBlockSize) -
                                                 std::max(begin, run.blocks.byte_offset()));
  }
  context_.stats.demand_latency.Record(context_.clock.Now() - start_time);
}

void LocalReader::RecordActivity(const Subscription& subscription, TimePoint start_time) {
  if (context_.activity == nullptr) return;
  const Chunk& chunk = subscription.chunk();
  const std::string& server = subscription.transfer()->server_name();
  // The host's node records the reads that it serves.
  if (server == context_.router.node_name() && context_.router.has_host_node()) return;
  const TimePoint now = context_.clock.Now();
  context_.activity->RecordRead(
      now, subscription.GetSlowestTier(), server,
      chunk.kind == ChunkKind::kData ? CountMaskBytes(subscription.blocks()) : 0, now - start_time);
}

bool LocalReader::CopyBlocks(const Subscription& subscription, uint32_t offset,
                             MutableByteView destination) {
  for (BlockMask blocks = subscription.blocks(); blocks != 0;) {
    const BlockRun run = subscription.PopRun(blocks);
    const size_t size =
        std::min<size_t>(destination.size(), (run.blocks.end * kBlockSize) - offset);
    if (!run.bytes.empty()) {
      std::copy_n(run.bytes.data() + (offset - run.blocks.byte_offset()), size, destination.data());
    } else if (!context_.read_shared ||
               !context_.read_shared(subscription.chunk(), offset, destination.first(size))) {
      return false;
    }
    offset += size;
    destination = destination.subspan(size);
  }
  return true;
}

}  // namespace tidepool
