#pragma once

#include "read/local_reader.h"
#include "read/peer_server.h"
#include "read/status_reporter.h"
#include "rpc/rpc_server.h"

namespace tidepool {

// The server side of the fetch protocol in a node shard.
class FetchService {
 public:
  FetchService(ReadContext& context, LocalReader& local_reader);

  void RegisterMethods(RpcServer& server);

 private:
  Task<Status> HandleFetch(ServerCall& call);
  Task<Result<Message>> HandleFill(ServerCall& call);
  Task<Result<Message>> HandleResidencyQuery(ServerCall& call);
  Task<Result<Message>> HandleRepair(ServerCall& call);
  Task<Result<Message>> HandleLocalHits(ServerCall& call);

  Task<Status> ServePrefetch(ServerCall& call, const FetchRequest& request);
  Task<Status> ServeLocalClient(ServerCall& call, Subscription& subscription, wire::FetchMode mode);

  ReadContext& context_;
  LocalReader& local_reader_;
  StatusReporter local_status_;
  PeerServer peer_server_;
};

}  // namespace tidepool
