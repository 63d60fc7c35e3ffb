#pragma once

#include <functional>
#include <map>
#include <memory>

#include "snapshot/node/snapshot_memory.h"
#include "snapshot/part/protocol.h"

namespace tidepool {

// A node's state of one attached rank: what it has decided, and its staging buffers. The rank can
// write to all of them, so no other session ever gets one. Not thread-safe.
class RankSession {
 public:
  // `report` has one rank, and a `join`.
  RankSession(uint64_t id, wire::AttemptReportT report) : report_(std::move(report)) {
    reply_.session_id = id;
  }

  [[nodiscard]] const wire::AttemptReportT& report() const { return report_; }
  [[nodiscard]] uint32_t rank() const { return report_.ranks.front().rank(); }
  // The state that the next AttachReply carries. A change must be followed by a notification.
  wire::AttachReplyT& reply() { return reply_; }
  Signal& reply_changed() { return reply_changed_; }

  void MergeState(const wire::RankState& state, bool is_running);
  void AbandonStep(uint64_t step);
  void Detach();

  // Frees the unused buffers that the rank has not mapped or that are unsuitable. Returns the id of
  // a suitable one, or 0.
  uint64_t FindUnusedBuffer(const wire::LeaseRequestT& request);
  uint64_t AddBuffer(SharedBuffer buffer);
  // Returns the size of the newest buffer, or 0.
  [[nodiscard]] uint64_t GetBufferSize() const;
  [[nodiscard]] wire::LeaseReplyT DescribeBuffer(uint64_t buffer_id) const;
  // Returns a range of an unused buffer.
  [[nodiscard]] Result<Buffer> GetUnusedRange(uint64_t buffer_id, uint64_t offset,
                                              uint64_t size) const;
  // Returns the first `size` bytes of an unused buffer, which is in use while they are referenced.
  Result<SharedBuffer> UseBuffer(uint64_t buffer_id, uint64_t size);

 private:
  struct StagingBuffer : SharedBuffer {
    std::weak_ptr<Buffer> use;
  };

  wire::AttemptReportT report_;
  wire::AttachReplyT reply_;
  Signal reply_changed_;
  uint64_t buffer_count_ = 0;
  std::map<uint64_t, StagingBuffer> buffers_;
};

}  // namespace tidepool
