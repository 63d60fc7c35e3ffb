#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/sync.h"
#include "base/task_group.h"
#include "base/token_bucket.h"
#include "cache/cache_config.h"
#include "cache/cache_stats.h"
#include "cache/flash_device.h"
#include "cache/flash_index.h"
#include "io/runtime.h"

namespace tidepool {

// A read fails once the device has completed no operation for this long while the read waits.
inline constexpr Duration kFlashStallTimeout = 250ms;
// The limit on one read after it has left the shard's queue, even if the device completes others.
inline constexpr Duration kFlashOperationTimeout = 2s;
// A shard's most reads in flight: small ones need a deeper queue than whole chunks to keep a disk
// busy.
inline constexpr size_t kFlashReadConcurrency = 12;
inline constexpr size_t kSmallFlashReadConcurrency = 4 * kFlashReadConcurrency;
inline constexpr size_t kFlashWriteConcurrency = 3;

// One shard's data file and index file, accessed with direct I/O. Nothing is ever synced: the
// contents can be fetched again. Not thread-safe.
//
// A read that fails or times out suspends reads, for longer each time until one succeeds. Any
// failure also suspends writes.
class FlashStore {
 public:
  // Opens or creates the files of shard `shard_index` and loads the index.
  static Task<Result<std::unique_ptr<FlashStore>>> Open(Runtime& runtime, CacheConfig config,
                                                        uint32_t shard_index, uint32_t shard_count,
                                                        std::shared_ptr<FlashDevice> device,
                                                        CacheStats& stats);

  // Reads the whole pages of `blocks`, without verifying them. `allocate` returns their aligned
  // memory, and is called only when the read leaves the queue.
  Task<Result<Buffer>> Read(ChunkKey key, BlockRange blocks, std::function<Buffer()> allocate);

  // Stores `pages`, the aligned whole pages of `blocks`, which are part of `extent`. After an error
  // only a prefix is stored.
  Task<Status> Write(CacheExtent extent, BlockRange blocks, Buffer pages);

  // Writes the changed part of the index. The store also does so 500 ms after a change.
  Task<Status> SaveIndex();

  [[nodiscard]] bool IsReadable() const;
  [[nodiscard]] bool IsWritable() const;
  [[nodiscard]] TimePoint write_resume_time() const { return write_resume_time_; }
  [[nodiscard]] FlashIndex& index() { return index_; }

 private:
  FlashStore(Runtime& runtime, const CacheConfig& config, uint32_t shard_count,
             std::shared_ptr<FlashDevice> device, CacheStats& stats);

  Task<Status> OpenFiles(std::string path_prefix);
  Task<> LoadIndex();
  Task<> SaveIndexAfterChanges();
  Task<Result<Buffer>> ReadQueued(ChunkKey key, BlockRange blocks, std::function<Buffer()> allocate,
                                  std::optional<TimePoint>& submit_time);
  Task<Result<Buffer>> FailWhenStalled(const std::optional<TimePoint>& submit_time);
  void RecordProgress();
  Task<> WaitForBandwidth(size_t size, Duration latency);
  void SuspendReads();
  void ReportError(const Error& error);

  Runtime& runtime_;
  std::shared_ptr<FlashDevice> device_;
  CacheStats& stats_;
  TokenBucket bandwidth_;
  Duration read_latency_;
  FlashIndex index_;
  std::unique_ptr<File> data_file_;
  std::unique_ptr<File> index_file_;
  TimePoint last_submit_time_ = TimePoint::min();  // Of any read.
  TimePoint read_resume_time_ = TimePoint::min();
  Duration read_suspension_{};
  TimePoint write_resume_time_ = TimePoint::min();
  // A cancelled read holds its permit until the disk releases the buffer, which can outlive the
  // store.
  std::shared_ptr<Semaphore> read_slots_;
  Semaphore index_write_lock_{1};
  TaskGroup tasks_;
};

}  // namespace tidepool
