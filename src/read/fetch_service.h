#pragma once

#include "base/token_bucket.h"
#include "read/local_reader.h"
#include "read/redirector.h"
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
  Task<Result<Message>> HandleRepair(ServerCall& call);
  Task<Result<Message>> HandleLocalHits(ServerCall& call);

  Task<Status> ServePrefetch(ServerCall& call, const FetchRequest& request);
  Task<Status> ServeLocalClient(ServerCall& call, Subscription& subscription, wire::FetchMode mode);
  // Returns the last reply if this node redirects or declines `request`.
  std::optional<wire::FetchReplyT> AdmitPeerRequest(const FetchRequest& request,
                                                    const Subscription& subscription);
  bool AdmitRelay(const Subscription& subscription);
  // Sends the blocks of `subscription` as they become available.
  Task<Status> StreamToPeer(ServerCall& call, Subscription& subscription,
                            const wire::FetchRequestT& request);

  ReadContext& context_;
  LocalReader& local_reader_;
  Redirector redirector_;
  // Separate, because the progress of peers says nothing about the queue of local reads.
  StatusReporter local_status_;
  StatusReporter peer_status_;
  TokenBucket upload_limit_;
};

}  // namespace tidepool
