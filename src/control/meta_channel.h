#pragma once

#include <memory>
#include <set>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "control/cluster_identity.h"

namespace tidepool {

// Returns `error`, with the remedy if the metadata node at `address` lacks the called method.
Error AddUpgradeRemedy(const Error& error, const Address& address);

// Calls one of several equivalent servers. A slow call continues while its server answers pings,
// so a paused server is detected without a limit on the time that real work may take. Retryable
// errors move the channel to the next server, and so does a source that answers only that one. The
// first call resolves the servers' cluster id, and every request names it: see cluster_identity.h.
// A server that refuses the connection, or is no metadata node, moves the channel too. That error
// is final only if the call has tried every address, and has reached none.
//
// A repeated request adds to the load of a slow server. So a bounded call leaves a silent server
// only for one that answers, and in a cluster whose heartbeat interval exceeds kHeartbeatInterval,
// an attempt outlasts `retry_timeout` while its server sends anything. Not thread-safe.
class MetaChannel {
 public:
  // With a zero `retry_timeout`, each call makes one attempt. Unless `resolves_cluster_id`, only
  // set_cluster_id sets the id.
  MetaChannel(Runtime& runtime, RpcClient& rpc, std::vector<Address> addresses,
              Duration retry_timeout, bool resolves_cluster_id = true);

  template <typename Request, typename Reply>
  Task<Result<Reply>> Call(ControlMethod<Request, Reply> method,
                           std::type_identity_t<Request> request) {
    co_return DecodeReply<Reply>(
        co_await CallWithRetries(method.GetId(), Serialize(request), method.duration));
  }

  // Empty until a server has named its cluster.
  [[nodiscard]] const std::string& cluster_id() const { return cluster_id_; }
  // The epoch in which the id was resolved.
  [[nodiscard]] const std::string& epoch_id() const { return epoch_id_; }
  // An empty `cluster_id` makes the next call resolve it again.
  void set_cluster_id(std::string cluster_id) { cluster_id_ = std::move(cluster_id); }
  // Makes a refused connection a retryable error, for a caller that then takes another route.
  void set_is_bypassable(bool is_bypassable) { is_bypassable_ = is_bypassable; }
  // The channel otherwise learns the interval from pings, to which a slow server replies late.
  void set_heartbeat_interval(Duration interval) { heartbeat_interval_ = interval; }

 private:
  using Identity = Result<wire::ClusterIdentityT>;

  Task<Result<Message>> CallWithRetries(Method method, Buffer request, CallDuration duration);
  Task<Result<Message>> CallServer(Address address, Method method, Message request,
                                   Duration timeout, Duration ping_timeout,
                                   std::shared_ptr<bool> may_have_reached_server = nullptr);
  // Makes one attempt. It monitors the source too if it can decrement `monitored_attempt_count`.
  Task<Result<Message>> SendRequest(size_t index, Method method, Buffer request, Duration timeout,
                                    Duration ping_timeout, size_t& monitored_attempt_count,
                                    std::shared_ptr<bool> may_have_reached_server);
  // Returns whether the server at `index` needs a recovery, and also did before the last attempt.
  // `unrecovered_indexes` holds the earlier answers of one call.
  Task<bool> ConfirmRecoveryIsNeeded(size_t index, Duration timeout,
                                     std::set<size_t>& unrecovered_indexes);
  Task<Identity> IdentifyServer(size_t index, wire::ClusterIdentityT request, Duration timeout,
                                Duration ping_timeout);
  // Returns each server's answer. Fails if two of them serve different catalogs.
  Task<Result<std::vector<Identity>>> IdentifyServers(Duration timeout, Duration ping_timeout);
  // Sets the cluster id if a majority of the addresses are known to be of one cluster, so that a
  // wrong address cannot decide. Fails if no server can take the call.
  Task<Status> ResolveClusterId(Duration timeout, Duration ping_timeout);
  // Precedes the first call to a server that did not take part in ResolveClusterId().
  Task<Status> VerifyServer(size_t index, Duration timeout, Duration ping_timeout);
  Task<Status> PingServer(Address address);
  // Returns whether another server answers a ping before the one at `address` sends anything.
  Task<bool> WaitForAlternative(Address address);
  // Ends, with an error, only if the server sends nothing for `ping_timeout` after a ping. If
  // `needs_alternative`, another server must then answer before this one does.
  Task<Result<Message>> MonitorServer(Address address, Duration ping_timeout,
                                      bool needs_alternative);
  // Ends with an error after `timeout`, or in a large cluster once the server is also silent.
  Task<Result<Message>> WaitForTimeout(Address address, Duration timeout);
  [[nodiscard]] bool IsLargeCluster() const { return heartbeat_interval_ > kHeartbeatInterval; }
  // Ends, with an error, only if the source answers another server and not the one at `index`.
  Task<Result<Message>> MonitorSource(size_t index, Message probe);

  Runtime& runtime_;
  RpcClient& rpc_;
  std::vector<Address> addresses_;
  Duration retry_timeout_;
  bool resolves_cluster_id_;
  bool is_bypassable_ = false;
  size_t server_index_ = 0;
  Duration heartbeat_interval_{};  // Zero until it is known.
  std::string cluster_id_;
  std::string epoch_id_;
  std::set<size_t> unverified_indexes_;
};

}  // namespace tidepool
