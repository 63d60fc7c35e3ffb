#include "control/boot_history.h"

#include <utility>

#include "base/log.h"

namespace tidepool {
namespace {

constexpr size_t kMaxBootCount = 8;
// These three are in heartbeat intervals.
constexpr int kMaxReplyGap = 4;
// Covers another node's reconnection, and the heartbeats that show a shared name.
constexpr int kRebootConfirmationDelay = 10;
// Delayed heartbeats of an ended boot make the name shared for `absence_timeout`.
constexpr int kCopyConfirmationDelay = 15;

}  // namespace

BootHistory::BootHistory(std::string node_name, std::string machine, std::string boot_id)
    : history_{.host = std::move(node_name),
               .boot_ids = {std::move(boot_id)},
               .machine = std::move(machine)} {}

void BootHistory::ImportHistory(const wire::HostPinsT& saved) {
  if (saved.host != history_.host || saved.boot_ids.empty()) return;
  std::vector<std::string>& ids = history_.boot_ids;
  const std::string boot_id = std::exchange(ids, saved.boot_ids).back();
  if (boot_id != ids.back()) ids.push_back(boot_id);
  if (ids.size() > kMaxBootCount) ids.erase(ids.begin());
  is_decided_ = ids.size() == 1;
  if (!is_decided_ && (history_.machine.empty() || saved.machine != history_.machine))
    ForgetEarlierBoots();
}

bool BootHistory::RecordHeartbeatReply(TimePoint time, bool is_name_shared, Duration interval) {
  if (is_decided_) return false;
  const TimePoint gap_start = time - (kMaxReplyGap * interval);
  if (std::exchange(last_reply_time_, time) < gap_start || is_name_shared)
    exclusive_start_time_ = time;
  if (is_name_shared) {
    if (std::exchange(last_conflict_time_, time) < gap_start) conflict_start_time_ = time;
    if (time - conflict_start_time_ >= kCopyConfirmationDelay * interval) ForgetEarlierBoots();
    return false;
  }
  is_decided_ = time - exclusive_start_time_ >= kRebootConfirmationDelay * interval;
  return is_decided_;
}

void BootHistory::ForgetEarlierBoots() {
  LogWarning("state_directory may be another machine's, so the pins of its earlier boots are kept",
             {{"node", history_.host},
              {"machine", history_.machine.empty() ? "no readable DMI UUID" : history_.machine}});
  history_.boot_ids.erase(history_.boot_ids.begin(), history_.boot_ids.end() - 1);
  is_decided_ = true;
}

}  // namespace tidepool
