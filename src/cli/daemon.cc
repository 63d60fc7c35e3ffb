#include "cli/daemon.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <deque>
#include <fstream>
#include <ranges>
#include <thread>

#include "io/file_descriptor.h"

namespace tidepool {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kKillTimeout = 30s;
constexpr size_t kLogTailLineCount = 8;

Result<pid_t> SpawnProcess(std::vector<std::string> command,
                           const std::filesystem::path& log_file) {
  std::vector<char*> arguments;
  for (std::string& argument : command) arguments.push_back(argument.data());
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_file.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  pid_t pid = 0;
  const int error_number =
      posix_spawnp(&pid, arguments[0], &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return MakeSystemError(error_number, "cannot run " + command.front());
  return pid;
}

void SignalDaemons(const std::vector<Daemon>& daemons, int signal_number) {
  for (const Daemon& daemon : daemons) {
    if (const std::optional<pid_t> pid = FindDaemon(daemon)) kill(*pid, signal_number);
  }
}

Status WaitForExit(const std::vector<Daemon>& daemons, Duration timeout) {
  const TimePoint deadline = TimePoint::clock::now() + timeout;
  for (const Daemon& daemon : daemons) {
    while (const std::optional<pid_t> pid = FindDaemon(daemon)) {
      if (TimePoint::clock::now() > deadline) {
        return MakeError(ErrorCode::kDeadlineExceeded, "process {} of {} does not exit", *pid,
                         daemon.pid_file.string());
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }
  return {};
}

}  // namespace

Status StartDaemon(const Daemon& daemon) {
  // Without O_CLOEXEC, the daemon inherits this descriptor and its lock.
  const FileDescriptor pid_file(open(daemon.pid_file.c_str(), O_WRONLY | O_CREAT, 0644));
  if (!pid_file || flock(pid_file.get(), LOCK_EX) != 0 || ftruncate(pid_file.get(), 0) != 0) {
    return MakeSystemError(errno, daemon.pid_file.string());
  }
  return SpawnProcess(daemon.command, daemon.log_file).and_then([&](pid_t pid) -> Status {
    if (dprintf(pid_file.get(), "%d\n", pid) > 0) return {};
    const int error_number = errno;
    kill(pid, SIGKILL);
    return MakeSystemError(error_number, daemon.pid_file.string());
  });
}

std::optional<pid_t> FindDaemon(const Daemon& daemon) {
  const FileDescriptor pid_file(open(daemon.pid_file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!pid_file || flock(pid_file.get(), LOCK_SH | LOCK_NB) == 0) return std::nullopt;
  pid_t pid = 0;
  std::ifstream(daemon.pid_file) >> pid;
  return pid > 0 ? std::optional(pid) : std::nullopt;
}

Status StopDaemons(const std::vector<Daemon>& daemons, Duration grace_period) {
  SignalDaemons(daemons, SIGCONT);  // A suspended process cannot handle SIGTERM.
  SignalDaemons(daemons, SIGTERM);
  if (WaitForExit(daemons, grace_period)) return {};
  SignalDaemons(daemons, SIGKILL);
  return WaitForExit(daemons, kKillTimeout);
}

std::string ReadLogTail(const Daemon& daemon) {
  std::ifstream stream(daemon.log_file);
  std::deque<std::string> lines;
  for (std::string line; std::getline(stream, line);) {
    lines.push_back(line);
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  return lines | std::views::join_with('\n') | std::ranges::to<std::string>();
}

}  // namespace tidepool
