#include "client/write/write_monitor.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/inotify.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <format>
#include <utility>

#include "io/file_status.h"

namespace tidepool {
namespace {

// Every writer of such a file opens its inode in this kernel.
constexpr auto kLocalFileSystems =
    std::to_array<uint32_t>({TMPFS_MAGIC, EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC});

bool CanWatchFile(int file, const FileInfo& info) {
  struct stat status{};
  struct statfs file_system{};
  // The kernel does not count the creator of a memfd, which has no link, as a writer.
  return fstat(file, &status) == 0 && ConvertStat(status) == info && status.st_nlink > 0 &&
         fstatfs(file, &file_system) == 0 &&
         std::ranges::contains(kLocalFileSystems, static_cast<uint32_t>(file_system.f_type));
}

bool MayHaveWriter(int file) {
  // A writer that arrives between the last two calls raises this signal. SIGIO would be fatal.
  return fcntl(file, F_SETSIG, SIGURG) != 0 || fcntl(file, F_SETLEASE, F_RDLCK) != 0 ||
         fcntl(file, F_SETLEASE, F_UNLCK) != 0;
}

}  // namespace

WriteMonitor::Watch::Watch(std::shared_ptr<WriteMonitor> monitor, FileDescriptor file, int watch_id)
    : monitor_(std::move(monitor)), file_(std::move(file)), watch_id_(watch_id) {}

WriteMonitor::Watch::~Watch() {
  const std::scoped_lock lock(monitor_->mutex_);
  if (--monitor_->files_[watch_id_].watch_count > 0) return;
  monitor_->files_.erase(watch_id_);
  inotify_rm_watch(monitor_->inotify_.get(), watch_id_);
}

// The kernel queues the event of a closing writer before it permits a lease, hence this order.
bool WriteMonitor::Watch::MayHaveChanged() const {
  if (MayHaveWriter(file_.get())) return true;
  const std::scoped_lock lock(monitor_->mutex_);
  return !monitor_->ReadEvents() || monitor_->files_[watch_id_].has_event;
}

std::unique_ptr<WriteMonitor::Watch> WriteMonitor::StartWatch(const std::string& path,
                                                              const FileInfo& info) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file || !CanWatchFile(file.get(), info) || MayHaveWriter(file.get())) return nullptr;
  const std::string descriptor_path = std::format("/proc/self/fd/{}", file.get());
  const std::scoped_lock lock(mutex_);
  if (!inotify_) inotify_.reset(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const int watch_id =
      inotify_add_watch(inotify_.get(), descriptor_path.c_str(), IN_CLOSE_WRITE | IN_MODIFY);
  if (watch_id < 0) return nullptr;
  ++files_[watch_id].watch_count;
  return std::make_unique<Watch>(shared_from_this(), std::move(file), watch_id);
}

bool WriteMonitor::ReadEvents() {
  // The event of a watched file has no name, and so a fixed size.
  for (inotify_event event{}; read(inotify_.get(), &event, sizeof(event)) > 0;) {
    for (auto& [watch_id, file] : files_)
      file.has_event = file.has_event || event.wd == watch_id || (event.mask & IN_Q_OVERFLOW) != 0;
  }
  return errno == EAGAIN;
}

}  // namespace tidepool
