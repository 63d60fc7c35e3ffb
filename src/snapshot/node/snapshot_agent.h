#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "control/batcher.h"
#include "control/meta_channel.h"
#include "snapshot/node/job_agent.h"
#include "snapshot/node/location_tree.h"
#include "snapshot/node/replica_fetcher.h"

namespace tidepool {

struct SnapshotAgentOptions {
  std::string node_name;
  std::vector<Address> metadata;
  std::string socket;  // The path of the node's socket. Staging buffers pass through "SOCKET.*".
  uint32_t socket_mode = 0660;
  uint64_t memory_limit = 0;
  SourceConfig source;
  Security security;
  EventLoop* loop = nullptr;  // The agent's runtime, if it is real.
};

// The part of a host node that holds snapshots, and serves its ranks and peers. Not thread-safe.
class SnapshotAgent {
 public:
  // `runtime` must outlive the agent.
  SnapshotAgent(Runtime& runtime, SnapshotAgentOptions options);

  // Both servers run on the agent's thread, and are destroyed before the agent.
  void RegisterMethods(RpcServer& peer_server, RpcServer& local_server);
  // The servers of every thread register its methods.
  [[nodiscard]] const PieceTable& pieces() const { return pieces_; }
  void SetMembers(MemberListPtr members);
  // Ends the sessions of the ranks, which then upload their own parts.
  void DetachRanks();

  void WriteMetrics(MetricsWriter& writer) const;

 private:
  struct Attachment {
    std::shared_ptr<JobAgent> job;
    std::shared_ptr<RankSession> session;
    const PeerIdentity* peer = nullptr;  // Identifies the connection.
  };
  struct JobEntry {
    std::shared_ptr<JobAgent> agent;
    TimePoint use_time;
  };
  using JoinBatcher = Batcher<wire::JoinJobRequestT, wire::SnapshotJobT>;
  using LocateBatcher = Batcher<wire::LocatePartsRequestT, wire::PartLocationsT>;

  std::shared_ptr<JobAgent> GetOrAddJob(const std::string& dataset);
  [[nodiscard]] Result<Attachment> FindAttachment(uint64_t session_id,
                                                  const ServerCall& call) const;
  [[nodiscard]] Result<const JobAgent*> FindJob(const std::string& dataset) const;
  // Returns the memory that the attached ranks need for all generations. A replica can move to
  // another node but a staging buffer cannot, so replicas use this memory last.
  [[nodiscard]] uint64_t ComputeStagingReserve() const;

  Task<Status> HandleStore(ServerCall& call);
  Task<Status> HandleAttach(ServerCall& call);
  Task<Status> HandleLease(bool is_local, ServerCall& call);
  Task<Result<Message>> HandleWrite(ServerCall& call);
  Task<Status> HandleMap(ServerCall& call);
  Task<Status> PassDescriptor(ServerCall& call, wire::LeaseReplyT reply,
                              std::shared_ptr<const FileDescriptor> file);
  Task<Result<Message>> HandleSubmit(ServerCall& call);
  Task<Status> ForwardJoins(const JoinBatcher::Batch& batch);
  Task<Result<wire::PartLocationsT>> LocateParts(wire::LocatePartsRequestT request);
  Task<Status> ForwardLocates(const LocateBatcher::Batch& batch);
  Task<> RemoveIdleJobs();

  Runtime& runtime_;
  SnapshotAgentOptions options_;
  MemberListPtr members_;
  RpcClient rpc_;
  MetaChannel service_;
  std::shared_ptr<SnapshotMemory> memory_;
  PieceTable pieces_;
  std::shared_ptr<PieceFetcher> fetcher_;
  ReplicaFetcher replica_fetcher_;
  Replicator replicator_;
  PartPublisher publisher_;
  JoinBatcher joins_;
  LocateBatcher locates_;
  LocationTree location_tree_;
  std::map<std::string, JobEntry> jobs_;        // By dataset.
  std::map<uint64_t, Attachment> attachments_;  // By session id.
  bool is_detaching_ = false;
  TaskGroup tasks_;
  TaskGroup idle_job_removal_;
};

}  // namespace tidepool
