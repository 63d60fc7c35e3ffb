#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "reader/recorder.h"
#include "reader/store.h"
#include "reader/worker_pool.h"

namespace tidepool::bench {

// Recycles read buffers, as a data loader does, so that latency excludes page faults. Thread-safe.
class ReadBufferPool {
 public:
  // Returns a buffer of at least `size` bytes.
  std::vector<std::byte> AcquireBuffer(size_t size);
  void ReleaseBuffer(std::vector<std::byte> buffer);

 private:
  std::mutex mutex_;
  std::multimap<size_t, std::vector<std::byte>> buffers_;
};

// Counts a set of reads in flight, and must outlive them. Thread-safe.
class ReadGroup {
 public:
  void AddRead();
  void RemoveRead();
  bool IsEmpty();
  void WaitUntilAtMost(size_t read_count);

  std::atomic<bool> has_lost_snapshot = false;

 private:
  std::mutex mutex_;
  std::condition_variable read_removed_;
  size_t read_count_ = 0;
};

// Issues reads, records their latency and verifies every byte. Verification runs at a low priority
// after the read has completed, so it adds neither latency nor stall. Thread-safe. The destructor
// waits for verification; all reads must have completed by then.
class ReadIssuer {
 public:
  static constexpr size_t kBulkReadsInFlight = 8;

  ReadIssuer(const Store& store, ReadBufferPool& buffers, Recorder& recorder, RunClock clock);

  void StartRead(PinnedVersion& version, ObjectRange range, Duration scheduled_time,
                 ReadGroup& group);

  // Reads `ranges` in order, with kBulkReadsInFlight at a time. Returns false, and stops, if
  // `version` is a snapshot and a read fails.
  bool ReadRanges(PinnedVersion& version, std::span<const ObjectRange> ranges);

 private:
  struct Read {
    const Dataset& dataset;
    ObjectRange range;
    uint64_t object_generation = 0;
    std::vector<std::byte> buffer;
  };

  void VerifyRead(Read read, const Status& status);
  void RecordFailure(const std::string& counter_name, const Read& read, const std::string& reason);

  const bool has_content_;
  ReadBufferPool& buffers_;
  Recorder& recorder_;
  const RunClock clock_;
  ReadGroup unverified_reads_;
  WorkerPool verifier_{1};
};

}  // namespace tidepool::bench
