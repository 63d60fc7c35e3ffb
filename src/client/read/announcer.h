#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/task_group.h"
#include "client/read/read_ahead.h"
#include "client/runtime/client_context.h"

namespace tidepool {

// Resolves one version's announced ranges to chunks, and tells their owners in batches, earliest
// deadline first. The owners load them into their caches; the Prefetcher makes the last hop.
class Announcer {
 public:
  // `read_backlog` is nonzero while the version has unfinished reads, and must outlive this object.
  Announcer(const ClientContext& context, ManifestReader& manifest, uint64_t job_id,
            const uint64_t& read_backlog);

  // Ranges beyond Prefetcher::kMaxQueuedRangeCount waiting ones are ignored.
  void Announce(std::string key, ByteRange range, TimePoint needed_at);

 private:
  struct QueuedRange {
    std::string key;
    ByteRange range;
    TimePoint latest_start_time;  // Until then, it waits for unfinished reads.
  };

  Task<> ResolveRanges();
  Task<Status> ResolveRange(QueuedRange range, TimePoint needed_at);
  Task<> SendBatches();

  ClientContext context_;
  ManifestReader& manifest_;
  uint64_t job_id_;
  const uint64_t& read_backlog_;
  std::multimap<TimePoint, QueuedRange> queue_;
  std::vector<Announcement> batch_;
  Signal queue_changed_;
  Signal batch_sent_;
  TaskGroup sender_;
  TaskGroup resolver_;
};

}  // namespace tidepool
