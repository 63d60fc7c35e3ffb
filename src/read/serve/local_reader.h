#pragma once

#include "read/flow/reservation_table.h"
#include "read/read_engine.h"
#include "read/serve/announcement_loader.h"
#include "read/serve/serve_dependencies.h"

namespace tidepool {

// Runs the reads and prefetches that originate on this host, within a window of bytes. Requests of
// peers never enter it, so a full window cannot deadlock two hosts.
class LocalReader {
 public:
  LocalReader(const ServeDependencies& dependencies, AnnouncementLoader& loader)
      : dependencies_(dependencies), loader_(loader) {}

  void SetSharedMemoryReader(SharedMemoryReader read_shared);

  // Waits until the blocks of `subscription` are available, and counts their part of the chunk's
  // bytes [begin, end) as delivered.
  // The returned slot keeps the blocks counted in the read window.
  Task<Result<ReadWindow::Slot>> FetchBlocks(Subscription& subscription, uint32_t begin,
                                             uint32_t end);

  // See ReadEngine::Read and ReadEngine::Prefetch.
  Task<Status> Read(ChunkPtr chunk, uint32_t offset, MutableByteView destination,
                    SchedulingParameters scheduling);
  Task<Result<Tier>> Prefetch(ChunkPtr chunk, BlockMask blocks, SchedulingParameters scheduling,
                              bool is_early);

  // Returns the space for a prefetch of `blocks`, or null if Prefetch would have to wait for it.
  std::shared_ptr<BufferReservation> TryReserveBlocks(const Chunk& chunk, BlockMask blocks,
                                                      const SchedulingParameters& scheduling,
                                                      bool is_early);
  // Counts the buffers of unfinished local reads, to which early prefetches yield.
  [[nodiscard]] ScopedCount TrackDemand(uint64_t byte_count);

  // Keeps the blocks that `subscription` relays to a peer, because this host reads them soon.
  void ReserveRelayedBlocks(const Subscription& subscription);
  // Credits the tier from which `blocks` were loaded, if this is their first read.
  void RecordOrigin(const ChunkKey& key, BlockMask blocks);
  void RecordRead(const ChunkKey& key, BlockMask blocks);

 private:
  void UpdateEarlyCapacity(const Chunk& chunk);
  Task<Result<Tier>> FillReservation(BufferReservation& reservation, ChunkPtr chunk,
                                     SchedulingParameters scheduling, bool is_early);
  Task<Result<ReadWindow::Slot>> FetchWithinWindow(Subscription& subscription);
  // Releases a slot of the window for hits once the caches have lost blocks of `subscription`.
  Task<> ReleaseSlotOfLostHit(const Subscription& subscription, ReadWindow::Slot& slot);
  // Returns whether this engine waits for a degraded node, or has source reads while the source of
  // `chunk` is silent or degraded.
  [[nodiscard]] bool IsSourceSilent(const Chunk& chunk) const;
  // Returns whether the caches on the route of `subscription` have all of its missing blocks.
  Task<bool> QueryCaches(const Subscription& subscription);
  // Waits for the turn of `slot`, and spawns in `tasks` the release of its permit.
  Task<> PaceFetch(const Subscription& subscription, ReadWindow::Slot& slot, TaskGroup& tasks);
  [[nodiscard]] bool ShouldRecordActivity(const Subscription& subscription) const;
  // Returns false if a block is no longer in the shared memory of the host's node.
  Task<bool> CopyBlocks(const Subscription& subscription, uint32_t offset,
                        MutableByteView destination);

  const ServeDependencies& dependencies_;
  AnnouncementLoader& loader_;
  Clock& clock_ = dependencies_.clock;
  SharedMemoryReader read_shared_;
  FairQueue early_prefetches_{clock_, 0};  // Within the cache's buffer allowance.
  uint64_t demand_bytes_ = 0;              // What the unfinished local reads miss.
  RecentPeak peak_demand_bytes_{kBufferWindow};
  ReservationTable reservations_{clock_};
};

}  // namespace tidepool
