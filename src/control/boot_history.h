#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "control/control_generated.h"

namespace tidepool {

// Decides whether the other boots in a node's state directory have ended, or may be running on the
// machine from which the directory was copied. A boot has ended if it had this node's name and
// machine, and no other node has sent heartbeats under that name for some seconds.
class BootHistory {
 public:
  // `machine` is a description that a reboot keeps and a copy of the disks does not. If it is
  // empty, no other boot counts as ended.
  BootHistory(std::string node_name, std::string machine, std::string boot_id);

  // `saved` is a durable ExportHistory(), written before any pin of its boot was used.
  void ImportHistory(const wire::HostPinsT& saved);
  [[nodiscard]] const wire::HostPinsT& ExportHistory() const { return history_; }

  // Returns true once, when the replies show that the earlier boots of boot_ids() have ended.
  // `interval` is the time between heartbeats.
  bool RecordHeartbeatReply(TimePoint time, bool is_name_shared, Duration interval);

  // The current boot is the last.
  [[nodiscard]] const std::vector<std::string>& boot_ids() const { return history_.boot_ids; }

 private:
  void ForgetEarlierBoots();

  wire::HostPinsT history_;
  bool is_decided_ = true;
  TimePoint last_reply_time_ = TimePoint::min();
  TimePoint last_conflict_time_ = TimePoint::min();
  TimePoint conflict_start_time_;
  TimePoint exclusive_start_time_;  // Of the replies without a gap or a shared name.
};

}  // namespace tidepool
