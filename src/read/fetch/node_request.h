#pragma once

#include <array>
#include <optional>

#include "base/scoped_count.h"
#include "read/fetch/fetch_dependencies.h"
#include "read/protocol.h"
#include "read/routing/router.h"
#include "rpc/rpc_client.h"

namespace tidepool {

struct NodeReply {
  wire::FetchReplyT fields;
  Buffer payload;
  SectorRange sectors;  // The verified part of `payload`.
};

// One fetch request to a node. It verifies the replies and measures the node's progress.
class NodeRequest {
 public:
  // `chunk` and `hop` must outlive the request.
  NodeRequest(const FetchDependencies& dependencies, const Chunk& chunk, const Hop& hop,
              const wire::FetchRequestT& request, PayloadAllocator allocate_payload,
              SectorRange sectors);
  NodeRequest(NodeRequest&&) = delete;

  // Returns the next reply, or nothing after the last.
  Task<Result<std::optional<NodeReply>>> ReceiveReply();
  void RaiseToDemand(TimePoint deadline);
  // Sends kTimeoutNotice, at most once.
  void SendTimeoutNotice();

  // Accounts for the bytes that the connection has received, since this request's blocks may be
  // queued behind those of other requests. Call it before the two getters.
  void SampleConnection();
  // Returns since when the node has owed a reply. It is in the future while the node is waiting for
  // its upstream and its next status is not yet due.
  [[nodiscard]] TimePoint GetStallStartTime() const;
  // Returns when this request, or the upstream fetch that it waits for, last made progress.
  [[nodiscard]] TimePoint progress_time() const { return progress_time_; }
  // Returns the second longest time by which a reply was late. It measures congestion and lack of
  // CPU on this hop, and one pause of the node does not change it.
  [[nodiscard]] Duration status_delay() const { return reply_delays_[1]; }
  // Returns FetchReply::is_degraded of the latest Waiting reply.
  [[nodiscard]] bool is_degraded() const { return is_degraded_; }

 private:
  Status VerifyReply(NodeReply& reply);
  void RecordReply(const wire::FetchReplyT& reply);

  const FetchDependencies& dependencies_;
  const Chunk& chunk_;
  const Hop& hop_;
  SectorRange sectors_;
  ScopedCount download_;
  bool accepts_shared_blocks_;
  ClientCall call_;
  bool is_server_waiting_ = false;
  bool is_degraded_ = false;
  bool has_sent_timeout_notice_ = false;
  TimePoint start_time_;
  TimePoint activity_time_;
  TimePoint progress_time_ = kNever;
  std::array<Duration, 2> reply_delays_{};  // The longest ones, in descending order.
  // The bytes that the connection had received when each of the two times was last updated.
  uint64_t activity_bytes_;
  uint64_t progress_bytes_;
};

}  // namespace tidepool
