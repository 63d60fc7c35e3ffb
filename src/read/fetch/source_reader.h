#pragma once

#include <memory>
#include <vector>

#include "base/task_group.h"
#include "read/activity.h"
#include "read/fetch/chunk_transfer.h"
#include "read/fetch/source_hedger.h"
#include "read/read_stats.h"
#include "read/snapshot_source.h"
#include "source/fair_queue.h"
#include "source/source_store.h"

namespace tidepool {

// Returns whether one source request of `span_size` should replace several that need only
// `needed_size` of it. The gaps then cost at most a quarter more bytes.
constexpr bool IsWorthMerging(uint64_t needed_size, uint64_t span_size) {
  return 4 * span_size <= 5 * needed_size;
}

// Reads and verifies an engine's blocks from the source tier. Nearby ranges that are requested
// together become one request, which lasts while any of them is needed.
class SourceReader {
 public:
  // `activity` is optional.
  SourceReader(Clock& clock, SourceStore& store, FairQueue& window, ReadStats& stats,
               ActivityRecorder* activity, double hedge_budget)
      : clock_(clock),
        store_(store),
        hedger_(clock, store, hedge_budget),
        window_(window),
        stats_(stats),
        activity_(activity) {}

  // Adds `blocks` to `transfer` as they arrive and pass verification. It waits for as long as the
  // source is saturated or unreachable. Setting `demanded` raises the read to Priority::kDemand.
  // While a request exists, `silence_start` points to its SourceReadOptions::silence_start.
  Task<Status> ReadBlocks(ChunkTransfer& transfer, BlockMask blocks, SectorRange sectors,
                          SchedulingParameters scheduling, Demand& demanded,
                          const TimePoint*& silence_start);

  void set_snapshot_source(SnapshotSource source) { snapshot_source_ = std::move(source); }

  [[nodiscard]] TimePoint GetLastResponseTime(const Chunk& chunk) const {
    return IsInSnapshot(chunk.blob) ? clock_.Now() : store_.GetLastResponseTime(chunk.blob);
  }
  [[nodiscard]] bool IsDegraded(const Chunk& chunk) const { return store_.IsDegraded(chunk.blob); }
  [[nodiscard]] bool IsLinkCongested(const Chunk& chunk) const {
    return store_.IsLinkCongested(chunk.blob);
  }

  // Returns whether a fetch that has timed out may read a block now. One fetch of an engine may in
  // each interval at which its waiters expect progress.
  bool TryStartProbe();
  [[nodiscard]] TimePoint last_block_time() const { return last_block_time_; }

  // Verifies the blocks that `handle` has in memory, and overwrites corrupt ones from the source.
  Task<Status> RepairCachedBlocks(ChunkHandle handle);

 private:
  struct Request;

  // The state of one ReadBlocks() call.
  struct PendingRange : ListNode {
    [[nodiscard]] uint32_t GetBegin() const {
      return std::max(blocks.byte_offset(), sectors.begin);
    }
    [[nodiscard]] uint64_t GetOffset() const { return transfer.chunk().offset + GetBegin(); }
    [[nodiscard]] uint32_t GetSize() const {
      return std::min({blocks.end * kBlockSize, transfer.chunk().length, sectors.end}) - GetBegin();
    }
    // Ranges can share a request if they belong to one job, and to one stripe or chunk.
    [[nodiscard]] std::pair<uint64_t, uint64_t> GetBatch() const {
      return {scheduling.job_id,
              scheduling.batch_id != 0 ? scheduling.batch_id : transfer.chunk().key.low};
    }

    ChunkTransfer& transfer;
    BlockRange blocks;
    SectorRange sectors;
    Buffer bytes;  // Empty until they start to arrive.
    SchedulingParameters scheduling;
    Demand& demanded;
    const TimePoint*& silence_start;
    uint32_t next_block = blocks.begin;
    std::shared_ptr<Request> request;
    Status status;
    Event finished;
  };

  struct Request {
    // Returns the memory for `size` bytes at `offset`, which are discarded if their range is gone.
    Buffer GetBuffer(uint64_t offset, size_t size);

    IntrusiveList<PendingRange> ranges;  // Those that are still needed, by offset.
    Demand demanded;
    TimePoint silence_start = kNoDeadline;
    TaskGroup task;
  };

  [[nodiscard]] bool IsInSnapshot(const BlobLocation& blob) const {
    return blob.store == kSnapshotStore && snapshot_source_;
  }

  Task<> StartPendingRequests();

  // Moves the first of `pending_ranges_` and its adjacent successors into a new request.
  void StartRequest();
  Task<> RunRequest(Request& request, BlobLocation blob, uint64_t offset,
                    std::vector<ReadDestination> destinations, SchedulingParameters scheduling);

  // Adds the blocks of `range` that end by `end_offset` of the blob to its transfer.
  void AddReceivedBlocks(PendingRange& range, uint64_t end_offset);

  Clock& clock_;
  SourceStore& store_;
  SourceHedger hedger_;
  SnapshotSource snapshot_source_;
  FairQueue& window_;
  ReadStats& stats_;
  ActivityRecorder* activity_;
  TimePoint next_probe_time_ = TimePoint::min();
  TimePoint last_block_time_ = TimePoint::min();
  IntrusiveList<PendingRange> pending_ranges_;
  TaskGroup starter_;
};

}  // namespace tidepool
