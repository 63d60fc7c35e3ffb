#pragma once

#include "read/serve/local_reader.h"
#include "read/serve/peer_server.h"
#include "read/serve/status_reporter.h"
#include "rpc/rpc_server.h"

namespace tidepool {

// The server side of the fetch protocol in a node shard.
class FetchService {
 public:
  // `activity` is optional.
  FetchService(Clock& clock, ChunkCache& cache, Fetcher& fetcher, SourceReader& source,
               LocalReader& local_reader, PeerServer& peer_server, ReadStats& stats,
               ActivityRecorder* activity);

  void RegisterMethods(RpcServer& server);

 private:
  Task<Status> HandleFetch(ServerCall& call);
  Task<Result<Message>> HandleFill(ServerCall& call);
  Task<Result<Message>> HandleResidencyQuery(ServerCall& call);
  Task<Result<Message>> HandleRepair(ServerCall& call);
  Task<Result<Message>> HandleLocalHits(ServerCall& call);

  Task<Status> ServePrefetch(ServerCall& call, const FetchRequest& request);
  Task<Status> ServeLocalClient(ServerCall& call, Subscription& subscription, wire::FetchMode mode);

  Clock& clock_;
  ChunkCache& cache_;
  Fetcher& fetcher_;
  SourceReader& source_;
  LocalReader& local_reader_;
  PeerServer& peer_server_;
  ReadStats& stats_;
  ActivityRecorder* activity_;
  StatusReporter local_status_;
};

}  // namespace tidepool
