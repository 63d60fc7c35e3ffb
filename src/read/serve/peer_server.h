#pragma once

#include <optional>

#include "base/token_bucket.h"
#include "read/serve/announcement_loader.h"
#include "read/serve/local_reader.h"
#include "read/serve/status_reporter.h"
#include "read/serve/upload_monitor.h"

namespace tidepool {

// Serves the fetch requests of other hosts: as their owner, regional node, directory or relay.
class PeerServer {
 public:
  // `bandwidth` is in bytes per second, and 0 is unlimited.
  PeerServer(Clock& clock, Fetcher& fetcher, AnnouncementLoader& loader, Routing& routing,
             FlowControl& flow, LocalReader& local_reader, ReadStats& stats, double bandwidth);

  Task<Status> Serve(ServerCall& call, const FetchRequest& request, Subscription& subscription);

 private:
  // Bounds the bytes that are loaded for peers and not yet sent.
  struct LoadQueue {
    FlowQueue window;
    StatusReporter status;
    uint64_t request_count = 0;  // Waiting or running.
  };

  // Completes the miss of a requester that has left, if this owner retains the blocks.
  void FinishRetainedFetch(const FetchRequest& request, const Subscription& ended);
  // Returns null if the request loads nothing or is relayed. Relays could otherwise deadlock on
  // each other's windows; the windows of their few children bound them.
  LoadQueue* SelectQueue(const FetchRequest& request, const Subscription& subscription);
  // Sends the blocks of `subscription` as they become available.
  Task<Status> StreamBlocks(ServerCall& call, const FetchRequest& request,
                            Subscription& subscription, StatusReporter::Registration& registration,
                            std::optional<UploadMonitor::Transfer>& measurement);
  // Returns false if `is_paced` and the reply was not acknowledged within the measurement's
  // timeout.
  Task<bool> SendReply(ServerCall& call, BlockRun run, const Urgency& urgency,
                       std::optional<UploadMonitor::Transfer>& measurement, bool is_last,
                       bool is_paced);

  Clock& clock_;
  Fetcher& fetcher_;
  AnnouncementLoader& loader_;
  Routing& routing_;
  FlowControl& flow_;
  LocalReader& local_reader_;
  ReadStats& stats_;
  TokenBucket upload_limit_;
  UploadMonitor uploads_;
  StatusReporter unqueued_status_;
  LoadQueue flash_queue_;
  LoadQueue miss_queue_;
  TaskGroup abandoned_fetches_;
};

}  // namespace tidepool
