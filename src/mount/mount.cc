#include "mount/mount.h"

#include <fcntl.h>
#include <mntent.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <boost/scope/defer.hpp>
#include <chrono>
#include <csignal>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <utility>

#include "base/log.h"
#include "base/result.h"
#include "io/file_descriptor.h"
#include "mount/fuse_operations.h"

namespace tidepool {
namespace {

constexpr std::chrono::milliseconds kExitPollInterval{100};
constexpr std::chrono::seconds kPreviousMountTimeout{10};

using FusePointer = std::unique_ptr<fuse, void (*)(fuse*)>;

FusePointer CreateFileSystem(MountState& state, const MountOptions& options) {
  const VersionInfo& info = state.version.GetInfo();
  const std::string mount_options =
      std::format("-oro,default_permissions,subtype=tidepool,fsname={}@{}{}", info.dataset,
                  info.number, options.allow_other_users ? ",allow_other" : "");
  fuse_args arguments = {};
  fuse_opt_add_arg(&arguments, "tidepool");
  fuse_opt_add_arg(&arguments, mount_options.c_str());
  const fuse_operations operations = MakeFuseOperations();
  FusePointer file_system(fuse_new(&arguments, &operations, sizeof(operations), &state),
                          fuse_destroy);
  fuse_opt_free_args(&arguments);
  return file_system;
}

Status ServeRequests(fuse* file_system, Version& version) {
  fuse_session* session = fuse_get_session(file_system);
  // libfuse joins its workers before it returns. Closing the version ends their blocked reads.
  const std::jthread exit_watcher([&, loop_thread = pthread_self()](const std::stop_token& stop) {
    while (!stop.stop_requested() && fuse_session_exited(session) == 0) {
      std::this_thread::sleep_for(kExitPollInterval);
    }
    if (const Status status = version.Close(); !status) {
      LogWarning("cannot release the pin", {{"error", status.error().message}});
    }
    // libfuse's loop wakes only if the signal interrupts its own thread while that waits.
    while (!stop.stop_requested()) {
      pthread_kill(loop_thread, SIGINT);
      std::this_thread::sleep_for(kExitPollInterval);
    }
  });

  // A worker blocks for a whole request, so cold reads need many. They are created on demand.
  const std::unique_ptr<fuse_loop_config, void (*)(fuse_loop_config*)> config(
      fuse_loop_cfg_create(), fuse_loop_cfg_destroy);
  fuse_loop_cfg_set_max_threads(config.get(), kMaxConcurrentRequestCount);
  const int result = fuse_loop_mt(file_system, config.get());  // A positive result is a signal.
  if (result < 0) return MakeSystemError(-result, "serving FUSE requests");
  return {};
}

bool HasTidepoolMount(const std::filesystem::path& mountpoint) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "re"),
                                                    endmntent);
  bool has_mount = false;
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    if (mountpoint == entry->mnt_dir)
      has_mount = std::string_view(entry->mnt_type) == "fuse.tidepool";
  }
  return has_mount;
}

// Unmounting takes a path and removes its topmost mount, so mounts must not be stacked.
Status WaitForPreviousMount(const std::filesystem::path& mountpoint, const MountOptions& options) {
  const auto deadline = std::chrono::steady_clock::now() + kPreviousMountTimeout;
  while (!options.is_interrupted() && HasTidepoolMount(mountpoint)) {
    if (std::chrono::steady_clock::now() > deadline) {
      return MakeError(
          ErrorCode::kConflict,
          "mountpoint {:?} already has a Tidepool mount: end it with `fusermount3 -uz`",
          mountpoint.string());
    }
    std::this_thread::sleep_for(kExitPollInterval);
  }
  return {};
}

// Orders the mounts that start together. Another program may hold this lock for good, so the wait
// for it is bounded.
FileDescriptor LockParentDirectory(const std::filesystem::path& mountpoint) {
  FileDescriptor parent(open(mountpoint.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const auto deadline = std::chrono::steady_clock::now() + kPreviousMountTimeout;
  while (flock(parent.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kExitPollInterval);
  }
  return parent;
}

// Identifies the file system at `path` without sending it a request.
std::optional<std::pair<uint32_t, uint32_t>> GetDeviceNumber(const std::filesystem::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0) return std::nullopt;
  return std::pair(status.stx_dev_major, status.stx_dev_minor);
}

}  // namespace

Status RunMount(Version version, const MountOptions& options) {
  std::error_code error;
  const std::filesystem::path mountpoint = std::filesystem::canonical(options.mountpoint, error);
  FileDescriptor lock = LockParentDirectory(mountpoint);
  if (Status status = WaitForPreviousMount(mountpoint, options); !status) return status;
  if (error || !std::filesystem::is_directory(mountpoint, error)) {
    return MakeSystemError(error ? error.value() : ENOTDIR,
                           std::format("mountpoint {}", options.mountpoint.string()));
  }
  // libfuse installs its handlers only for signals that have the default disposition.
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, SIG_DFL);
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) std::signal(SIGHUP, SIG_DFL);
  if (options.is_interrupted())
    return MakeError(ErrorCode::kCancelled, "the mount was interrupted");
  MountState state = {std::move(version), PageCacheLoader(mountpoint)};
  const FusePointer file_system = CreateFileSystem(state, options);
  if (!file_system || fuse_set_signal_handlers(fuse_get_session(file_system.get())) != 0) {
    return MakeError(ErrorCode::kInternal, "cannot create a FUSE session");
  }
  const std::unique_ptr<fuse_session, void (*)(fuse_session*)> signal_handlers(
      fuse_get_session(file_system.get()), fuse_remove_signal_handlers);

  if (fuse_mount(file_system.get(), mountpoint.c_str()) != 0) {
    return MakeError(ErrorCode::kIoError,
                     "cannot mount on {}: this requires /dev/fuse and either root or fusermount3",
                     mountpoint.string());
  }
  // After a lazy unmount, the path can lead to another mount.
  const boost::scope::defer_guard unmount([&, device = GetDeviceNumber(mountpoint)] {
    if (GetDeviceNumber(mountpoint) == device) fuse_unmount(file_system.get());
  });
  lock.reset();
  if (options.on_mounted) options.on_mounted();
  return ServeRequests(file_system.get(), state.version);
}

}  // namespace tidepool
