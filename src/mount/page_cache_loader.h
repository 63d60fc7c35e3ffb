#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <set>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "mount/sequential_read_detector.h"

namespace tidepool {

// Fills the page cache ahead of a mount's sequential readers. A page fault waits for one 128 KiB
// request at a time, and the kernel's setting for that size also applies to random faults. So this
// class has the kernel send many requests at once, with POSIX_FADV_WILLNEED on the mount's own
// files. Thread-safe. Destroy it after unmounting, which ends its blocked calls.
class PageCacheLoader {
 public:
  explicit PageCacheLoader(std::filesystem::path mountpoint);

  // Counts a read of `path`, relative to the mountpoint, that `thread_id` has caused.
  void RecordMiss(pid_t thread_id, std::string_view path, FileRange miss);

 private:
  struct PendingRange {
    std::string path;
    FileRange range;
  };

  void LoadRanges(const std::stop_token& stop);

  std::filesystem::path mountpoint_;
  std::mutex mutex_;
  std::condition_variable_any range_added_;
  SequentialReadDetector detector_;
  std::deque<PendingRange> pending_ranges_;
  std::set<pid_t> thread_ids_;
  std::vector<std::jthread> threads_;
};

}  // namespace tidepool
