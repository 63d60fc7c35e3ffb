#pragma once

#include <optional>

#include "base/token_bucket.h"
#include "read/local_reader.h"
#include "read/redirector.h"
#include "read/reply_deferral.h"
#include "read/status_reporter.h"

namespace tidepool {

inline constexpr Duration kNeighborProbeInterval = 3s;

// Serves the fetch requests of other hosts: as their owner, regional node, directory or relay.
class PeerServer {
 public:
  PeerServer(ReadContext& context, LocalReader& local_reader);

  Task<Status> Serve(ServerCall& call, const FetchRequest& request, Subscription& subscription);

 private:
  // Bounds the bytes that are loaded for peers and not yet sent.
  struct LoadQueue {
    FairQueue window;
    StatusReporter status;
  };

  // Returns the last reply if this node redirects or declines `request`.
  std::optional<wire::FetchReplyT> AdmitRequest(const FetchRequest& request,
                                                const Subscription& subscription);
  // Returns whether the requester, an owner, should read the source instead of this regional node.
  [[nodiscard]] bool ShouldBeBypassed(const FetchRequest& request,
                                      const Subscription& subscription) const;
  // Completes the miss of a requester that has left, if this owner retains the blocks.
  void FinishRetainedFetch(const FetchRequest& request, const Subscription& ended);
  bool AdmitRelay(const FetchRequest& request, const Subscription& subscription);
  // Returns null if the request loads nothing or is relayed. Relays could otherwise deadlock on
  // each other's windows; the windows of their few children bound them.
  LoadQueue* SelectQueue(const FetchRequest& request, const Subscription& subscription);
  // Sends the blocks of `subscription` as they become available.
  Task<Status> StreamBlocks(ServerCall& call, const FetchRequest& request,
                            Subscription& subscription, StatusReporter::Registration& registration);
  // Keeps the connections to Router::GetNeighborHops() open, so that a herd need not wait for them.
  Task<> ProbeNeighborsPeriodically();

  ReadContext& context_;
  LocalReader& local_reader_;
  Redirector redirector_;
  Redirector directory_;
  TokenBucket upload_limit_;
  StatusReporter unqueued_status_;
  ReplyDeferral deferral_;
  // Separate, so that a saturated source does not delay flash hits.
  LoadQueue flash_queue_;
  LoadQueue miss_queue_;
  TaskGroup abandoned_fetches_;
  TaskGroup neighbor_probes_;
};

}  // namespace tidepool
