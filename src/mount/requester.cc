#include "mount/requester.h"

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdint>
#include <format>
#include <fstream>
#include <string>

#include "mount/fuse_operations.h"

namespace tidepool {
namespace {

// The kernel turns every fatal signal without a core dump into SIGKILL for each thread.
constexpr std::array kFatalSignals = {SIGKILL, SIGQUIT, SIGABRT, SIGBUS,  SIGFPE, SIGILL,
                                      SIGSEGV, SIGSYS,  SIGTRAP, SIGXCPU, SIGXFSZ};

// 0 if there is none, or if it is outside this process's PID namespace.
thread_local pid_t requester_thread_id = 0;

}  // namespace

void RecordRequester() { requester_thread_id = fuse_get_context()->pid; }

bool IsRequesterKilled() {
  if (requester_thread_id == 0) return false;
  uint64_t pending = 0;
  uint64_t handled = 0;
  std::ifstream status(std::format("/proc/{}/status", requester_thread_id));
  for (std::string line; std::getline(status, line);) {
    const std::string name = line.substr(0, line.find(':'));
    const auto parse_mask = [&] { return std::stoull(line.substr(name.size() + 1), nullptr, 16); };
    if (name == "SigPnd" || name == "ShdPnd") pending |= parse_mask();
    if (name == "SigBlk" || name == "SigIgn" || name == "SigCgt") handled |= parse_mask();
  }
  return std::ranges::any_of(
      kFatalSignals, [&](int number) { return ((pending & ~handled) >> (number - 1) & 1) != 0; });
}

}  // namespace tidepool
