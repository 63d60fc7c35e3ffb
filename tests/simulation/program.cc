#include "program.h"

namespace tidepool::simulation {

ProcessIdentity Host::AddProcess() {
  live_pids_.insert(next_pid_);
  return MakeIdentity(next_pid_++);
}

std::optional<ProcessIdentity> Host::FindProcess(int32_t pid) const {
  if (!live_pids_.contains(pid)) return std::nullopt;
  return MakeIdentity(pid);
}

ProcessIdentity Host::MakeIdentity(int32_t pid) const {
  return {.boot_id = std::format("{}-boot-{}", machine_.name(), boot_count_),
          .pid_namespace = 1,
          .pid = pid,
          .start_time = 1};
}

void Program::Start() {
  if (!task_.empty()) return;
  runtime_ = &host_.machine().AddProcess();
  identity_ = host_.AddProcess();
  // Like a service manager, this runs `main` again whenever it returns.
  task_.Spawn([this]() -> Task<> {
    while (true) {
      co_await main_(*this);
      co_await runtime_->clock().Sleep(200ms);
    }
  });
}

void Program::Kill() {
  task_.CancelAll();
  host_.RemoveProcess(identity_);
}

}  // namespace tidepool::simulation
