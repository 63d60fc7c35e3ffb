#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "control/host_agent.h"
#include "control/member_cache.h"
#include "control/protocol.h"
#include "control/state_file.h"

namespace tidepool {

// A node's membership. It sends heartbeats to every metadata node, follows the member list, and
// keeps the list across restarts. Not thread-safe; `runtime` and `rpc` must outlive it.
class MemberSession {
 public:
  // Receives each heartbeat's reply, and whether its metadata node has other grants than before.
  using ReplyHandler = std::function<void(const wire::HeartbeatReplyT&, bool has_new_grants)>;

  MemberSession(Runtime& runtime, RpcClient& rpc, HostAgentOptions options, ReplyHandler on_reply);

  // Heartbeats keep the pin session `session_id` active.
  Task<> LoadAndStart(std::string session_id);
  // See HostAgent for these three.
  Task<> WaitUntilJoined();
  Task<> Leave();
  [[nodiscard]] Status CheckJoined() const;

  MemberCache& cache() { return members_; }
  [[nodiscard]] const MemberListPtr& list() const { return members_.list(); }
  [[nodiscard]] Duration heartbeat_interval() const { return interval_; }
  // Notified by each reply to a request for the list.
  Signal& members_fetched() { return members_fetched_; }

 private:
  [[nodiscard]] bool IsListed() const;
  void NotifyMembersChanged() const;
  Task<> SendHeartbeats(Address address);
  Duration DrawRetryDelay();
  Task<Result<uint64_t>> SendHeartbeat(const Address& address, uint64_t list_number);
  Task<> FetchMembers(Address address);
  Task<> SaveMembersAfterDelay();

  Clock& clock_;
  Random& random_;
  RpcClient& rpc_;
  HostAgentOptions options_;
  ReplyHandler on_reply_;
  std::map<Address, uint64_t> grants_hashes_;
  std::string boot_id_;
  std::string session_id_;
  int64_t start_time_ms_;
  // The error of the last heartbeat at each metadata node. A name conflict is kAlreadyExists.
  std::map<Address, Error> heartbeat_errors_;
  std::optional<Error> fetch_error_;        // Of the last request for the list.
  Duration interval_ = kHeartbeatInterval;  // Of the last heartbeat reply.
  MemberCache members_;
  TimePoint list_confirmation_time_;  // When a metadata node last had a list at least as new.
  bool has_fetched_members_ = false;
  Signal members_fetched_;
  StateFile member_file_;
  TaskGroup tasks_;
  TaskGroup member_fetch_;
  TaskGroup member_save_;
  TaskGroup heartbeats_;
};

}  // namespace tidepool
