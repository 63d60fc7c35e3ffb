#include "io/uring_reader.h"

#include <liburing.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <cerrno>
#include <map>
#include <utility>

#include "base/sync.h"

namespace tidepool {
namespace {

constexpr unsigned kRingSize = 64;

class AsioUringReader final : public UringReader {
 public:
  explicit AsioUringReader(boost::asio::io_context& context) : ring_descriptor_(context) {}

  ~AsioUringReader() override {
    if (!ring_descriptor_.is_open()) return;
    ring_descriptor_.release();
    while (!reads_.empty()) {
      io_uring_cqe* completion = nullptr;
      io_uring_wait_cqe(&ring_, &completion);
      ReapCompletions();
    }
    io_uring_queue_exit(&ring_);
  }

  Task<bool> TryRead(std::shared_ptr<const FileDescriptor> file, uint64_t offset,
                     Buffer buffer) override {
    if (!OpenRing() || reads_.size() == kRingSize) co_return false;
    io_uring_sqe* request = io_uring_get_sqe(&ring_);
    io_uring_prep_read(request, file->get(), buffer.data(), buffer.size(), offset);
    io_uring_sqe_set_data64(request, next_id_);
    // A request that the kernel did not take stays queued, so the ring must never submit again.
    is_usable_ = io_uring_submit(&ring_) == 1;
    if (!is_usable_) co_return false;
    const auto read = std::make_shared<PendingRead>(std::move(file), std::move(buffer));
    reads_.emplace(next_id_++, read);
    if (reads_.size() == 1) WaitForCompletions();
    co_await read->finished.Wait();
    co_return read->is_complete;
  }

 private:
  struct PendingRead {
    std::shared_ptr<const FileDescriptor> file;
    Buffer buffer;
    bool is_complete = false;
    Signal finished;
  };

  bool OpenRing() {
    if (is_usable_ && !ring_descriptor_.is_open()) {
      is_usable_ = io_uring_queue_init(kRingSize, &ring_, 0) == 0;
      if (is_usable_) ring_descriptor_.assign(ring_.ring_fd);
    }
    return is_usable_;
  }

  void WaitForCompletions() {
    ring_descriptor_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                                [this](const boost::system::error_code& error) {
                                  if (error) return;
                                  ReapCompletions();
                                  if (!reads_.empty()) WaitForCompletions();
                                });
  }

  void ReapCompletions() {
    io_uring_cqe* completion = nullptr;
    while (io_uring_peek_cqe(&ring_, &completion) == 0) {
      const auto entry = reads_.extract(completion->user_data);
      PendingRead& read = *entry.mapped();
      read.is_complete = std::cmp_equal(completion->res, read.buffer.size());
      read.finished.NotifyAll();
      io_uring_cqe_seen(&ring_, completion);
    }
  }

  io_uring ring_{};
  boost::asio::posix::stream_descriptor ring_descriptor_;
  bool is_usable_ = true;
  uint64_t next_id_ = 0;
  std::map<uint64_t, std::shared_ptr<PendingRead>> reads_;
};

}  // namespace

std::unique_ptr<UringReader> UringReader::Create(boost::asio::io_context& context) {
  return std::make_unique<AsioUringReader>(context);
}

}  // namespace tidepool
