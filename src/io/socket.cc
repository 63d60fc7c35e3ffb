#include "io/socket.h"

#include <sys/socket.h>
#include <sys/uio.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/container/small_vector.hpp>
#include <cerrno>
#include <climits>
#include <system_error>
#include <utility>

namespace tidepool {
namespace {

constexpr size_t kMaxBytesPerTurn = 1 << 20;

std::span<iovec> SkipBytes(std::span<iovec> vectors, size_t byte_count) {
  while (!vectors.empty() && byte_count >= vectors.front().iov_len) {
    byte_count -= vectors.front().iov_len;
    vectors = vectors.subspan(1);
  }
  if (!vectors.empty()) {
    vectors.front().iov_base = static_cast<std::byte*>(vectors.front().iov_base) + byte_count;
    vectors.front().iov_len -= byte_count;
  }
  return vectors;
}

}  // namespace

Socket::Socket(boost::asio::io_context& context, FileDescriptor descriptor, Address address)
    : descriptor_(context, descriptor.get()), address_(std::move(address)) {
  descriptor.release();
}

Waiter Socket::WaitReadable() { return Wait(Descriptor::wait_read, readable_); }

Waiter Socket::WaitWritable() { return Wait(Descriptor::wait_write, writable_); }

Waiter Socket::Wait(Descriptor::wait_type type, const std::shared_ptr<Readiness>& readiness) {
  readiness->transferred_bytes = 0;
  if (!std::exchange(readiness->is_armed, true)) {
    descriptor_.async_wait(type, [readiness](const boost::system::error_code& /*error*/) {
      readiness->is_armed = false;
      readiness->signal.NotifyAll();
    });
  }
  return readiness->signal.Wait();
}

bool Socket::ShouldYieldRead() const { return readable_->transferred_bytes >= kMaxBytesPerTurn; }

Waiter Socket::YieldRead() {
  readable_->transferred_bytes = 0;
  boost::asio::post(descriptor_.get_executor(),
                    [readiness = readable_] { readiness->signal.NotifyAll(); });
  return readable_->signal.Wait();
}

Task<Result<size_t>> Socket::ReadSome(MutableByteView buffer) {
  if (ShouldYieldRead() && !is_drained_) co_await YieldRead();
  while (true) {
    if (is_drained_) co_await WaitReadable();
    const ssize_t size = recv(descriptor(), buffer.data(), buffer.size(), 0);
    is_drained_ = std::cmp_less(size, buffer.size());
    if (size >= 0) {
      CountRead(size);
      co_return size;
    }
    if (errno != EAGAIN) co_return MakeSocketError(errno);
  }
}

Task<Status> Socket::WriteParts(std::span<const ByteView> parts) {
  boost::container::small_vector<iovec, 12> vectors;
  for (const ByteView part : parts) {
    if (!part.empty()) vectors.push_back({const_cast<std::byte*>(part.data()), part.size()});
  }
  std::span<iovec> remaining(vectors.data(), vectors.size());
  while (!remaining.empty()) {
    if (writable_->transferred_bytes >= kMaxBytesPerTurn) co_await WaitWritable();
    const msghdr message{.msg_iov = remaining.data(),
                         .msg_iovlen = std::min<size_t>(remaining.size(), IOV_MAX)};
    const ssize_t size = sendmsg(descriptor(), &message, MSG_NOSIGNAL);
    if (size >= 0) {
      writable_->transferred_bytes += size;
      remaining = SkipBytes(remaining, size);
    } else if (errno == EAGAIN) {
      co_await WaitWritable();
    } else {
      co_return MakeSocketError(errno);
    }
  }
  co_return Status{};
}

std::unexpected<Error> Socket::MakeSocketError(int error_number) const {
  return MakeError(ErrorCode::kUnavailable, "connection to {}: {}", address_,
                   std::generic_category().message(error_number));
}

}  // namespace tidepool
