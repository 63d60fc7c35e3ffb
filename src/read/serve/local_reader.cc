#include "read/serve/local_reader.h"

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <utility>

#include "cache/chunk_cache.h"
#include "read/activity.h"
#include "read/protocol.h"

namespace tidepool {
namespace {

Task<Result<Tier>> WaitForRelease(BufferReservation& reservation) {
  co_await reservation.released.Wait();
  co_return Tier::kMemory;
}

}  // namespace

LocalReader::LocalReader(Clock& clock, Fetcher& fetcher, AnnouncementLoader& loader,
                         Routing& routing, FlowControl& flow, const ChunkCache* cache,
                         ReadStats& stats, ActivityRecorder* activity)
    : clock_(clock),
      fetcher_(fetcher),
      loader_(loader),
      routing_(routing),
      flow_(flow),
      cache_(cache),
      stats_(stats),
      activity_(activity),
      early_prefetches_(clock, 0),
      reservations_(clock) {}

void LocalReader::SetSharedMemoryReader(SharedMemoryReader read_shared) {
  read_shared_ = std::move(read_shared);
  fetcher_.SetAcceptsSharedMemory(read_shared_ != nullptr);
}

Task<Status> LocalReader::FetchBlocks(Subscription& subscription, uint32_t begin, uint32_t end) {
  const TimePoint start_time = clock_.Now();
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
  if (offset < chunk->sectors.begin || end > std::min(chunk->length, chunk->sectors.end)) {
    co_return MakeError(ErrorCode::kOutOfRange, "bytes [{}, {}) exceed a chunk of {} bytes", offset,
                        end, chunk->length);
  }
  if (destination.empty()) co_return Status{};
  const BlockRange blocks{offset / kBlockSize, static_cast<uint32_t>(CountBlocks(end))};
  Subscription subscription =
      fetcher_.Subscribe(chunk, ToBlockMask(blocks), kReaderLevel, urgency, chunk->sectors);
  Status status = co_await FetchBlocks(subscription, offset, end);
  while (status) {
    if (co_await CopyBlocks(subscription, offset, destination)) break;
    subscription.transfer()->RejectSharedMemory();
    status = co_await subscription.WaitForBlocks();
  }
  co_return status;
}

// The reservation exists while the prefetch is queued, so a read that overtakes the prefetch
// cancels it.
Task<Result<Tier>> LocalReader::Prefetch(ChunkPtr chunk, BlockMask blocks, Urgency urgency,
                                         bool is_early) {
  const auto reservation = reservations_.AddReservation(chunk->key, blocks, urgency.needed_at);
  boost::scope::scope_exit release([&] { reservation->released.Set(); });
  const Result<Tier> tier =
      co_await WhenAny(FillReservation(*reservation, std::move(chunk), urgency, is_early),
                       WaitForRelease(*reservation));
  release.set_active(!tier);
  co_return tier;
}

Task<Result<Tier>> LocalReader::FillReservation(BufferReservation& reservation, ChunkPtr chunk,
                                                Urgency urgency, bool is_early) {
  const BlockMask blocks = reservation.unread_blocks;
  if (blocks == 0) co_return Tier::kMemory;
  urgency.batch_id = routing_.router().GetBatchId(*chunk);
  if (is_early && cache_ != nullptr) {
    early_prefetches_.SetCapacity(cache_->GetBufferAllowance(*chunk));
    reservation.early_permit = co_await early_prefetches_.Acquire(urgency, CountMaskBytes(blocks));
  }
  reservation.permit =
      co_await flow_.AcquirePermit(FlowQueue::kPrefetchBuffer, urgency, CountMaskBytes(blocks));
  Subscription subscription =
      fetcher_.Subscribe(chunk, blocks, kReaderLevel, urgency, chunk->sectors);
  reservation.pin = subscription.transfer();
  const Status status = co_await FetchWithinWindow(subscription);
  if (status && ShouldRecordActivity(subscription) &&
      subscription.chunk().kind == ChunkKind::kData) {
    activity_->RecordPrefetch(clock_.Now(), subscription.GetSlowestTier(),
                              CountMaskBytes(reservation.unread_blocks));
  }
  co_return status.transform([&] { return subscription.GetSlowestTier(); });
}

void LocalReader::ReserveRelayedBlocks(const Subscription& subscription) {
  reservations_.AddReservation(subscription.chunk().key, subscription.blocks(), clock_.Now())->pin =
      subscription.transfer();
}

void LocalReader::RecordRead(const ChunkKey& key, BlockMask blocks) {
  routing_.RecordLocalRead(key);
  reservations_.RecordRead(key, blocks);
}

Task<Status> LocalReader::FetchWithinWindow(Subscription& subscription) {
  const uint64_t missing_bytes = CountMaskBytes(subscription.GetMissingBlocks());
  std::optional<ReadWindow::Slot> slot;
  TaskGroup pacing;
  if (missing_bytes > 0) {
    slot = co_await flow_.read_window().AcquireSlot(subscription.urgency(), missing_bytes,
                                                    subscription.demanded());
    // Prefetches have an allowance of their own, and relay trees need many chunks in transit.
    if (cache_ != nullptr && subscription.urgency().priority == Priority::kDemand &&
        !routing_.IsHerd(subscription.chunk())) {
      co_await PaceFetch(subscription, *slot, pacing);
    }
  }
  if (routing_.router().node_role() && routing_.router().IsOwner(subscription.chunk())) {
    loader_.RecordOwnerRead(subscription);
  }
  const Status status = co_await subscription.WaitForBlocks();
  if (slot && status) flow_.read_window().RecordCompletion(*slot);
  co_return status;
}

Task<> LocalReader::PaceFetch(const Subscription& subscription, ReadWindow::Slot& slot,
                              TaskGroup& tasks) {
  const uint64_t allowance = cache_->GetBufferAllowance(subscription.chunk());
  if (allowance >= slot.job->size) co_return;
  FetchPacer& pacer = slot.job->pacer;
  const auto update_usage = [this, &pacer, allowance] {
    const uint64_t used_bytes = cache_->stats().buffer_bytes.value();
    const uint64_t prefetched_bytes = flow_.GetUsedBytes(FlowQueue::kPrefetchBuffer);
    pacer.SetBufferUsage({allowance, used_bytes - std::min(used_bytes, prefetched_bytes)});
  };
  update_usage();
  auto permit = co_await pacer.AcquirePermit(subscription.urgency(), slot.byte_count);
  slot.ticket = pacer.RecordStart();
  tasks.Spawn([this, &pacer, update_usage, permit = std::move(permit)]() mutable -> Task<> {
    co_await clock_.Sleep(pacer.GetPermitDuration());
    update_usage();
    permit.reset();
  });
}

void LocalReader::RecordDelivery(const Subscription& subscription, uint32_t begin, uint32_t end,
                                 TimePoint start_time) {
  if (subscription.chunk().kind != ChunkKind::kData) return;

  for (BlockMask blocks = subscription.blocks(); blocks != 0;) {
    const BlockRun run = subscription.PopRun(blocks);
    stats_.delivered_bytes(run.tier).Add(std::min(end, run.blocks.end * kBlockSize) -
                                         std::max(begin, run.blocks.byte_offset()));
  }
  stats_.demand_latency.Record(clock_.Now() - start_time);
}

bool LocalReader::ShouldRecordActivity(const Subscription& subscription) const {
  // The host's node records the reads that it serves.
  return activity_ != nullptr &&
         (!routing_.router().has_host_node() ||
          subscription.transfer()->server_name() != routing_.router().node_name());
}

void LocalReader::RecordActivity(const Subscription& subscription, TimePoint start_time) {
  if (!ShouldRecordActivity(subscription)) return;
  const Chunk& chunk = subscription.chunk();
  const std::string& server = subscription.transfer()->server_name();
  const TimePoint now = clock_.Now();
  activity_->RecordRead(now, subscription.GetSlowestTier(), server,
                        chunk.kind == ChunkKind::kData ? CountMaskBytes(subscription.blocks()) : 0,
                        now - start_time);
}

Task<bool> LocalReader::CopyBlocks(const Subscription& subscription, uint32_t offset,
                                   MutableByteView destination) {
  for (BlockMask blocks = subscription.blocks(); blocks != 0;) {
    // Another read of the chunk may have rejected shared memory during the previous copy.
    if (subscription.GetMissingBlocks() != 0) co_return false;
    const BlockRun run = subscription.PopRun(blocks);
    const size_t size =
        std::min<size_t>(destination.size(), (run.blocks.end * kBlockSize) - offset);
    if (!run.bytes.empty()) {
      std::copy_n(run.bytes.data() + (offset - run.blocks.byte_offset()), size, destination.data());
    } else {
      if (!read_shared_) co_return false;
      const ChunkPtr& chunk = subscription.transfer()->shared_chunk();
      if (!co_await read_shared_(chunk, offset, destination.first(size))) co_return false;
    }
    offset += size;
    destination = destination.subspan(size);
  }
  co_return true;
}

}  // namespace tidepool
