#pragma once

#include <optional>

#include "base/token_bucket.h"
#include "read/serve/announcement_loader.h"
#include "read/serve/local_reader.h"
#include "read/serve/status_reporter.h"
#include "read/serve/upload_monitor.h"

namespace tidepool {

// Serves the fetch requests of other hosts: as their owner, regional node, tracker or relay.
class PeerServer {
 public:
  // `bandwidth` is in bytes per second, and 0 is unlimited.
  PeerServer(const ServeDependencies& dependencies, AnnouncementLoader& loader,
             LocalReader& local_reader, double bandwidth)
      : dependencies_(dependencies),
        loader_(loader),
        local_reader_(local_reader),
        upload_limit_(bandwidth) {}

  Task<Status> Serve(ServerCall& call, const FetchRequest& request, Subscription& subscription);
  // Returns whether `byte_count` bytes can be sent at once, and counts them if so.
  bool TryStartUpload(uint64_t client_id, uint64_t byte_count);

 private:
  // Bounds the bytes that are loaded for peers and not yet sent.
  struct LoadQueue {
    FairQueue& window;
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

  const ServeDependencies& dependencies_;
  AnnouncementLoader& loader_;
  LocalReader& local_reader_;
  Clock& clock_ = dependencies_.clock;
  TokenBucket upload_limit_;
  UploadMonitor uploads_{clock_};
  // Hits and relayed blocks are shared between requesters, whose writes are slow in a restore.
  StatusReporter unqueued_status_{clock_, dependencies_.flow, /*blocked_timeout=*/1s};
  LoadQueue flash_queue_{dependencies_.flow.peer_flash_hits,
                         StatusReporter(clock_, dependencies_.flow)};
  LoadQueue miss_queue_{dependencies_.flow.peer_misses, StatusReporter(clock_, dependencies_.flow)};
  TaskGroup abandoned_fetches_;
};

}  // namespace tidepool
