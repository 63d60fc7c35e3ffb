// Background processes that outlive the command that starts them.
//
// A daemon inherits a lock on its pid file and holds it until it exits. The lock, not the number in
// the file, says whether it runs, so a stale file never directs a signal at an unrelated process.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace tidepool {

struct Daemon {
  std::vector<std::string> command;
  std::filesystem::path log_file;
  std::filesystem::path pid_file;
};

// Runs the command in a new session, with its output appended to the log file.
Status StartDaemon(const Daemon& daemon);

// Returns the process id while the daemon runs.
std::optional<pid_t> FindDaemon(const Daemon& daemon);

// Sends SIGTERM, and SIGKILL after `grace_period`. Returns once every daemon has exited.
Status StopDaemons(const std::vector<Daemon>& daemons, Duration grace_period);

// Returns the last lines of the log file.
std::string ReadLogTail(const Daemon& daemon);

}  // namespace tidepool
