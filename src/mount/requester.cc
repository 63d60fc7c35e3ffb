#include "mount/requester.h"

#include <csignal>
#include <cstdint>
#include <format>
#include <fstream>
#include <string>

#include "mount/fuse_operations.h"

namespace tidepool {
namespace {

// 0 if there is none, or if it is outside this process's PID namespace.
thread_local pid_t requester_thread_id = 0;

}  // namespace

void RecordRequester() { requester_thread_id = fuse_get_context()->pid; }

// The kernel turns every fatal signal without a core dump into SIGKILL for each thread.
bool IsRequesterKilled() {
  if (requester_thread_id == 0) return false;
  constexpr uint64_t kKillMask = uint64_t{1} << (SIGKILL - 1);
  std::ifstream status(std::format("/proc/{}/status", requester_thread_id));
  for (std::string line; std::getline(status, line);) {
    if ((line.starts_with("SigPnd:") || line.starts_with("ShdPnd:")) &&
        (std::stoull(line.substr(line.find(':') + 1), nullptr, 16) & kKillMask) != 0) {
      return true;
    }
  }
  return false;
}

}  // namespace tidepool
