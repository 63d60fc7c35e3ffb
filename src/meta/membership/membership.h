#pragma once

#include <map>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "control/protocol.h"
#include "meta/epoch/service_context.h"
#include "meta/membership/membership_log.h"
#include "meta/membership/name_claims.h"

namespace tidepool {

// Returns the member head of a new epoch, whose list numbers exceed those of all earlier epochs.
MemberHead MakeInitialMemberHead(uint64_t epoch_number);

// Turns heartbeats into the numbered member list. Heartbeats stay in memory: the catalog is written
// only when a member joins, changes, becomes unavailable or is removed. Nodes send heartbeats to
// every metadata node, and each of those may write the list. An outdated list is harmless, so it
// does not wait for the catalog to be verified.
class Membership {
 public:
  explicit Membership(ServiceContext& context) : context_(context) {}

  // Reads the changes to the list from the catalog. Calls may overlap.
  Task<Status> Refresh();
  // Writes this node's observations and follows the catalog until it is cancelled.
  Task<> MaintainList();

  // Returns false if another process has the member's name. See NameClaims.
  Result<bool> RecordHeartbeat(const Member& member, wire::HeartbeatT heartbeat);
  [[nodiscard]] std::string DescribeNameConflict(const std::string& name) const {
    return nodes_.at(name).claims.DescribeConflict();
  }
  // Delays the reply to a heartbeat of the member `name`, which has the list `number`, for one
  // interval of at most `max_interval`. Returns the list's number. A change of the list ends the
  // delay only in a small cluster, and for the changed member.
  Task<uint64_t> DelayHeartbeatReply(const std::string& name, uint64_t number,
                                     Duration max_interval);
  [[nodiscard]] Duration heartbeat_interval() const { return heartbeat_interval_; }

  // Returns a wire::MemberUpdate. Hosts that have the same list share one buffer.
  Buffer GetSerializedUpdate(const wire::MemberRequestT& request);
  [[nodiscard]] std::vector<wire::NodeStatusT> GetNodeStatuses(bool is_compact) const;
  // Sets the counts, and the status of the node `name`.
  [[nodiscard]] wire::ClusterDescriptionT DescribeNode(const std::string& name) const;
  // Returns whether no running node can observe the processes that hold `group`.
  [[nodiscard]] bool IsStale(const wire::PinGroupT& group) const;
  // Returns whether the node `name` is unavailable, or has a pin session other than `session_id`.
  [[nodiscard]] bool HasLostSession(const std::string& name, const std::string& session_id) const;
  [[nodiscard]] size_t CountMembers(bool is_available) const;
  // Returns whether members are listed as available, although no heartbeat arrives at this node.
  [[nodiscard]] bool MayBePartitioned() const;
  // When the catalog last answered. It is asked about once a second.
  [[nodiscard]] TimePoint last_refresh_time() const { return last_refresh_time_; }

 private:
  struct Node {
    // Has no addresses if the node is not listed. It is then kept for incremental updates.
    MemberRecord listed;
    std::optional<Member> unlisted_report;
    wire::HeartbeatT heartbeat;
    // These two are values of `observed_time_`.
    std::optional<Duration> heartbeat_time;
    Duration evidence_time{};  // Of the last heartbeat, here or as reported in the catalog.
    // Counts how often another metadata node has listed it as available since its last heartbeat
    // here. Each doubles the timeout, so a partial partition does not keep changing the list.
    int contradiction_count = 0;
    NameClaims claims;
  };

  Task<Status> ReadChanges();
  void ApplyChanges(const MemberChanges& changes);
  // Returns the member as it should be listed, or nothing if it is listed correctly.
  [[nodiscard]] std::optional<Member> GetChange(const Node& node) const;
  // Writes one transaction, and returns whether changes may remain.
  Task<Result<bool>> WriteChanges();
  [[nodiscard]] Buffer SerializeUpdate(uint64_t base_number, bool is_compact) const;
  [[nodiscard]] wire::NodeStatusT GetNodeStatus(const Node& node, bool is_compact) const;
  Task<> MeasureQueueDelay();
  void UpdateHeartbeatInterval(Duration elapsed_time);
  // Returns `absence_timeout` plus twice the time by which the interval exceeds its minimum.
  [[nodiscard]] Duration GetAbsenceTimeout() const;
  [[nodiscard]] bool IsRecent(Duration time) const;
  [[nodiscard]] bool HasRecentHeartbeat() const;

  ServiceContext& context_;
  std::map<std::string, Node> nodes_;
  std::unordered_map<std::string, Duration> heartbeat_times_by_boot_id_;
  std::map<std::pair<uint64_t, bool>, Buffer> updates_;  // By base number and `is_compact`.
  MemberHead head_;
  uint64_t announced_number_ = 0;  // In heartbeat replies. It changes once per update interval.
  Revision head_revision_ = 0;
  TimePoint last_refresh_time_;
  uint64_t min_base_number_ = 0;  // Removals up to this list are unknown here.
  // Elapsed time without the pauses of this process, during which it receives no heartbeats.
  Duration observed_time_{};
  Duration last_heartbeat_time_{};
  Duration heartbeat_interval_ = kHeartbeatInterval;
  Duration queue_delay_{};
  Signal list_changed_;
  Signal round_ended_;  // Also notified by the end of the epoch.
};

}  // namespace tidepool
