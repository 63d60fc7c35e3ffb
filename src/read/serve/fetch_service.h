#pragma once

#include "read/serve/local_reader.h"
#include "read/serve/peer_server.h"
#include "read/serve/status_reporter.h"
#include "rpc/rpc_server.h"

namespace tidepool {

// The server side of the fetch protocol in a node shard.
class FetchService {
 public:
  // Requires `dependencies.cache`.
  FetchService(const ServeDependencies& dependencies, LocalReader& local_reader,
               PeerServer& peer_server)
      : dependencies_(dependencies), local_reader_(local_reader), peer_server_(peer_server) {}

  void RegisterMethods(RpcServer& server);

 private:
  Task<Status> HandleFetch(ServerCall& call);
  Task<Status> ServePrefetch(ServerCall& call, const FetchRequest& request);
  Task<Status> ServeLocalClient(ServerCall& call, Subscription& subscription, wire::FetchMode mode);
  Task<Result<Message>> HandleFill(ServerCall& call);
  Task<Result<Message>> HandleResidencyQuery(ServerCall& call);
  Task<Result<Message>> HandleRepair(ServerCall& call);
  void RecordLocalHits(const wire::LocalHitReportT& report);

  const ServeDependencies& dependencies_;
  LocalReader& local_reader_;
  PeerServer& peer_server_;
  Clock& clock_ = dependencies_.clock;
  ChunkCache& cache_ = *dependencies_.cache;
  StatusReporter local_status_{clock_, dependencies_.flow};
};

}  // namespace tidepool
