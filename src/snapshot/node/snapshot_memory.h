#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "io/file_descriptor.h"
#include "io/runtime.h"

namespace tidepool {

struct SharedBuffer {
  Buffer memory;
  std::shared_ptr<const FileDescriptor> file;
};

// Allocates a node's snapshot memory up to a limit. The buffers of replicas are reused, so a steady
// job causes no page faults. Buffers may outlive it, and any thread may release them. Its methods
// belong to the thread of `runtime`.
class SnapshotMemory : public std::enable_shared_from_this<SnapshotMemory> {
 public:
  SnapshotMemory(Runtime& runtime, uint64_t limit) : runtime_(runtime), limit_(limit) {}

  // Both fail with kStorageFull at the limit. The first adds slack for a state that grows a little.
  // The second also fails if the replicas would leave fewer than `staging_reserve` bytes for
  // staging buffers, including those that exist.
  Task<Result<SharedBuffer>> AllocateStaging(uint64_t min_size);
  Task<Result<Buffer>> AllocateReplica(uint64_t size, uint64_t staging_reserve = 0);

  // Frees the buffers that calls have found unused for `timeout`.
  void FreeUnusedBuffers(Duration timeout);

  [[nodiscard]] uint64_t used_bytes() const { return *used_bytes_; }

 private:
  struct UnusedBuffer {
    Buffer memory;
    std::optional<TimePoint> first_seen_time;
  };

  // Removes an unused buffer of `min_size` to `max_size` bytes, or returns an empty one.
  Buffer TakeUnusedBuffer(uint64_t min_size, uint64_t max_size);
  // Counts `size` bytes for the lifetime of the result.
  Result<std::shared_ptr<void>> Reserve(uint64_t size);

  Runtime& runtime_;
  uint64_t limit_;
  std::shared_ptr<std::atomic<uint64_t>> used_bytes_ = std::make_shared<std::atomic<uint64_t>>();
  std::atomic<uint64_t> replica_bytes_ = 0;               // Excludes `unused_buffers_`.
  std::mutex mutex_;                                      // Guards the next member.
  std::multimap<uint64_t, UnusedBuffer> unused_buffers_;  // By size.
};

}  // namespace tidepool
