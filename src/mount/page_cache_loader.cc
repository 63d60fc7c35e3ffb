#include "mount/page_cache_loader.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

namespace tidepool {
namespace {

// They allocate the pages, at less than half the rate at which one reader copies them.
constexpr size_t kThreadCount = 4;
constexpr uint64_t kPieceSize = kMiB;
// The kernel truncates the advice to the read-ahead size, which POSIX_FADV_SEQUENTIAL doubles.
constexpr uint64_t kAdviceSize = 256 * kKiB;
// Read-ahead that waits behind this many ranges would come too late.
constexpr size_t kMaxPendingRangeCount = 256;

// Gives the calling thread a descriptor table of its own, with only the standard streams. If the
// process is killed while the thread waits for a request to the mount, /dev/fuse is then closed all
// the same, which aborts the request. Otherwise the process could never exit.
bool UnshareDescriptors() {
  // close_range and CLOSE_RANGE_UNSHARE of Linux 5.9, which the build's C library predates.
  constexpr int kCloseRangeCall = 436;
  constexpr unsigned kCloseRangeUnshare = 2;
  return syscall(kCloseRangeCall, STDERR_FILENO + 1, ~0U, kCloseRangeUnshare) == 0;
}

// ThreadSanitizer assumes one descriptor table in a process, so this bypasses open() and close().
void StartLoad(const std::string& path, FileRange range) {
  const auto file = static_cast<int>(
      syscall(SYS_openat, AT_FDCWD, path.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  if (file < 0) return;
  posix_fadvise(file, 0, 0, POSIX_FADV_SEQUENTIAL);
  for (uint64_t offset = 0; offset < range.length; offset += kAdviceSize) {
    posix_fadvise(file, static_cast<off_t>(range.offset + offset),
                  static_cast<off_t>(std::min(kAdviceSize, range.length - offset)),
                  POSIX_FADV_WILLNEED);
  }
  syscall(SYS_close, file);
}

}  // namespace

PageCacheLoader::PageCacheLoader(std::filesystem::path mountpoint)
    : mountpoint_(std::move(mountpoint)) {
  for (size_t index = 0; index < kThreadCount; ++index) {
    threads_.emplace_back([this](const std::stop_token& stop) { LoadRanges(stop); });
  }
}

void PageCacheLoader::RecordMiss(pid_t thread_id, std::string_view path, FileRange miss) {
  const std::scoped_lock lock(mutex_);
  if (thread_ids_.contains(thread_id) || pending_ranges_.size() >= kMaxPendingRangeCount) return;
  if (const auto window = detector_.RecordMiss(std::hash<std::string_view>()(path), miss)) {
    pending_ranges_.push_back({(mountpoint_ / path).string(), *window});
    range_added_.notify_all();
  }
}

// The streams take turns, one piece each.
void PageCacheLoader::LoadRanges(const std::stop_token& stop) {
  if (!UnshareDescriptors()) return;
  std::unique_lock lock(mutex_);
  thread_ids_.insert(static_cast<pid_t>(syscall(SYS_gettid)));
  while (range_added_.wait(lock, stop, [&] { return !pending_ranges_.empty(); }) &&
         !stop.stop_requested()) {
    auto [path, range] = std::move(pending_ranges_.front());
    pending_ranges_.pop_front();
    if (range.length > kPieceSize) {
      pending_ranges_.push_back({path, {range.offset + kPieceSize, range.length - kPieceSize}});
      range.length = kPieceSize;
    }
    lock.unlock();
    StartLoad(path, range);
    lock.lock();
  }
}

}  // namespace tidepool
