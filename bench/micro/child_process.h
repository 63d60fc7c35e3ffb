// A server in a forked process, whose resources can be measured apart from those of its clients.
#pragma once

#include <malloc.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <format>
#include <fstream>
#include <functional>

#include "base/time.h"
#include "base/units.h"

namespace tidepool {

// Runs `serve` until this object is destroyed.
class ChildProcess {
 public:
  explicit ChildProcess(const std::function<void()>& serve) {
    malloc_trim(0);  // The child would reuse resident free memory without growing.
    pid_ = fork();
    if (pid_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    serve();
    _exit(1);
  }
  ChildProcess(ChildProcess&&) = delete;

  ~ChildProcess() {
    if (pid_ < 0) return;
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  [[nodiscard]] double GetResidentKib() const {
    double virtual_pages = 0;
    double resident_pages = 0;
    std::ifstream(std::format("/proc/{}/statm", pid_)) >> virtual_pages >> resident_pages;
    return resident_pages * getpagesize() / kKiB;
  }

  [[nodiscard]] Duration GetCpuTime() const {
    clockid_t clock = 0;
    timespec time{};
    clock_getcpuclockid(pid_, &clock);
    clock_gettime(clock, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }

 private:
  pid_t pid_ = 0;
};

}  // namespace tidepool
