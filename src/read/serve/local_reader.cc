#include "read/serve/local_reader.h"

#include <algorithm>
#include <array>
#include <boost/scope/scope_exit.hpp>
#include <utility>

#include "base/scoped_count.h"
#include "base/serialization.h"
#include "read/fetch/source_reader.h"
#include "read/stall/stall_detector.h"
#include "rpc/rpc_client.h"

namespace tidepool {

void LocalReader::SetSharedMemoryReader(SharedMemoryReader read_shared) {
  read_shared_ = std::move(read_shared);
  dependencies_.transfers.set_accepts_shared_memory(read_shared_ != nullptr);
}

Task<Result<ReadWindow::Slot>> LocalReader::FetchBlocks(Subscription& subscription, uint32_t begin,
                                                        uint32_t end) {
  const TimePoint start_time = clock_.Now();
  RecordOrigin(subscription.chunk().key, subscription.blocks());
  const ScopedCount demand = TrackDemand(CountMaskBytes(subscription.GetMissingBlocks()));
  Result<ReadWindow::Slot> slot = co_await FetchWithinWindow(subscription);
  RecordRead(subscription.chunk().key, subscription.blocks());
  if (!slot) co_return slot;
  const Duration latency = clock_.Now() - start_time;
  const BlockMask data_blocks =
      subscription.chunk().kind == ChunkKind::kData ? subscription.blocks() : 0;
  for (BlockMask blocks = data_blocks; blocks != 0;) {
    const BlockRun run = subscription.PopRun(blocks);
    dependencies_.stats.delivered_bytes(run.tier).Add(std::min(end, run.blocks.end * kBlockSize) -
                                                      std::max(begin, run.blocks.byte_offset()));
  }
  if (data_blocks != 0) dependencies_.stats.demand_latency.Record(latency);
  if (ShouldRecordActivity(subscription)) {
    dependencies_.activity->RecordRead(clock_.Now(), subscription.GetSlowestTier(),
                                       subscription.transfer()->server_name(),
                                       CountMaskBytes(data_blocks), latency);
  }
  co_return slot;
}

Task<Status> LocalReader::Read(ChunkPtr chunk, uint32_t offset, MutableByteView destination,
                               SchedulingParameters scheduling) {
  const uint64_t end = offset + destination.size();
  if (!chunk->HasBytes(offset, end)) {
    co_return MakeError(ErrorCode::kOutOfRange, "bytes [{}, {}) exceed a chunk of {} bytes", offset,
                        end, chunk->length);
  }
  if (destination.empty()) co_return Status{};
  const BlockRange blocks{offset / kBlockSize, static_cast<uint32_t>(CountBlocks(end))};
  Subscription subscription(dependencies_, chunk, ToBlockMask(blocks), kReaderLevel, scheduling,
                            chunk->sectors);
  Status status = DiscardValue(co_await FetchBlocks(subscription, offset, end));
  while (status) {
    if (co_await CopyBlocks(subscription, offset, destination)) break;
    subscription.transfer()->RejectSharedMemory();
    status = co_await subscription.WaitForBlocks();
  }
  co_return status;
}

// The reservation exists while the prefetch is queued, so a read that overtakes the prefetch
// cancels it.
Task<Result<Tier>> LocalReader::Prefetch(ChunkPtr chunk, BlockMask blocks,
                                         SchedulingParameters scheduling, bool is_early) {
  const auto reservation = reservations_.AddReservation(chunk->key, blocks, scheduling.needed_at);
  boost::scope::scope_exit release([&] { reservation->released.Set(); });
  const auto wait_for_release = [&]() -> Task<Result<Tier>> {
    co_await reservation->released.Wait();
    co_return Tier::kMemory;
  };
  const Result<Tier> tier = co_await WhenAny(
      FillReservation(*reservation, std::move(chunk), scheduling, is_early), wait_for_release());
  release.set_active(!tier);
  co_return tier;
}

Task<Result<Tier>> LocalReader::FillReservation(BufferReservation& reservation, ChunkPtr chunk,
                                                SchedulingParameters scheduling, bool is_early) {
  const BlockMask blocks = reservation.unread_blocks;
  if (blocks == 0) co_return Tier::kMemory;
  scheduling.batch_id = dependencies_.routing.router().GetBatchId(*chunk);
  if (is_early && dependencies_.cache != nullptr) {
    UpdateEarlyCapacity(*chunk);
    reservation.early_permit =
        co_await early_prefetches_.Acquire(scheduling, CountMaskBytes(blocks));
  }
  reservation.permit =
      co_await dependencies_.flow.prefetch_buffer.Acquire(scheduling, CountMaskBytes(blocks));
  Subscription subscription(dependencies_, chunk, blocks, kReaderLevel, scheduling, chunk->sectors);
  dependencies_.transfers.TrackOrigin(chunk->key, subscription.GetMissingBlocks());
  reservation.pin = subscription.transfer();
  const Status status = DiscardValue(co_await FetchWithinWindow(subscription));
  // A transfer also pins the chunk's blocks that have been read. Those of a shuffled dataset would
  // accumulate, and displace retained data. Uncached blocks stay with it to be reported as such.
  if (const ChunkHandle* handle = subscription.transfer()->cache_handle();
      handle != nullptr && blocks != ToBlockMask(chunk->all_blocks()) &&
      (blocks & ~handle->GetPresentBlocks()) == 0 &&
      !subscription.transfer()->HasUncachedBlocks()) {
    reservation.pin = handle->PinBlocks(blocks);
  }
  co_return status.transform([&] { return subscription.GetSlowestTier(); });
}

// Reads have the first claim to the allowance, so prefetches add nothing to their buffers.
void LocalReader::UpdateEarlyCapacity(const Chunk& chunk) {
  const uint64_t allowance = dependencies_.cache->GetPrefetchAllowance(chunk);
  early_prefetches_.SetCapacity(
      allowance - std::min(allowance, peak_demand_bytes_.Update(demand_bytes_, clock_.Now())));
}

ScopedCount LocalReader::TrackDemand(uint64_t byte_count) {
  peak_demand_bytes_.Update(demand_bytes_ + byte_count, clock_.Now());
  return {demand_bytes_, byte_count};
}

std::shared_ptr<BufferReservation> LocalReader::TryReserveBlocks(
    const Chunk& chunk, BlockMask blocks, const SchedulingParameters& scheduling, bool is_early) {
  FairQueue::Permit early_permit;
  if (is_early) {
    UpdateEarlyCapacity(chunk);
    early_permit = early_prefetches_.TryAcquire(scheduling, CountMaskBytes(blocks));
    if (!early_permit) return nullptr;
  }
  auto permit = dependencies_.flow.prefetch_buffer.TryAcquire(scheduling, CountMaskBytes(blocks));
  if (!permit) return nullptr;
  auto reservation = reservations_.AddReservation(chunk.key, blocks, scheduling.needed_at);
  reservation->permit = std::move(permit);
  reservation->early_permit = std::move(early_permit);
  return reservation;
}

void LocalReader::ReserveRelayedBlocks(const Subscription& subscription) {
  reservations_.AddReservation(subscription.chunk().key, subscription.blocks(), clock_.Now())->pin =
      subscription.transfer();
}

void LocalReader::RecordOrigin(const ChunkKey& key, BlockMask blocks) {
  const BlockOrigin origin = dependencies_.transfers.TakeOrigin(key, blocks);
  if (origin.blocks == 0 || dependencies_.activity == nullptr) return;
  dependencies_.activity->RecordPrefetch(clock_.Now(), origin.tier, CountMaskBytes(origin.blocks));
}

void LocalReader::RecordRead(const ChunkKey& key, BlockMask blocks) {
  dependencies_.routing.RecordLocalRead(key);
  reservations_.RecordRead(key, blocks);
}

Task<Result<ReadWindow::Slot>> LocalReader::FetchWithinWindow(Subscription& subscription) {
  const uint64_t missing_bytes = CountMaskBytes(subscription.GetMissingBlocks());
  ReadWindow::Slot slot;
  TaskGroup pacing;
  if (missing_bytes > 0) {
    const ReadWindow::HitCheck hit_check{
        .is_source_silent = [&] { return IsSourceSilent(subscription.chunk()); },
        .query_caches = [&] { return QueryCaches(subscription); }};
    slot = co_await dependencies_.flow.read_window.AcquireSlot(
        subscription.scheduling(), missing_bytes, subscription.demanded(), hit_check);
    if (!slot.job) pacing.Spawn(ReleaseSlotOfLostHit(subscription, slot));
    // Prefetches have an allowance of their own, and relay trees need many chunks in transit.
    if (slot.job && dependencies_.cache != nullptr &&
        subscription.scheduling().priority == Priority::kDemand &&
        !dependencies_.routing.IsHerd(subscription.chunk())) {
      co_await PaceFetch(subscription, slot, pacing);
    }
  }
  if (dependencies_.routing.router().node_role() &&
      dependencies_.routing.router().IsOwner(subscription.chunk())) {
    loader_.RecordOwnerRead(subscription);
  }
  const Status status = co_await subscription.WaitForBlocks();
  if (!status) co_return std::unexpected(status.error());
  if (slot.job) dependencies_.flow.read_window.RecordCompletion(slot);
  pacing.CancelAll();  // Its permit must not outlive the job's window.
  co_return slot;
}

Task<> LocalReader::ReleaseSlotOfLostHit(const Subscription& subscription, ReadWindow::Slot& slot) {
  do {
    co_await clock_.Sleep(kWindowStallTimeout);
  } while (co_await QueryCaches(subscription));
  slot.total_permit.reset();
}

bool LocalReader::IsSourceSilent(const Chunk& chunk) const {
  const TimePoint stall_start_time = clock_.Now() - kWindowStallTimeout;
  if (dependencies_.stalls.degraded_reply_time() > stall_start_time) return true;
  return dependencies_.flow.source_reads.used_cost() > 0 &&
         (dependencies_.source.GetLastResponseTime(chunk) < stall_start_time ||
          dependencies_.source.IsDegraded(chunk));
}

Task<bool> LocalReader::QueryCaches(const Subscription& subscription) {
  const Chunk& chunk = subscription.chunk();
  const Router& router = dependencies_.routing.router();
  const std::array hops{router.FindHostNodeHop(chunk), router.FindOwnerHop(chunk, NodeRole::kHost),
                        router.FindOwnerHop(chunk, NodeRole::kRegional)};
  BlockMask uncached = subscription.GetMissingBlocks() & ~subscription.transfer()->GetFlashBlocks();
  for (const std::optional<Hop>& hop : hops) {
    if (uncached == 0) break;
    if (!hop || dependencies_.stalls.health().IsSuspected(hop->address)) continue;
    ClientCall call = dependencies_.rpc.StartCall(hop->address, kGetResidencyMethod,
                                                  {Serialize(EncodeChunk(chunk))});
    const auto reply = co_await WithTimeout(clock_, kWindowStallTimeout, call.Receive());
    // Otherwise, each query of a backlog would wait for the timeout of a silent node.
    if (!reply && reply.error().IsRetryable()) dependencies_.stalls.health().Suspect(hop->address);
    const std::optional<Message> message = reply.value_or(std::nullopt);
    if (!message) continue;
    if (const auto fields = Deserialize<wire::ResidencyReplyT>(message->header.span())) {
      uncached &= ~fields->blocks;
    }
  }
  co_return uncached == 0;
}

Task<> LocalReader::PaceFetch(const Subscription& subscription, ReadWindow::Slot& slot,
                              TaskGroup& tasks) {
  const uint64_t allowance = dependencies_.cache->GetBufferAllowance(subscription.chunk());
  if (allowance >= slot.job->size) co_return;
  FetchPacer& pacer = slot.job->pacer;
  const auto update_usage = [this, &pacer, allowance] {
    const uint64_t used_bytes = dependencies_.cache->stats().buffer_bytes.value();
    const uint64_t prefetched_bytes = dependencies_.flow.prefetch_buffer.used_cost();
    pacer.SetBufferUsage(allowance, used_bytes - std::min(used_bytes, prefetched_bytes));
  };
  update_usage();
  auto permit = co_await pacer.AcquirePermit(subscription.scheduling(), slot.byte_count);
  slot.ticket = pacer.RecordStart();
  tasks.Spawn([this, &pacer, update_usage, permit = std::move(permit)]() mutable -> Task<> {
    co_await clock_.Sleep(pacer.GetPermitDuration());
    update_usage();
    permit.reset();
  });
}

bool LocalReader::ShouldRecordActivity(const Subscription& subscription) const {
  // The host's node records the reads that it serves.
  return dependencies_.activity != nullptr &&
         (!dependencies_.routing.router().has_host_node() ||
          subscription.transfer()->server_name() != dependencies_.routing.router().node_name());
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
