#include "client/write/change_detection.h"

#include <linux/magic.h>
#include <sys/vfs.h>

namespace tidepool {
namespace {

// Linux updates the timestamps of a mapped file only at a write to a clean page. By default, a page
// is written back, and so clean again, after about 30 s.
constexpr Duration kMaxDirtyPageAge = 1h;
// The end of a WriteMonitor can take as long as the second read of a smaller file.
constexpr uint64_t kMinMonitoredFileSize = 8 << 20;

}  // namespace

std::unexpected<Error> MakeChangedFileError(const InputFile& file) {
  return MakeError(ErrorCode::kConflict, "file {:?} changed while it was being published",
                   file.path);
}

bool NeedsSecondRead(const InputFile& file) {
  if (std::chrono::system_clock::now() < file.info.change_time + kMaxDirtyPageAge) return true;
  // The pages of a file system in memory are never written back.
  struct statfs status{};
  return statfs(file.path.c_str(), &status) != 0 || status.f_type == TMPFS_MAGIC ||
         status.f_type == RAMFS_MAGIC || status.f_type == HUGETLBFS_MAGIC;
}

ContentRead ReadUnchangedContent(Runtime& runtime, std::shared_ptr<WriteMonitor> monitor,
                                 InputFile file, ContentRead read, ContentRead second_read) {
  bool reads_twice = co_await runtime.RunBlocking([file] { return NeedsSecondRead(file); });
  std::unique_ptr<WriteMonitor::Watch> watch;
  if (reads_twice && file.info.size >= kMinMonitoredFileSize) {
    auto start_watch = [file, monitor = std::move(monitor)] {
      return monitor->StartWatch(file.path, file.info);
    };
    watch = co_await runtime.RunBlocking(std::move(start_watch));
  }
  Result<uint64_t> checksum = co_await read;
  if (!checksum) co_return checksum;
  if (watch) {
    auto may_have_changed = [watch = std::move(watch)] { return watch->MayHaveChanged(); };
    reads_twice = co_await runtime.RunBlocking(std::move(may_have_changed));
  }
  if (reads_twice) {
    Result<uint64_t> second_checksum = co_await second_read;
    if (!second_checksum) co_return second_checksum;
    if (*second_checksum != *checksum) co_return MakeChangedFileError(file);
  }
  const Result<FileInfo> info = co_await runtime.disk().GetInfo(file.path);
  if (info && *info != file.info) co_return MakeChangedFileError(file);
  co_return info.and_then([&](const FileInfo&) { return checksum; });
}

}  // namespace tidepool
