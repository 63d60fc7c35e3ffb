#include "io/uring_reader.h"

#include <liburing.h>

#include <optional>
#include <utility>
#include <vector>

#include "base/task_group.h"

namespace tidepool {
namespace {

constexpr unsigned kRingSize = 64;
// A larger batch would leave the disk idle while it is collected.
constexpr size_t kMaxBatchBytes = 128 << 10;

class BatchingUringReader final : public UringReader {
 public:
  explicit BatchingUringReader(Reactor& reactor) : reactor_(reactor) {}

  ~BatchingUringReader() override {
    if (!readiness_) return;
    tasks_.CancelAll();
    readiness_.reset();
    while (submitted_count_ > 0) {
      io_uring_cqe* completion = nullptr;
      io_uring_wait_cqe(&ring_, &completion);
      ReapCompletions();
    }
    io_uring_queue_exit(&ring_);
  }

  Task<bool> TryRead(std::shared_ptr<const FileDescriptor> file, uint64_t offset,
                     Buffer buffer) override {
    if (!OpenRing() || submitted_count_ + queued_reads_.size() == kRingSize) co_return false;
    const auto read = std::make_shared<PendingRead>(std::move(file), std::move(buffer));
    io_uring_sqe* request = io_uring_get_sqe(&ring_);
    io_uring_prep_read(request, read->file->get(), read->buffer.data(), read->buffer.size(),
                       offset);
    io_uring_sqe_set_data(request, read.get());
    queued_reads_.push_back(read);
    read_queued_.NotifyAll();
    queued_bytes_ += read->buffer.size();
    if (queued_bytes_ >= kMaxBatchBytes) SubmitQueuedReads();
    co_await read->finished.Wait();
    co_return read->is_complete;
  }

 private:
  struct PendingRead {
    std::shared_ptr<const FileDescriptor> file;
    Buffer buffer;
    bool is_complete = false;
    Event finished;
    std::shared_ptr<PendingRead> kernel_reference;  // To this object, while the kernel uses it.
  };

  bool OpenRing() {
    if (!is_usable_ || readiness_) return is_usable_;
    is_usable_ = io_uring_queue_init(kRingSize, &ring_, 0) == 0;
    if (!is_usable_) return false;
    tasks_.Spawn(ProcessCompletions(readiness_.emplace(reactor_, ring_.ring_fd)));
    tasks_.Spawn(SubmitBatches());
    return true;
  }

  // The reads that are queued before this task runs share a system call and a device notification.
  Task<> SubmitBatches() {
    while (true) {
      SubmitQueuedReads();
      co_await read_queued_.Wait();
    }
  }

  void SubmitQueuedReads() {
    if (queued_reads_.empty()) return;
    const int accepted_count = io_uring_submit(&ring_);
    // A request that the kernel did not take stays queued, so the ring must never submit again.
    is_usable_ = std::cmp_equal(accepted_count, queued_reads_.size());
    for (int index = 0; const auto& read : queued_reads_) {
      if (index++ < accepted_count) {
        read->kernel_reference = read;
        ++submitted_count_;
      } else {
        read->finished.Set();
      }
    }
    queued_reads_.clear();
    queued_bytes_ = 0;
    ReapCompletions();
  }

  Task<> ProcessCompletions(Readiness& readiness) {
    while (true) {
      ReapCompletions();
      co_await readiness.WaitReadable();
    }
  }

  void ReapCompletions() {
    io_uring_cqe* completion = nullptr;
    while (io_uring_peek_cqe(&ring_, &completion) == 0) {
      const auto read =
          std::move(static_cast<PendingRead*>(io_uring_cqe_get_data(completion))->kernel_reference);
      read->is_complete = std::cmp_equal(completion->res, read->buffer.size());
      read->finished.Set();
      --submitted_count_;
      io_uring_cqe_seen(&ring_, completion);
    }
  }

  Reactor& reactor_;
  io_uring ring_{};
  std::optional<Readiness> readiness_;  // Present once the ring is open.
  bool is_usable_ = true;
  std::vector<std::shared_ptr<PendingRead>> queued_reads_;
  size_t queued_bytes_ = 0;
  size_t submitted_count_ = 0;
  Signal read_queued_;
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<UringReader> UringReader::Create(Reactor& reactor) {
  return std::make_unique<BatchingUringReader>(reactor);
}

}  // namespace tidepool
