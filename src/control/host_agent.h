#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "control/process_identity.h"
#include "format/members.h"
#include "io/runtime.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace tidepool {

struct HostAgentOptions {
  std::vector<Address> metadata;
  Member member;  // This node.
  Address metrics_address;
  // Holds the pins and the member list across a restart of the node. If it is empty or lost, both
  // are fetched from the metadata service. See BootHistory for a copy on another machine.
  std::string state_directory;
  const ProcessTable* processes = &GetSystemProcessTable();
  // Returns at most 4 KiB, which each heartbeat carries to NodeInfo::activity. Optional.
  std::function<std::string()> get_activity;
  // Returns the node's part of NodeInfo::problem. Optional.
  std::function<std::string()> get_source_error;
  WallTime certificate_expiration_time = WallTime::max();
  // While the first returns true, the second receives the serialized SourceIdentity. Optional.
  std::function<bool()> needs_source_identity;
  std::function<void(const std::string&)> on_source_identity;
  // Called on the agent's thread with each new member list. Optional.
  std::function<void(MemberListPtr)> on_members_changed;
};

// Returns the time between a node's periodic reconciliations of its pins with the catalog. A new
// pin round or new grants start one at once.
Duration ComputePinSynchronizationInterval(Duration heartbeat_interval);

// The control-plane part of a node. It sends heartbeats, follows the member list, batches the
// opens and releases of the host's processes, and releases the pins of processes that have exited.
// Not thread-safe; `runtime` and `rpc` must outlive it.
class HostAgent {
 public:
  // Loads the saved state and starts in the background. It does not wait for the metadata service.
  static Task<Result<std::unique_ptr<HostAgent>>> Start(Runtime& runtime, RpcClient& rpc,
                                                        HostAgentOptions options);
  virtual ~HostAgent() = default;

  // Serves MetaClientOptions::node on `server`, which listens on the node's local socket, runs on
  // the agent's thread and is destroyed before the agent.
  virtual void RegisterMethods(RpcServer& server) = 0;

  // Waits until the metadata service has sent a member list in which this node is available.
  virtual Task<> WaitUntilJoined() = 0;
  // Returns why this node is not a member at the moment. An outage of the metadata service is no
  // such reason for a node that has joined.
  [[nodiscard]] virtual Status CheckJoined() const = 0;

  // Marks the node unavailable for a graceful shutdown, and waits at most 2 s for the member list
  // that says so. The node keeps its position, and its processes keep their pins.
  virtual Task<> Leave() = 0;

  // Never null. The list is empty until one is loaded or received.
  [[nodiscard]] virtual MemberListPtr GetMembers() const = 0;
};

}  // namespace tidepool
